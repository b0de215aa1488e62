#include "lab/checker/excuses.hpp"

#include <algorithm>
#include <set>

#include "lab/model/declared_limits.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

Span extend_fault_span(const ScenarioEvent& fault) {
  return {fault.span.start, fault.span.end + kExcuseDuration};
}

/// A ramp within the declared limits breaks them only at its undo, which is a step.
bool breaks_limits_at_start(const Scenario& scenario, NodeIndex node, const ScenarioEvent& fault) {
  return fault.action != EventAction::kFrequencyRamp || !are_ramps_within_limits(scenario, node);
}

SpanSet list_edge_spans(const Scenario& scenario, NodeIndex node, const ScenarioEvent& fault) {
  SpanSet spans(Span(fault.span.end, fault.span.end + kExcuseDuration));
  if (breaks_limits_at_start(scenario, node, fault))
    spans += Span(fault.span.start, fault.span.start + kExcuseDuration);
  return spans;
}

bool is_excess_ramp(const Scenario& scenario, NodeIndex node, const ScenarioEvent& fault) {
  return fault.action == EventAction::kFrequencyRamp && !are_ramps_within_limits(scenario, node);
}

std::set<NodeIndex> list_faulted_ancestors(const NetworkHistory& history, NodeIndex node,
                                           const ScenarioEvent& fault) {
  std::set<NodeIndex> ancestors;
  const auto is_faulted = [&](NodeIndex ancestor) {
    return std::ranges::binary_search(fault.nodes, ancestor);
  };
  history.visit_chains(node, {fault.span.start, fault.span.end + kExcuseDuration},
                       [&](std::span<const NodeIndex> chain, Span /*span*/) {
                         std::ranges::copy_if(chain.subspan(1),
                                              std::inserter(ancestors, ancestors.end()),
                                              is_faulted);
                       });
  return ancestors;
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
    // A grandmaster has no other time to compare with.
    if (scenario.nodes[node].role == Role::kGrandmaster) spans += extend_fault_span(event);
    spans += list_edge_spans(scenario, node, event);
  }
  return spans;
}

ScenarioTime find_excuse_end(const Scenario& scenario, NodeIndex node,
                             ScenarioTime contradiction_time) {
  const NodeTimeline timeline = build_node_timeline(scenario, node);
  const SpanSet active = to_span_set(timeline.runs) - to_span_set(timeline.pauses);
  return find_deadline(active & Span(contradiction_time, kNever), kExcuseDuration);
}

Excuses::Excuses(const NetworkHistory& history, NodeIndex node)
    : own_faults_(list_own_fault_spans(history.get_scenario(), node)),
      false_limits_(history.get_node(node).false_limit) {
  const Scenario& scenario = history.get_scenario();
  for (const ScenarioEvent& event : scenario.events) {
    if (!is_silent_fault(event.action)) continue;
    if (std::ranges::binary_search(event.nodes, node)) {
      if (breaks_limits_at_start(scenario, node, event))
        whole_own_faults_ += extend_fault_span(event);
      if (is_excess_ramp(scenario, node, event)) own_ramps_ += extend_fault_span(event);
    }
    for (const NodeIndex ancestor : list_faulted_ancestors(history, node, event)) {
      ancestor_faults_ += list_edge_spans(scenario, ancestor, event);
      if (is_excess_ramp(scenario, ancestor, event)) ancestor_ramps_ += extend_fault_span(event);
    }
  }
}

bool Excuses::is_excused_only_by_ramp(Promise promise, ScenarioTime time) const {
  if (contains(own_faults_, time) || contains(false_limits_, time)) return false;
  if (promise == Promise::kAccuracy) return contains(own_ramps_, time);
  return promise == Promise::kBound && !contains(ancestor_faults_, time) &&
         (contains(own_ramps_, time) || contains(ancestor_ramps_, time));
}

bool Excuses::is_excused_only_by_edit(Promise promise, ScenarioTime time) const {
  if (!contains(false_limits_, time) || contains(own_faults_, time)) return false;
  return promise == Promise::kAccuracy ||
         (promise == Promise::kBound && !contains(ancestor_faults_, time));
}

SpanSet Excuses::list_outvoted_relock_spans() const {
  return own_faults_ + own_ramps_ + ancestor_faults_ + false_limits_;
}

SpanSet Excuses::get_excused_spans(Promise promise) const {
  switch (promise) {
    case Promise::kLoop:
    case Promise::kEarlyService:
    case Promise::kAnnouncedClass:
      return {};
    case Promise::kBound:
    case Promise::kFrequency:
    case Promise::kRelock:
      return own_faults_ + own_ramps_ + ancestor_faults_ + ancestor_ramps_ + false_limits_;
    case Promise::kTraceability:
      return own_faults_ + own_ramps_ + ancestor_faults_ + ancestor_ramps_;
    case Promise::kAccuracy:
    case Promise::kAvailability:
    case Promise::kRecovery:
      return own_faults_ + own_ramps_ + false_limits_;
    case Promise::kSlew:
      return own_faults_ + own_ramps_;
    default:
      return own_faults_;
  }
}

}  // namespace synctree::lab
