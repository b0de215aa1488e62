// The two timestamps of one packet on a link to a parent.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "core/time.hpp"

namespace synctree {

/// Unscoped because it indexes `PerDirection`.
enum Direction : std::uint8_t { kDownstream, kUpstream };

inline constexpr std::array kDirections{kDownstream, kUpstream};

template <typename Value>
using PerDirection = std::array<Value, kDirections.size()>;

/// Returns the coefficient of (remote clock - local clock) in (receive - transmit timestamp).
[[nodiscard]] constexpr double get_sign(Direction direction) {
  return direction == kUpstream ? 1 : -1;
}

[[nodiscard]] constexpr Direction get_opposite(Direction direction) {
  return direction == kUpstream ? kDownstream : kUpstream;
}

struct Sample {
  Direction direction{};
  OscillatorTime local_time;
  RemoteTime remote_time;  ///< Moved toward `local_time` by `residence_time`.
  /// The sum of the magnitudes of the packet's correctionField values.
  Duration residence_time{};
  // Only a third party's Sync has the following, because its phase may be fixed.
  Duration response_time = Duration::max();   ///< From a recent Delay_Req to its Delay_Resp.
  std::optional<float> transmit_jitter_ns{};  ///< Positive if the Sync left late.
  /// Limit on how far an unreported loss of its reference has moved a grandmaster's `remote_time`.
  float steering_error_ns = 0;
};

}  // namespace synctree
