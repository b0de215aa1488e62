// Pauses that are too short to break an edge can add up along a chain, so their sum travels with
// the lease.
#pragma once

#include <algorithm>
#include <utility>

#include "ptp/wire/source_status.hpp"

namespace synctree {

class PauseTracker {
 public:
  /// Adds this relay's pauses to `status`. A series of pauses can outdate only a lease that was
  /// issued before its end. So a relay deducts the sum from a lease that precedes the end of its
  /// own last pause, or of a radio's pause after that.
  void update_lease(Instant now, MonotonicTime tick_time, SourceStatus& status) {
    status.chain_pause += update_delay(now.monotonic, tick_time);
    if (status.chain_expiry <= now.oscillator) return;
    const MonotonicTime origin =
        now.monotonic + (status.chain_expiry - now.oscillator) - kLeaseDuration;
    if (origin <= resume_time_ + kMaxUnnoticedPause)
      status.chain_expiry -= std::exchange(status.chain_pause, 0s);
  }

 private:
  /// `tick_time` is that of the first tick that has not run. Returns the longest recent delay of a
  /// tick, except for scheduling jitter and for pauses that `ChainLease` notices.
  [[nodiscard]] Duration update_delay(MonotonicTime now, MonotonicTime tick_time) {
    if (now >= window_end_) {
      previous_delay_ = std::exchange(delay_, 0s);
      window_end_ = now + kWindow;
    }
    const Duration delay = now - tick_time;
    if (delay > kMaxJitter && delay <= kMaxUnnoticedPause) {
      delay_ = std::max(delay_, delay);
      resume_time_ = now;
    }
    return std::max(delay_, previous_delay_);
  }

  static constexpr Duration kMaxJitter = 5ms;
  /// Covers later pauses of eight nodes above, and then the life of a lease.
  static constexpr Duration kWindow = 8 * kMaxUnnoticedPause + kLeaseDuration;

  MonotonicTime window_end_ = MonotonicTime::min();
  MonotonicTime resume_time_ = MonotonicTime::min();
  Duration delay_{};
  Duration previous_delay_{};
};

}  // namespace synctree
