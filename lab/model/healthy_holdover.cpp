#include "lab/model/healthy_holdover.hpp"

#include <algorithm>
#include <set>

#include "lab/model/node_configuration.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

Duration compute_max_duration(const Scenario& scenario, NodeIndex node) {
  const NodeConfig config = make_node_config(scenario, node, {});
  double margin_ns = config.healthy_holdover_ns - config.max_reference_error_ns;
  OscillatorLimits limits = config.oscillator;
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    margin_ns -= std::min(event.edit.max_error_ns, 0.0);
    limits.max_offset_ppb *= std::min(event.edit.oscillator_scale.max_offset_ppb, 1.0);
    limits.max_wander_ppb *= std::min(event.edit.oscillator_scale.max_wander_ppb, 1.0);
  }
  if (config.healthy_holdover_ns == 0 || margin_ns < 0) return {};
  return from_seconds(std::fmin(margin_ns / (limits.max_offset_ppb + limits.max_wander_ppb),
                                to_seconds(scenario.duration)));
}

/// Returns the power cycles, and the resets of the PHC that the daemon cannot miss.
std::set<ScenarioTime> list_clock_losses(const Scenario& scenario, NodeIndex node,
                                         const NodeTimeline& timeline) {
  std::set times(timeline.power_cycles.begin(), timeline.power_cycles.end());
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    if (event.action == EventAction::kLinkFlap && event.step_ns != 0 &&
        timeline.is_active(event.span.start))
      times.insert(event.span.start);
  }
  return times;
}

}  // namespace

std::vector<TimeSpan> list_healthy_holdovers(const Scenario& scenario, NodeIndex node) {
  if (scenario.nodes[node].role != Role::kGrandmaster) return {};
  const Duration max_duration = compute_max_duration(scenario, node);
  if (max_duration == 0s) return {};
  const NodeTimeline timeline = build_node_timeline(scenario, node);
  const std::set<ScenarioTime> clock_losses = list_clock_losses(scenario, node, timeline);
  std::vector<TimeSpan> spans;
  for (const TimeSpan& loss : timeline.reference_losses) {
    const auto clock_loss = clock_losses.lower_bound(loss.start);
    const ScenarioTime end = clock_loss != clock_losses.end() ? *clock_loss : kNever;
    if (end > loss.start)
      spans.push_back({loss.start, std::min({loss.end, loss.start + max_duration, end})});
  }
  return spans;
}

}  // namespace synctree::lab
