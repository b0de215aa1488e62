// Reduces the nodes' monitors and histories to the metrics and charts of the report.
#pragma once

#include <vector>

#include "lab/checker/network_history.hpp"
#include "lab/checker/node_monitor.hpp"

namespace synctree::lab {

/// Leaves the bound quantiles empty. `recoveries` holds each radio's re-lock times in seconds, with
/// the start of each.
[[nodiscard]] Metrics compute_metrics(const NetworkHistory& history,
                                      const std::vector<NodeMonitor>& monitors,
                                      const std::vector<Extremum>& recoveries);

[[nodiscard]] std::vector<DepthSummary> summarize_depths(const Scenario& scenario,
                                                         const std::vector<NodeMonitor>& monitors);

/// Returns the worst MTIE and TDEV of the nodes that recorded a series.
[[nodiscard]] std::vector<StabilityPoint> summarize_stability(
    const std::vector<NodeMonitor>& monitors);

[[nodiscard]] std::vector<EventResult> summarize_events(const NetworkHistory& history,
                                                        const std::vector<Extremum>& recoveries);

/// Returns the tree just before `time`.
[[nodiscard]] TreeSnapshot capture_tree(const NetworkHistory& history, ScenarioTime time);

}  // namespace synctree::lab
