// Tells which CLOCK_REALTIME timestamps may precede a step of that clock.
#pragma once

#include <atomic>

#include "clock/page/oscillator_check.hpp"

namespace synctree {

/// Thread-safe and async-signal-safe. Steps that cancel between two calls are not seen.
class StepDetector {
 public:
  struct Reading {
    Duration offset = read_offset();
    Duration realtime = read_posix_clock(CLOCK_REALTIME);
  };

  explicit StepDetector(const Reading& now)
      : offset_(now.offset), continuous_since_(now.realtime) {}

  /// Returns a time such that every later timestamp, up to `kMaxTimestampAge` old, was taken after
  /// the last step and after the construction of this object.
  [[nodiscard]] Duration check_clock(const Reading& now) const {
    if (const Duration step = now.offset - offset_.load(); step != 0ns) {
      // A larger backward step leaves earlier timestamps in the future until they are too old.
      continuous_since_ = now.realtime + std::clamp(-step, 0ns, kMaxTimestampAge);
      offset_ = now.offset;
    }
    return continuous_since_.load();
  }

 private:
  /// Returns CLOCK_REALTIME minus CLOCK_MONOTONIC, which only a step changes.
  static Duration read_offset() {
    constexpr int kMaxAttemptCount = 8;
    for (int attempt = 1;; ++attempt) {
      const Duration tick_time = read_posix_clock(CLOCK_MONOTONIC_COARSE);
      const Duration offset = read_posix_clock(CLOCK_REALTIME_COARSE) - tick_time;
      if (read_posix_clock(CLOCK_MONOTONIC_COARSE) == tick_time || attempt == kMaxAttemptCount) {
        return offset;
      }
    }
  }

  mutable std::atomic<Duration> offset_;
  mutable std::atomic<Duration> continuous_since_;
};

}  // namespace synctree
