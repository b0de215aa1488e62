// Searches a scenario's events by time.
#pragma once

#include <optional>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// Returns the first power cycle of `node` at or after `time`, or `kNever`.
[[nodiscard]] inline ScenarioTime find_next_power_cycle(const Scenario& scenario, NodeIndex node,
                                                        ScenarioTime time) {
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    if (event.power_cycle && event.span.start >= time) return event.span.start;
  }
  return kNever;
}

[[nodiscard]] inline bool has_config_edits(const Scenario& scenario) {
  return std::ranges::count(scenario.events, EventAction::kReconfigure, &ScenarioEvent::action) > 0;
}

}  // namespace synctree::lab
