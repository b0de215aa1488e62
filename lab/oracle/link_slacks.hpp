// How tightly the recorded packets of a link tie its two clocks together.
#pragma once

#include "core/sample.hpp"
#include "lab/oracle/delay_record.hpp"

namespace synctree::lab {

/// Returns, for each second, how far the fastest packet's measured delay exceeds the lowest that
/// the limits allow. A surveyed link has its true floor from the earliest time that a survey could
/// end.
[[nodiscard]] PerDirection<std::vector<double>> list_slacks_ns(const Scenario& scenario,
                                                               const DelayRecord& record,
                                                               NodeIndex child, ParentLink parent);

}  // namespace synctree::lab
