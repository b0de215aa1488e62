// Finds the event that explains a node's loss of lock or its re-lock.
#pragma once

#include <optional>

#include "lab/checker/network_history.hpp"

namespace synctree::lab {

/// The start or the undo of an event.
struct EventEdge {
  std::size_t event_index = 0;
  ScenarioTime time{};
};

/// Returns the latest start or undo, at or before `span.start`, of an event that touched a chain
/// which `node` had between that edge and `span.end`. Of simultaneous edges it prefers one on the
/// chain that `node` had until then, and then the one nearest to `node`. An undo explains nothing
/// after `kRelockTimeout`. If no event touched a chain, one on a standby of its members counts.
[[nodiscard]] std::optional<EventEdge> find_cause(const NetworkHistory& history, NodeIndex node,
                                                  TimeSpan span);

}  // namespace synctree::lab
