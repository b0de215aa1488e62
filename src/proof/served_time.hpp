// What a node tells its children about true time.
#pragma once

#include <cstdint>

#include "proof/clock_set.hpp"

namespace synctree {

/// Both sets are on the serving node's oscillator, and have one anchor and the same limits.
struct ServedTime {
  TimeSet time;
  /// Set while `time` is widened to cover a contradiction: the part that the node follows, and to
  /// which its lease belongs.
  std::optional<TimeSet> followed_time;
  bool follows_suspect = false;  ///< It needs `followed_time`.
  /// Recent packets of both directions would have shown a step of the node's oscillator.
  bool is_confirmed = false;
  /// Changes whenever sets that the node served earlier may have been wrong. 0 means that the node
  /// has no record of a withdrawal, so a change to 0 withdraws nothing.
  std::uint8_t withdrawal_count = 0;
  std::uint32_t lock_age_s = 0;  ///< The time since the node's first lock, rounded down.
  /// Above 0 only for a grandmaster in holdover: the limit on the steering that may resume.
  std::uint32_t max_steering_ppb = 0;
  /// Above 0 only for a grandmaster with a lease. Where the aged `time` has a larger radius, the
  /// grandmaster's clock may have left the limits of `time` by the difference.
  double confirmed_radius_ns = 0;
  /// Names the first relay below the grandmaster, which paths that share any link also share.
  /// It is 0 at a grandmaster, and if it is unknown.
  std::uint32_t branch = 0;

  friend bool operator==(const ServedTime&, const ServedTime&) = default;
};

/// Rounds up to a value of `ServedTime::max_steering_ppb` that indicates holdover.
[[nodiscard]] inline std::uint32_t round_steering_ppb(double max_steering_ppb) {
  return static_cast<std::uint32_t>(max_steering_ppb) + 1;
}

}  // namespace synctree
