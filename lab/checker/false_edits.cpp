#include "lab/checker/false_edits.hpp"

#include <algorithm>

#include "lab/model/declared_limits.hpp"

namespace synctree::lab {
namespace {

/// A running node publishes a decision within this time.
constexpr Duration kPublicationDelay = 250ms;

/// Returns the whole seconds from `start` until a node has published what it knew at `time`.
Span extend_to_publication(const NodeHistory& node, ScenarioTime start, ScenarioTime time) {
  ScenarioTime end = kNever;
  for (const Span& active : SpanSet(node.active & Span(time, kNever))) {
    if (get_length(active) < kPublicationDelay) continue;
    end = std::chrono::ceil<std::chrono::seconds>(active.lower() + kPublicationDelay);
    break;
  }
  return {std::chrono::floor<std::chrono::seconds>(start), end};
}

/// Returns a time by which a reply that left after `time` has arrived. The replies of the first
/// second with an exchange may have waited in a socket.
ScenarioTime find_reply_time(const SpanSet& exchange_seconds, ScenarioTime time) {
  return std::min(find_deadline(exchange_seconds & Span(time, kNever), 1s) + 1s, kNever);
}

}  // namespace

std::vector<SpanSet> list_false_limit_spans(const NetworkHistory& history,
                                            std::span<const ExchangeSeconds* const> exchanges) {
  const Scenario& scenario = history.get_scenario();
  std::vector<SpanSet> spans(scenario.nodes.size());
  for (NodeIndex node = 0; node < spans.size(); ++node) {
    for (const TimeSpan& span : list_false_edit_spans(scenario, node))
      spans[node] += extend_to_publication(history.get_node(node), span.start, span.end);
  }
  // Each round adds one hop, and no chain visits a relay twice.
  std::vector<SpanSet> previous;
  for (std::uint32_t hop = 0; hop <= scenario.count_nodes(Role::kRelay) && spans != previous;
       ++hop) {
    previous = spans;
    for (NodeIndex node = 0; node < spans.size(); ++node) {
      const std::vector<ParentLink>& parents = scenario.nodes[node].parents;
      for (std::size_t index = 0; index < parents.size(); ++index) {
        for (const Span& span : previous[parents[index].node]) {
          spans[node] +=
              extend_to_publication(history.get_node(node), span.lower(),
                                    find_reply_time(exchanges[node]->at(index), span.upper()));
        }
      }
    }
  }
  return spans;
}

}  // namespace synctree::lab
