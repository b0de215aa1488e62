// Moves a radio's clock from its estimate toward the middle of its set, where only that keeps it on
// the air. See journal/disasters.md.
#pragma once

#include <algorithm>

#include "core/transmit_limits.hpp"
#include "proof/clock_set.hpp"

namespace synctree {

/// Leaves room for the clock's lag behind a growing set, and for the growth between two updates.
inline constexpr double kCenteredBoundNs = kMaxTransmitBoundNs - 60;

/// Returns the time nearest to `estimate` whose bound is within `kCenteredBoundNs`, or else the
/// best permitted one. The result returns to `estimate` as that too passes the limit.
[[nodiscard]] inline TimeEstimate center_for_transmission(const TimeSet& set,
                                                          TimeEstimate estimate) {
  // With the estimate's own error, the clock stays within the network limit of 1,100 ns.
  constexpr double kMaxMoveNs = 800;
  constexpr double kReturnRangeNs = 300;
  const Interval error_ns = set.compute_error_ns(estimate.extrapolate(set.get_anchor()).time);
  const double move_ns = std::min({std::fdim(error_ns.get_magnitude(), kCenteredBoundNs),
                                   std::abs(error_ns.get_midpoint()), kMaxMoveNs});
  const double excess_ns = std::fdim(error_ns.get_magnitude() - move_ns, kMaxTransmitBoundNs);
  const double share = std::fdim(1, excess_ns / kReturnRangeNs);
  estimate.time += round_to_duration(std::copysign(share * move_ns, error_ns.get_midpoint()));
  return estimate;
}

}  // namespace synctree
