// Detects a periodic Sync that misses the open slot of a link in every frame.
#pragma once

#include <algorithm>
#include <vector>

namespace synctree {

/// A Sync that waits for a slot is delayed less by as much as it leaves later. So the late ones
/// have the lowest delays, even with a quarter of their jitter added. See journal/slot-waits.md.
class SlotWaitDetector {
 public:
  /// `delay_ns` may have any constant offset. Returns true at the end of a block that has waited.
  [[nodiscard]] bool add_sync(double delay_ns, double transmit_jitter_ns) {
    (transmit_jitter_ns > 0 ? late_delays_ns_ : early_delays_ns_)
        .push_back(delay_ns + std::max(transmit_jitter_ns, 0.0) / 4);
    if (late_delays_ns_.size() + early_delays_ns_.size() < kBlockSize) return false;
    std::ranges::sort(late_delays_ns_);
    std::ranges::sort(early_delays_ns_);
    const bool has_waited = late_delays_ns_.size() >= kLateRank &&
                            early_delays_ns_.size() >= kMinEarlyCount &&
                            late_delays_ns_[kLateRank - 1] < early_delays_ns_[kEarlyRank - 1];
    *this = {};
    return has_waited;
  }

 private:
  // If delay and jitter are independent, a block is positive with a probability below 1e-4.
  static constexpr std::size_t kBlockSize = 256;
  static constexpr std::size_t kMinEarlyCount = 104;
  static constexpr std::size_t kLateRank = 32;
  static constexpr std::size_t kEarlyRank = 5;

  std::vector<double> late_delays_ns_;
  std::vector<double> early_delays_ns_;
};

}  // namespace synctree
