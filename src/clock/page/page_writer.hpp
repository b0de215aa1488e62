// The daemon's side of the clock page file.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string_view>

#include "clock/page/page_file.hpp"

namespace synctree {

class PageWriter final : public ClockPublisher {
 public:
  /// Continues the page at `path` if it is of this boot and oscillator, or else replaces it
  /// atomically. Excludes every other writer of the page. `device_path` is empty unless the clock
  /// is a PHC. `read_clock` reads the clock itself, with any adjustments. Throws
  /// `std::runtime_error` on failure. The file outlives the writer.
  PageWriter(const std::filesystem::path& path, OscillatorKind kind, std::string_view device_path,
             const std::function<OscillatorTime()>& read_clock);

  [[nodiscard]] bool publish_record(const ClockRecord& record) override;

  /// Returns the newest committed record, which is free-running on a new page.
  [[nodiscard]] ClockRecord get_record() const;

  /// Returns true if the oscillator was reset since the last call. The caller must then reset the
  /// clock. Reads fail until it has locked again.
  [[nodiscard]] bool detect_oscillator_reset();

  [[nodiscard]] AdjustmentLog& get_adjustment_log() { return page_->adjustments; }
  [[nodiscard]] const ClockPage& get_page() const { return *page_; }

  /// If another process has overwritten or truncated the page, continues it in private memory and
  /// returns true. Readers then fail until `restore_file`.
  bool repair_memory();
  /// If the file is deleted, replaced or damaged, publishes the page in a new one and returns true.
  /// The clock continues without a step. Throws `std::runtime_error` on failure.
  bool restore_file();

 private:
  [[nodiscard]] bool commit_record(const ClockRecord& record);
  void start_next_epoch();

  std::function<OscillatorTime()> read_oscillator_;
  PageFile file_;
  ClockPage* page_;
  /// What the page must contain. No other process can change it.
  std::unique_ptr<ClockPage> backup_ = std::make_unique<ClockPage>();
};

}  // namespace synctree
