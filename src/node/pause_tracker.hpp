// Pauses that are too short to break an edge can add up along a chain, so their sum travels with
// the lease.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "ptp/wire/source_status.hpp"

namespace synctree {

class PauseTracker {
 public:
  /// Adds this relay's pauses to `status`. A series of pauses can outdate only a lease that was
  /// issued before its end. So a relay deducts the sum from a lease that precedes the end of its
  /// own last pause, or of a radio's pause after that.
  void update_lease(Instant now, MonotonicTime tick_time, SourceStatus& status) {
    record_delay(now.monotonic, now.monotonic - tick_time);
    if (status.chain_expiry <= now.oscillator) return;
    const MonotonicTime origin =
        now.monotonic + (status.chain_expiry - now.oscillator) - kLeaseDuration;
    // An earlier pause could join a series up to `origin` only through later pauses, whose sum
    // takes the whole lease.
    const auto longest =
        std::ranges::lower_bound(pauses_, origin - kLeaseDuration, {}, &Pause::end);
    if (longest == pauses_.end()) return;
    status.chain_pause += longest->duration;
    if (origin <= pauses_.back().end + kMaxUnnoticedPause)
      status.chain_expiry -= std::exchange(status.chain_pause, 0s);
  }

 private:
  struct Pause {
    MonotonicTime end;
    Duration duration;
  };

  /// `delay` is that of the first tick that has not run. Ignores scheduling jitter, and pauses that
  /// `ChainLease` notices.
  void record_delay(MonotonicTime now, Duration delay) {
    if (delay <= kMaxJitter || delay > kMaxUnnoticedPause) return;
    std::erase_if(pauses_, [&](const Pause& pause) {
      return pause.duration <= delay || pause.end < now - 2 * kLeaseDuration;
    });
    pauses_.push_back({now, delay});
  }

  static constexpr Duration kMaxJitter = 5ms;

  /// In the order of time. Each is longer than all later ones.
  std::vector<Pause> pauses_;
};

}  // namespace synctree
