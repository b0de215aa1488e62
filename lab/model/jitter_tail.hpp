// How a jitter distribution thins toward the floor, which the floor survey assumes a limit on.
#pragma once

#include <span>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

// The survey's assumptions. They are stated here independently of the code that relies on them.
inline constexpr double kMaxTailExponent = 4;
inline constexpr double kMinQueueFreeRatio = 0.05;
inline constexpr std::size_t kSurveyPacketCount = 1600;
inline constexpr std::size_t kMinUnqueuedPacketCount = 20;

struct JitterTail {
  /// The share of packets within x of the floor falls no faster than x to this power.
  double exponent = 0;
  /// The share of packets at the floor. It is computed only above `kMaxTailExponent`.
  double unqueued_ratio = 0;
};

/// For a trace, returns the tail of its worst part of length `window`.
[[nodiscard]] JitterTail compute_jitter_tail(const Scenario& scenario, const Jitter& jitter,
                                             Duration window);

}  // namespace synctree::lab
