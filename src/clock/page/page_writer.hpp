// The daemon's side of the clock page file.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "clock/oscillator_monitor.hpp"
#include "clock/page/page_file.hpp"
#include "clock/page/page_mirror.hpp"

namespace synctree {

/// Other processes can damage the file, so only the constructor takes any state from it.
class PageWriter final : public ClockPublisher {
 public:
  /// Continues the page at `path` if it is intact and of this boot and oscillator, or else replaces
  /// it atomically. Excludes every other writer of the page. `device_path` is empty unless the
  /// clock is a PHC. `read_clock` reads the clock itself, with any adjustments. Throws
  /// `std::runtime_error` on failure. The file outlives the writer. `has_run_before` says that
  /// there may have been a page, even if its directory shows no trace of one. `shares_mirror`
  /// offers readers a `PageMirror`, which takes one of the host's few thousand segments.
  PageWriter(const std::filesystem::path& path, OscillatorKind kind, std::string_view device_path,
             const std::function<OscillatorTime()>& read_clock, JumpThresholds thresholds = {},
             bool has_run_before = false, bool shares_mirror = false);

  [[nodiscard]] bool publish_record(const ClockRecord& record) override;
  [[nodiscard]] ReferenceTime select_first_time(OscillatorTime activation_time,
                                                ReferenceTime estimate) const override {
    return monitor_.select_first_time(activation_time, estimate);
  }

  /// Returns the newest committed record, which is free-running on a new page.
  [[nodiscard]] ClockRecord get_record() const;

  /// Reads the clock, and removes its adjustments.
  [[nodiscard]] OscillatorTime read_oscillator() const;
  /// Reports a reset or jump since the last call. After a reset, the caller must reset the clock,
  /// and reads fail until it has locked again. After a jump, its next record must cover that.
  [[nodiscard]] OscillatorCheck check_oscillator();
  /// Has the effects of a detected reset, for a change that the caller is about to make.
  void report_reset();
  /// Returns whether a lock still waits, long after a reset, because it would step the time.
  [[nodiscard]] bool is_lock_delayed() const;
  /// Ends that wait.
  void allow_step();

  [[nodiscard]] AdjustmentWriter get_adjustment_writer() {
    return {backup_->adjustments, &page_->adjustments};
  }
  /// Returns the writer's own copy of the page.
  [[nodiscard]] const ClockPage& get_page() const { return *backup_; }
  /// The file's page, which others can overwrite. Use it only to prefetch.
  [[nodiscard]] const ClockPage& get_mapped_page() const { return *page_; }

  /// Replaces the `NeighborSection`. A file without one gets none for empty `records`.
  void store_neighbors(std::span<const std::byte> records) {
    if (records.empty() && file_.get_section(PageSection::kNeighbors).empty()) return;
    std::string data(records.size() + 1, '\0');
    std::ranges::copy(records, std::as_writable_bytes(std::span(data)).begin());
    file_.store_section(PageSection::kNeighbors, std::move(data));
  }

  /// For the sections of its appendix.
  [[nodiscard]] PageFile& get_file() { return file_; }

  /// If the file is deleted, replaced or damaged, publishes the page in a new one and returns true.
  /// The clock continues without a step. Throws `std::runtime_error` on failure.
  bool restore_file();

 private:
  /// Returns false if the mapped page cannot be continued.
  [[nodiscard]] bool continue_page(const OscillatorIdentity& identity);
  /// If another process has overwritten or truncated the page, continues it in private memory.
  /// Readers then fail until `restore_file`.
  void repair_memory();
  OscillatorCheck update_offset(bool is_reset);
  [[nodiscard]] bool commit_record(ClockRecord record);
  void start_next_epoch();

  std::function<OscillatorTime()> read_clock_;
  OscillatorMonitor monitor_;
  OscillatorCheck unreported_check_;  ///< What the constructor found.
  bool has_refused_lock_ = false;
  PageFile file_;
  ClockPage* page_;
  /// What the page must contain. No other process can change it.
  PageMirror backup_;
};

}  // namespace synctree
