// When a grandmaster without its reference may count as healthy.
#pragma once

#include <vector>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// Returns the start of each loss of the reference, for as long as the narrowest limits that `node`
/// ever declares prove `healthy_holdover_ns`. A power cycle or a reset of the PHC ends that proof.
[[nodiscard]] std::vector<TimeSpan> list_healthy_holdovers(const Scenario& scenario,
                                                           NodeIndex node);

}  // namespace synctree::lab
