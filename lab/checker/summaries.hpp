// Reduces the nodes' monitors and histories to the metrics and charts of the report.
#pragma once

#include <vector>

#include "lab/checker/network_history.hpp"
#include "lab/checker/node_monitor.hpp"

namespace synctree::lab {

/// One span of `HistoryChecks::list_recoveries`.
struct Recovery {
  NodeIndex radio = 0;
  Span span;
};

/// Leaves the bound quantiles empty.
[[nodiscard]] Metrics compute_metrics(const NetworkHistory& history,
                                      const std::vector<NodeMonitor>& monitors,
                                      const std::vector<Recovery>& recoveries);

[[nodiscard]] std::vector<DepthSummary> summarize_depths(const Scenario& scenario,
                                                         const std::vector<NodeMonitor>& monitors);

/// Returns the worst MTIE and TDEV of the nodes that recorded a series.
[[nodiscard]] std::vector<StabilityPoint> summarize_stability(
    const std::vector<NodeMonitor>& monitors);

/// Returns the worst MTIE and TDEV of the filtered errors of all radios.
[[nodiscard]] std::vector<StabilityPoint> summarize_wander(
    const std::vector<NodeMonitor>& monitors);

/// Adds each span from a radio's loss of lock to its next lock to the entry of `result.events` that
/// caused it, or to `result.unexplained_outages`.
void attribute_outages(const NetworkHistory& history, CheckResult& result);

[[nodiscard]] std::vector<EventResult> summarize_events(const NetworkHistory& history,
                                                        const std::vector<Recovery>& recoveries);

/// Returns the tree just before `time`.
[[nodiscard]] TreeSnapshot capture_tree(const NetworkHistory& history, ScenarioTime time);

}  // namespace synctree::lab
