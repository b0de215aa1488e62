// What the nodes of a scenario are told about their links.
#pragma once

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// Returns the `declared` table of the link's class after `commissioned` and `peer_floor_window_s`.
/// `is_commissioned` has the effect of the scenario key `commissioned`.
[[nodiscard]] PathLimits compute_path_limits(const Scenario& scenario, LinkIndex link,
                                             bool is_commissioned = false);

/// Returns the `delay_asymmetry_ns` that the other end of `link` is told for `parent`.
[[nodiscard]] double get_delay_asymmetry_ns(const Scenario& scenario, LinkIndex link,
                                            NodeIndex parent);

}  // namespace synctree::lab
