// Tells which CLOCK_REALTIME timestamps may precede a step of that clock.
#pragma once

#include <atomic>

#include "clock/page/oscillator_check.hpp"

namespace synctree {

/// Thread-safe and async-signal-safe. Steps that cancel between two calls are not seen.
class StepDetector {
 public:
  struct Reading {
    Duration offset = read_exact_realtime_offset();
    Duration realtime = read_posix_clock(CLOCK_REALTIME);
  };

  explicit StepDetector(const Reading& now)
      : offset_(now.offset), continuous_since_(now.realtime) {}

  /// Also takes over the steps that the writer of `page` has seen, or has yet to see.
  StepDetector(const Reading& now, const ClockPage& page)
      : StepDetector({page.realtime_offset, now.realtime}) {
    continuous_since_ = std::clamp(page.realtime_continuous_since.load(), check_clock(now),
                                   now.realtime + kMaxRepeatedRange);
  }

  /// Returns a time such that every later timestamp was taken after
  /// the last step and after the construction of this object.
  [[nodiscard]] Duration check_clock(const Reading& now) const {
    if (const Duration step = now.offset - offset_.load(); step != 0ns) {
      continuous_since_ = now.realtime + std::clamp(-step, 0ns, kMaxRepeatedRange);
      offset_ = now.offset;
    }
    return continuous_since_.load();
  }

 private:
  /// A backward step repeats values. No caller is expected to keep a timestamp for this long.
  static constexpr Duration kMaxRepeatedRange = 1min;

  mutable std::atomic<Duration> offset_;
  mutable std::atomic<Duration> continuous_since_;
};

}  // namespace synctree
