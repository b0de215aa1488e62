// Limits the oscillator's rate by the node's own time intervals. See journal/slew-policy.md.
#pragma once

#include <optional>

#include "core/clock_map.hpp"

namespace synctree {

/// A target's rate interval adds up the drift of every oscillator in its chain. Two time intervals
/// of this node confine its rate with the drift of its own oscillator alone.
class RateHistory {
 public:
  /// Returns an interval within `target.slow_rate_ppb` that contains the true slow rate, provided
  /// that every target since the last contradiction contained the truth.
  [[nodiscard]] Interval add_target(const TimeMap& target);

 private:
  /// The intersection of all those targets.
  std::optional<TimeMap> intersection_;
  /// An earlier value of `intersection_`.
  TimeMap checkpoint_;
};

}  // namespace synctree
