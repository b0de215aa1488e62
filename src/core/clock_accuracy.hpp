// The clockAccuracy enumeration of IEEE 1588-2019 table 5.
#pragma once

#include <cmath>
#include <cstdint>
#include <optional>

#include "core/data_sets.hpp"

namespace synctree {

inline constexpr std::uint8_t kFinestClockAccuracy = 0x17;    // 1 ps
inline constexpr std::uint8_t kCoarsestClockAccuracy = 0x2F;  // 1 s
inline constexpr std::uint8_t kUnknownClockAccuracy = 0xFE;

/// Returns the error limit in ns that `clock_accuracy` states; empty if it states none within 1 s.
[[nodiscard]] inline std::optional<double> decode_clock_accuracy(std::uint8_t clock_accuracy) {
  if (clock_accuracy < kFinestClockAccuracy || clock_accuracy > kCoarsestClockAccuracy) {
    return std::nullopt;
  }
  // The values alternate between 1 and 2.5 times a power of ten.
  const int index = clock_accuracy - kFinestClockAccuracy;
  const int exponent = index / 2 - 3;
  return (index % 2 == 0 ? 1 : 2.5) * std::pow(10.0, exponent);
}

/// Returns the finest clockAccuracy that covers `max_error_ns`.
[[nodiscard]] inline std::uint8_t encode_clock_accuracy(double max_error_ns) {
  for (auto value = kFinestClockAccuracy; value <= kCoarsestClockAccuracy; ++value) {
    if (decode_clock_accuracy(value) >= max_error_ns) return value;
  }
  return kUnknownClockAccuracy;
}

/// Returns the ITU-T G.8275.2 quality of a clock that is locked to a primary reference.
[[nodiscard]] inline ClockQuality make_locked_quality(double max_error_ns) {
  constexpr std::uint16_t kLockedVariance = 0x4E5D;
  return {kClassLockedGrandmaster, encode_clock_accuracy(max_error_ns), kLockedVariance};
}

}  // namespace synctree
