// How tightly the recorded packets of a link tie its two clocks together.
#pragma once

#include "core/sample.hpp"
#include "lab/oracle/delay_record.hpp"

namespace synctree::lab {

/// For each second, how far the fastest packet's measured delay exceeds the lowest that a limit
/// allows.
struct LinkSlacks {
  PerDirection<std::vector<double>> values_ns;
  /// Empty unless the limit is `max_asymmetry_change_ns`. The values are then those for a known
  /// asymmetry, and seconds with equal indices share one asymmetry.
  std::vector<int> route_indices;
};

/// Returns one element, and a second one for a link that can be calibrated. A surveyed link has its
/// true floor from the earliest time that a survey could end.
[[nodiscard]] std::vector<LinkSlacks> list_slacks(const Scenario& scenario,
                                                  const DelayRecord& record, NodeIndex child,
                                                  ParentLink parent);

}  // namespace synctree::lab
