// Explains a violation or an extreme: the node's chain, the active faults and its history.
#pragma once

#include "lab/checker/check_result.hpp"
#include "lab/report/json_values.hpp"

namespace synctree::lab {

/// Returns the keys `node`, `time_s`, `chain` and `active_events`.
[[nodiscard]] Json describe_context(const Scenario& scenario, const CheckResult& result,
                                    NodeIndex node, ScenarioTime time);

/// Returns the `extremes` that the page explains, each with its context, and the `histories` of
/// their nodes and of those with a listed violation.
[[nodiscard]] Json describe_nodes(const Scenario& scenario, const CheckResult& result);

/// Groups the radios that never locked by the node nearest to a grandmaster that never did either.
[[nodiscard]] Json list_never_locked_radios(const Scenario& scenario, const CheckResult& result);

}  // namespace synctree::lab
