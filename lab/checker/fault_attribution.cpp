#include "lab/checker/fault_attribution.hpp"

#include <algorithm>
#include <functional>
#include <tuple>

#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

/// Returns the first index in `chain` of a node, or of the child end of a link, that `event` names.
std::optional<std::size_t> find_touched_index(const ScenarioEvent& event,
                                              std::span<const NodeIndex> chain) {
  using std::ranges::binary_search;
  for (std::size_t index = 0; index < chain.size(); ++index) {
    const bool is_named = binary_search(event.nodes, chain[index]);
    if (!event.peers) {
      if (is_named) return index;
    } else if (index + 1 < chain.size()) {
      const NodeIndex parent = chain[index + 1];
      if ((is_named && binary_search(*event.peers, parent)) ||
          (binary_search(event.nodes, parent) && binary_search(*event.peers, chain[index]))) {
        return index;
      }
    }
  }
  return std::nullopt;
}

/// Returns the first index in `chain` of a node with a candidate parent that `event` touches.
std::optional<std::size_t> find_neighbour_index(const Scenario& scenario,
                                                const ScenarioEvent& event,
                                                std::span<const NodeIndex> chain) {
  for (std::size_t index = 0; index < chain.size(); ++index) {
    for (const ParentLink& parent : scenario.nodes[chain[index]].parents) {
      if (find_touched_index(event, std::array{chain[index], parent.node})) return index;
    }
  }
  return std::nullopt;
}

/// Returns the last edge of each event that is active or recently undone at `time`, latest first.
std::vector<EventEdge> list_recent_edges(const Scenario& scenario, ScenarioTime time) {
  std::vector<EventEdge> edges;
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    const ScenarioEvent& event = scenario.events[index];
    if (event.span.start > time) break;
    const ScenarioTime end = event.action == EventAction::kReferenceLoss && event.span.end <= time
                                 ? compute_reference_return(event)
                                 : event.span.end;
    if (time > end + event.ramp + kRelockTimeout) continue;
    edges.push_back({index, end <= time ? end : event.span.start});
  }
  std::ranges::stable_sort(edges, std::greater{}, &EventEdge::time);
  return edges;
}

template <typename IndexFinder>
std::optional<EventEdge> find_latest_edge(const NetworkHistory& history, NodeIndex node,
                                          TimeSpan span, IndexFinder find_index) {
  const Scenario& scenario = history.get_scenario();
  std::optional<EventEdge> cause;
  std::tuple<ScenarioTime, std::size_t> best_rank;
  for (const EventEdge& edge : list_recent_edges(scenario, span.start)) {
    if (cause && edge.time < cause->time) break;
    history.visit_chains(node, {edge.time - 1ns, span.end + 1ns}, [&](auto chain, Span lifetime) {
      const auto index = find_index(scenario.events[edge.event_index], chain);
      if (!index) return;
      const std::tuple rank{lifetime.lower(), *index};
      if (cause && rank >= best_rank) return;
      cause = edge;
      best_rank = rank;
    });
  }
  return cause;
}

}  // namespace

std::optional<EventEdge> find_cause(const NetworkHistory& history, NodeIndex node, TimeSpan span) {
  if (const auto edge = find_latest_edge(history, node, span, find_touched_index)) return edge;
  return find_latest_edge(history, node, span,
                          std::bind_front(find_neighbour_index, std::cref(history.get_scenario())));
}

}  // namespace synctree::lab
