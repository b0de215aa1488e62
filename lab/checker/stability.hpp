// MTIE and TDEV, as ITU-T G.810 defines them.
#pragma once

#include <vector>

#include "lab/checker/check_result.hpp"

namespace synctree::lab {

/// Returns one point for each interval of 1, 2, 4, ... periods, up to a third of the series.
[[nodiscard]] std::vector<StabilityPoint> compute_stability(const std::vector<double>& errors_ns,
                                                            Duration period);

/// Raises each point of `worst` to the point of `node` with the same index in `points`.
void merge_stability(const std::vector<StabilityPoint>& points, NodeIndex node,
                     std::vector<StabilityPoint>& worst);

}  // namespace synctree::lab
