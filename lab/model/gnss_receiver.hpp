// The local reference of a node with `gnss_error_ns`.
#pragma once

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// Returns the time that the receiver of `node` reports at `time`.
[[nodiscard]] ReferenceTime read_gnss_time(const Scenario& scenario, NodeIndex node,
                                           ScenarioTime time);

}  // namespace synctree::lab
