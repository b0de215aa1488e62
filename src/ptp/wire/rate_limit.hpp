// How a synctree client and server agree on the exchange rate. See docs/protocol.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace synctree {

/// How much a client's bound depends on its rate. A loaded server lowers the low needs first.
enum class RateNeed : std::uint8_t {
  kUnstated,  ///< Release 0.7.0, which reads no `RateLimit`.
  kLow,       ///< The bound has a wide margin.
  kNormal,
  kHigh,  ///< The client is acquiring, or its bound is near or above its limit.
};

/// The highest exchange rate that a server allows a client, in steps of an eighth of an octave.
struct RateLimit {
  static constexpr int kStepsPerOctave = 8;
  static constexpr int kOneHertzCode = 64;
  static constexpr int kMaxCode = 127;

  std::uint8_t code = 0;  ///< Zero states no limit.

  /// Rounds the positive `rate_hz` down.
  [[nodiscard]] static RateLimit from_rate_hz(double rate_hz) {
    const double code = std::floor(std::log2(rate_hz) * kStepsPerOctave) + kOneHertzCode;
    return {static_cast<std::uint8_t>(std::clamp<double>(code, 1, kMaxCode))};
  }
  [[nodiscard]] bool is_stated() const { return code != 0; }
  [[nodiscard]] double to_rate_hz() const {
    return std::exp2(static_cast<double>(code - kOneHertzCode) / kStepsPerOctave);
  }

  friend bool operator==(const RateLimit&, const RateLimit&) = default;
};

/// No server lowers a rate below this, and a client raises a lower limit to it. Three requests
/// then fit into a lease.
inline constexpr double kMinLimitedRateHz = 2;

}  // namespace synctree
