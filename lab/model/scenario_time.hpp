// True time, which only the lab knows.
#pragma once

#include <algorithm>
#include <span>

#include "core/time.hpp"

namespace synctree::lab {

/// True time since the start of the scenario. The models also accept negative values.
using ScenarioTime = Duration;

/// Later than every scenario's end. Adding a scenario's duration to it does not overflow.
inline constexpr ScenarioTime kNever = Duration::max() / 4;

/// TAI at scenario time 0, in January 2027.
inline constexpr ReferenceTime kScenarioEpoch{1'800'000'000s};
/// TAI minus UTC.
inline constexpr Duration kUtcOffset = 37s;

[[nodiscard]] constexpr ReferenceTime to_reference_time(ScenarioTime time) {
  return kScenarioEpoch + time;
}

/// The half-open interval [start, end).
struct TimeSpan {
  ScenarioTime start{};
  ScenarioTime end = kNever;

  [[nodiscard]] constexpr bool contains(ScenarioTime time) const {
    return start <= time && time < end;
  }
  friend bool operator==(const TimeSpan&, const TimeSpan&) = default;
};

[[nodiscard]] inline bool is_within_any(std::span<const TimeSpan> spans, ScenarioTime time) {
  return std::ranges::any_of(spans, [time](const TimeSpan& span) { return span.contains(time); });
}

}  // namespace synctree::lab
