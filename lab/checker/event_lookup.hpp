// Searches a scenario's events by time.
#pragma once

#include <optional>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// The start or the undo of an event.
struct EventEdge {
  std::size_t event_index = 0;
  ScenarioTime time{};
};

/// Returns the last edge at or before `time`.
[[nodiscard]] inline std::optional<EventEdge> find_latest_event_edge(const Scenario& scenario,
                                                                     ScenarioTime time) {
  std::optional<EventEdge> latest;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const TimeSpan& span = scenario.events[index].span;
    if (span.start > time) break;
    const ScenarioTime edge_time = span.end <= time ? span.end : span.start;
    if (!latest || edge_time > latest->time) latest = EventEdge{index, edge_time};
  }
  return latest;
}

/// Returns the first power cycle of `node` at or after `time`, or `kNever`.
[[nodiscard]] inline ScenarioTime find_next_power_cycle(const Scenario& scenario, NodeIndex node,
                                                        ScenarioTime time) {
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    if (event.power_cycle && event.span.start >= time) return event.span.start;
  }
  return kNever;
}

}  // namespace synctree::lab
