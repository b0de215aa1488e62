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
  /// Changes whenever sets that the node served earlier may have been wrong.
  std::uint8_t withdrawal_count = 0;
  /// Changes whenever earlier sets of any age rested on a limit that is no longer declared.
  std::uint8_t revocation_count = 0;
  std::uint32_t lock_age_s = 0;  ///< The time since the node's first lock, rounded down.
  /// Above 0 only for a grandmaster in holdover: the limit on the steering that may resume.
  std::uint32_t max_steering_ppb = 0;
  /// Above 0 only for a grandmaster with a lease. Where the aged `time` has a larger radius, the
  /// grandmaster's clock may have left the limits of `time` by the difference.
  double confirmed_radius_ns = 0;

  friend bool operator==(const ServedTime&, const ServedTime&) = default;
};

/// Lets a client compare a server's limits across a loss of that server's files.
struct LimitSummary {
  static constexpr unsigned kProcessIdCount = 1U << 15U;

  std::uint32_t digest = 0;      ///< Of the server's present limits. Releases up to 0.6.0 have 0.
  std::uint16_t process_id = 0;  ///< Random at each start.
  bool lacks_record = false;     ///< That start had no reliable record of the earlier limits.

  friend bool operator==(const LimitSummary&, const LimitSummary&) = default;
};

/// The counts from this one on follow a presumed revocation: a node above has lost its record of
/// earlier limits. Releases up to 0.6.0 send 0.
inline constexpr int kFirstPresumedCount = 128;

[[nodiscard]] constexpr std::uint8_t advance_revocation_count(std::uint8_t count,
                                                              bool is_presumed) {
  return static_cast<std::uint8_t>(is_presumed
                                       ? kFirstPresumedCount + (count + 1) % kFirstPresumedCount
                                       : 1 + count % (kFirstPresumedCount - 1));
}

/// Rounds up to a value of `ServedTime::max_steering_ppb` that indicates holdover.
[[nodiscard]] inline std::uint32_t round_steering_ppb(double max_steering_ppb) {
  return static_cast<std::uint32_t>(max_steering_ppb) + 1;
}

}  // namespace synctree
