// Keeps, across a restart, that a synchronized system clock has confirmed the pulses' second.
#pragma once

#include <optional>
#include <string>

#include "core/time.hpp"

namespace synctree {

/// `raw_tai_offset` is TAI minus CLOCK_MONOTONIC_RAW, so none of an earlier boot matches. A
/// missing, damaged or unwritable file only makes the next process repeat the check.
class ConfirmedSecondFile {
 public:
  explicit ConfirmedSecondFile(const std::string& socket_path);

  /// Returns whether the previous process recently confirmed both offsets. Later calls return
  /// false.
  [[nodiscard]] bool take_confirmation(Duration raw_tai_offset, int utc_offset_s);
  void store_confirmation(Duration raw_tai_offset, int utc_offset_s);

 private:
  std::string path_;
  std::optional<Duration> loaded_offset_;
  int loaded_utc_offset_s_ = 0;
  Duration loaded_time_{};
  Duration next_store_time_{};
};

}  // namespace synctree
