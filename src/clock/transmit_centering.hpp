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
/// `sigma_ns` is the standard deviation of `estimate`.
[[nodiscard]] inline TimeEstimate center_for_transmission(const TimeSet& set, TimeEstimate estimate,
                                                          double sigma_ns) {
  // The move and the estimate's error share G.8271.1's network limit. Part of that error, such as
  // an asymmetry, is in no deviation.
  constexpr double kNetworkLimitNs = 1100;
  constexpr double kMinErrorNs = 300;
  constexpr double kSigmaCount = 4;
  constexpr double kReturnRangeNs = 30;
  const double max_move_ns =
      std::fdim(kNetworkLimitNs, std::max(kMinErrorNs, kSigmaCount * sigma_ns));
  const Interval error_ns = set.compute_error_ns(estimate.extrapolate(set.get_anchor()).time);
  const double move_ns = std::min({std::fdim(error_ns.get_magnitude(), kCenteredBoundNs),
                                   std::abs(error_ns.get_midpoint()), max_move_ns});
  const double excess_ns = std::fdim(error_ns.get_magnitude() - move_ns, kMaxTransmitBoundNs);
  const double share = std::fdim(1, excess_ns / kReturnRangeNs);
  estimate.time += round_to_duration(std::copysign(share * move_ns, error_ns.get_midpoint()));
  return estimate;
}

}  // namespace synctree
