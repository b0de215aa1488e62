#include "lab/checker/excuses.hpp"

#include <algorithm>

namespace synctree::lab {
namespace {

Span extend_fault_span(const ScenarioEvent& fault) {
  return {fault.span.start, fault.span.end + kExcuseDuration};
}

SpanSet list_edge_spans(const ScenarioEvent& fault) {
  SpanSet spans;
  for (const ScenarioTime time : {fault.span.start, fault.span.end}) {
    spans += Span(time, time + kExcuseDuration);
  }
  return spans;
}

bool is_descendant(const NetworkHistory& history, NodeIndex node, const ScenarioEvent& fault) {
  bool found = false;
  const auto is_faulted = [&](NodeIndex ancestor) {
    return std::ranges::binary_search(fault.nodes, ancestor);
  };
  history.visit_chains(node, {fault.span.start, fault.span.end + kExcuseDuration},
                       [&](std::span<const NodeIndex> chain, Span /*span*/) {
                         found = found || std::ranges::any_of(chain.subspan(1), is_faulted);
                       });
  return found;
}

}  // namespace

bool has_excuse_boundary(const Scenario& scenario, ScenarioTime earlier, ScenarioTime later) {
  for (const ScenarioEvent& event : scenario.events) {
    if (event.action == EventAction::kReconfigure && earlier / 1s != later / 1s) return true;
    if (!is_silent_fault(event.action)) continue;
    for (const ScenarioTime time : {event.span.start, event.span.start + kExcuseDuration,
                                    event.span.end, event.span.end + kExcuseDuration}) {
      if (earlier < time && time <= later) return true;
    }
  }
  return false;
}

SpanSet list_own_fault_spans(const Scenario& scenario, NodeIndex node) {
  SpanSet spans;
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    if (!is_silent_fault(event.action)) continue;
    // A grandmaster has no other time to compare with, and a ramp breaks a limit at every instant.
    if (scenario.nodes[node].role == Role::kGrandmaster ||
        event.action == EventAction::kFrequencyRamp) {
      spans += extend_fault_span(event);
    }
    spans += list_edge_spans(event);
  }
  return spans;
}

Excuses::Excuses(const NetworkHistory& history, NodeIndex node)
    : own_faults_(list_own_fault_spans(history.get_scenario(), node)),
      false_limits_(history.get_node(node).false_limit) {
  for (const ScenarioEvent& event : history.get_scenario().events) {
    if (!is_silent_fault(event.action)) continue;
    if (std::ranges::binary_search(event.nodes, node))
      whole_own_faults_ += extend_fault_span(event);
    if (!is_descendant(history, node, event)) continue;
    ancestor_faults_ += list_edge_spans(event);
    if (event.action == EventAction::kFrequencyRamp) ancestor_ramps_ += extend_fault_span(event);
  }
  ancestor_ramps_ -= get_excused_spans(Promise::kTraceability);
  ancestor_faults_ += ancestor_ramps_;
}

bool Excuses::is_only_below_ramp(ScenarioTime time) const {
  return contains(ancestor_ramps_, time) && !contains(false_limits_, time);
}

SpanSet Excuses::get_excused_spans(Promise promise) const {
  switch (promise) {
    case Promise::kLoop:
    case Promise::kEarlyService:
      return {};
    case Promise::kBound:
    case Promise::kFrequency:
    case Promise::kRelock:
      return own_faults_ + ancestor_faults_ + false_limits_;
    case Promise::kTraceability:
      return own_faults_ + ancestor_faults_;
    case Promise::kAccuracy:
    case Promise::kAvailability:
    case Promise::kRecovery:
      return own_faults_ + false_limits_;
    default:
      return own_faults_;
  }
}

}  // namespace synctree::lab
