// What the nodes of a scenario are told about their links.
#pragma once

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// Returns the `declared` table of the link's class after `commissioned` and `peer_floor_window_s`.
[[nodiscard]] PathLimits compute_path_limits(const Scenario& scenario, LinkIndex link);

}  // namespace synctree::lab
