// Draws the overlapping events of a random scenario.
#pragma once

#include <string>

#include "lab/sweep/random_topology.hpp"

namespace synctree::lab {

inline constexpr double kSweepWarmupS = 150;
inline constexpr double kSweepDurationS = 380;

/// Returns the `event` array. Clears `lock_required` where an event makes 5 us unprovable.
[[nodiscard]] std::string draw_events(RandomChoices& random, Topology& topology);

}  // namespace synctree::lab
