// Pauses that are too short to break an edge can add up along a chain, so a relay deducts its own
// from the lease that it passes on.
#pragma once

#include <algorithm>
#include <utility>

#include "ptp/wire/source_status.hpp"

namespace synctree {

class PauseTracker {
 public:
  /// `tick_time` is that of the first tick that has not run. Returns the longest recent delay of a
  /// tick, except for scheduling jitter and for pauses that `ChainLease` notices.
  [[nodiscard]] Duration update_delay(MonotonicTime now, MonotonicTime tick_time) {
    if (now >= window_end_) {
      previous_delay_ = std::exchange(delay_, 0s);
      window_end_ = now + kWindow;
    }
    const Duration delay = now - tick_time;
    if (delay > kMaxJitter && delay <= kMaxUnnoticedPause) delay_ = std::max(delay_, delay);
    return std::max(delay_, previous_delay_);
  }

 private:
  static constexpr Duration kMaxJitter = 5ms;
  /// Covers later pauses of eight nodes above, and then the life of a lease.
  static constexpr Duration kWindow = 8 * kMaxUnnoticedPause + kLeaseDuration;

  MonotonicTime window_end_ = MonotonicTime::min();
  Duration delay_{};
  Duration previous_delay_{};
};

}  // namespace synctree
