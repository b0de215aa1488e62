#include "lab/model/healthy_holdover.hpp"

#include <algorithm>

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

}  // namespace

std::vector<TimeSpan> list_healthy_holdovers(const Scenario& scenario, NodeIndex node) {
  if (scenario.nodes[node].role != Role::kGrandmaster) return {};
  const Duration max_duration = compute_max_duration(scenario, node);
  if (max_duration == 0s) return {};
  const NodeTimeline timeline = build_node_timeline(scenario, node);
  std::vector<TimeSpan> spans;
  for (const TimeSpan& loss : timeline.reference_losses) {
    const auto power_cycle = std::ranges::lower_bound(timeline.power_cycles, loss.start);
    const ScenarioTime end = power_cycle != timeline.power_cycles.end() ? *power_cycle : kNever;
    spans.push_back({loss.start, std::min({loss.end, loss.start + max_duration, end})});
  }
  return spans;
}

}  // namespace synctree::lab
