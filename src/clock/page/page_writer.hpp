// The daemon's side of the clock page file.
#pragma once

#include <cstdio>
#include <filesystem>
#include <functional>
#include <memory>
#include <string_view>

#include "clock/page/page_mapping.hpp"

namespace synctree {

class PageWriter final : public ClockPublisher {
 public:
  /// Continues the page at `path` if it is of this boot and oscillator, or else replaces it
  /// atomically. Holds an exclusive lock on `path`.lock. `device_path` is empty unless the clock
  /// is a PHC. `read_clock` reads the clock itself, with any adjustments. Throws
  /// `std::runtime_error` on failure. The file outlives the writer.
  PageWriter(const std::filesystem::path& path, OscillatorKind kind, std::string_view device_path,
             std::function<OscillatorTime()> read_clock);

  [[nodiscard]] bool publish_record(const ClockRecord& record) override;

  /// Returns the newest committed record, which is free-running on a new page.
  [[nodiscard]] ClockRecord get_record() const;

  /// Returns whether the last `publish_record` failed because the oscillator was reset. Reads and
  /// updates fail until a free-running record is published, so the caller must reset the clock.
  [[nodiscard]] bool needs_clock_reset() const { return needs_clock_reset_; }

  [[nodiscard]] AdjustmentLog& get_adjustment_log() { return page_->adjustments; }

 private:
  void create_page(const std::filesystem::path& path, const OscillatorIdentity& identity);
  void start_next_epoch();
  [[nodiscard]] bool is_oscillator_reset(OscillatorTime now) const;

  std::function<OscillatorTime()> read_oscillator_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> lock_file_;
  WritablePageMapping page_;
  bool needs_clock_reset_ = false;
};

}  // namespace synctree
