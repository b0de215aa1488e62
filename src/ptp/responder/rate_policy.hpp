// The order in which a loaded server lowers its clients' rates. See journal/overload.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "ptp/wire/rate_limit.hpp"

namespace synctree {

/// One number that sets the limits of all clients. Each step raises a limit by at most one code.
using ServiceLevel = int;
/// Every client may use its base rate, and none may use more.
inline constexpr ServiceLevel kBaseLevel = 56;
inline constexpr ServiceLevel kMaxLevel = 96;

enum class ClientKind : std::uint8_t {
  kStandard,
  kRadio,
  kRelay,
  kRankedRelay,  ///< In `ServerConfig::relay_networks`.
};

struct RatePolicy {
  static constexpr std::size_t kNeedCount = 4;
  static constexpr std::size_t kCount = 4 * kNeedCount;

  ClientKind kind = ClientKind::kStandard;
  RateNeed need = RateNeed::kUnstated;

  [[nodiscard]] static constexpr RatePolicy from_index(std::size_t index) {
    return {static_cast<ClientKind>(index / kNeedCount), static_cast<RateNeed>(index % kNeedCount)};
  }
  [[nodiscard]] constexpr std::size_t get_index() const {
    return static_cast<std::size_t>(kind) * kNeedCount + static_cast<std::size_t>(need);
  }

  /// Each step of the need doubles the limit, between the least rate of `kind` and its base rate,
  /// and again above that. Ranked relays fall last, because their subtrees depend on them.
  [[nodiscard]] constexpr RateLimit compute_limit(ServiceLevel level) const {
    constexpr int kOctave = RateLimit::kStepsPerOctave;
    const auto to_code = [](int log_rate) { return RateLimit::kOneHertzCode + kOctave * log_rate; };
    const auto clamp_code = [](int code, int low, int high) {
      return RateLimit{static_cast<std::uint8_t>(std::clamp(code, low, high))};
    };
    const bool is_relay = kind >= ClientKind::kRelay;
    const int base_code = to_code(is_relay ? 5 : 4);
    const int need_shift = need == RateNeed::kLow    ? 0
                           : need == RateNeed::kHigh ? 2 * kOctave
                                                     : kOctave;
    const int code = base_code + level - kBaseLevel + need_shift;
    if (level > kBaseLevel) return clamp_code(code - 2 * kOctave, base_code, to_code(7));
    // ptp4l keeps the servo gains of its first grant, and those for 128 Hz need about 4 Hz.
    if (kind == ClientKind::kStandard) return clamp_code(code, to_code(2), base_code);
    // Release 0.7.0 sends at its base rate under any grant.
    if (need == RateNeed::kUnstated) return clamp_code(code, base_code, base_code);
    // Slower relays would use up the lease of a long chain.
    const int min_code = to_code(is_relay ? 3 : 1);
    return clamp_code(kind == ClientKind::kRankedRelay ? min_code + level : code, min_code,
                      base_code);
  }

  friend bool operator==(const RatePolicy&, const RatePolicy&) = default;
};

}  // namespace synctree
