#include "lab/checker/surveys.hpp"

#include <algorithm>

#include "lab/model/path.hpp"
#include "lab/model/path_limits.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

constexpr double kSurveyExchangeCount = 1600;

ScenarioTime find_survey_end(const SpanSet& service, ScenarioTime start, Duration duration) {
  for (const Span& span : SpanSet(service & Span(start, kNever))) {
    if (get_length(span) >= duration) return span.lower() + duration;
  }
  return kNever;
}

}  // namespace

bool changes_survey_limits(const ConfigEdit& edit) {
  return edit.removes_parents || edit.is_commissioned || edit.max_asymmetry_ns != 0 ||
         edit.max_asymmetry_change_ns != 0 || edit.max_round_trip_change_ns != 0 ||
         edit.min_round_trip_ns != 0 || edit.floor_window_s != 0 || edit.delay_asymmetry_ns != 0 ||
         edit.max_timestamp_error_ns != 0 || edit.oscillator_scale != ConfigEdit{}.oscillator_scale;
}

Duration compute_survey_duration(double floor_window_s) {
  return from_seconds(std::max(floor_window_s, kSurveyExchangeCount / kSurveyRateHz));
}

Duration compute_survey_duration(const Scenario& scenario, LinkIndex link) {
  const std::optional<double> window_s = compute_path_limits(scenario, link).floor_window_s;
  if (!window_s) return 0s;
  // G.8275.1 fixes the rate.
  constexpr double kEthernetRateHz = 16;
  return compute_survey_duration(scenario.nodes[scenario.links[link].server].ethernet
                                     ? std::max(*window_s, kSurveyExchangeCount / kEthernetRateHz)
                                     : *window_s);
}

bool needs_first_survey(const Scenario& scenario, LinkIndex link) {
  const PathLimits declared = compute_path_limits(scenario, link);
  return declared.floor_window_s && !declared.min_round_trip_ns;
}

SpanSet list_survey_spans(const Scenario& scenario, NodeIndex node, ParentLink parent,
                          const SpanSet& service) {
  const Duration duration = compute_survey_duration(scenario, parent.link);
  if (duration == 0s) return {};
  SpanSet spans;
  ScenarioTime floor_expiry = needs_first_survey(scenario, parent.link) ? -kNever : kNever;
  for (const DelayShift& shift : describe_path(scenario, parent.link, node).shifts) {
    floor_expiry = std::min(floor_expiry, shift.span.start);
    for (const ScenarioTime edge : {shift.span.start, shift.span.end}) {
      spans += Span(edge, find_survey_end(service, edge + shift.ramp, duration));
    }
  }
  const auto add_survey = [&](ScenarioTime time) {
    if (time >= floor_expiry) spans += Span(time, find_survey_end(service, time, duration));
  };
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    if (event.action != EventAction::kReconfigure || !event.has_peer(parent.node) ||
        !changes_survey_limits(event.edit)) {
      continue;
    }
    add_survey(event.span.start);
    add_survey(event.span.end);
  }
  bool has_no_state = true;
  for (const Transition& transition : list_transitions(scenario, node)) {
    has_no_state |=
        transition.type == TransitionType::kReplaceFiles &&
        std::ranges::count(scenario.events[transition.event_index].files, NodeFile::kState) > 0;
    if (transition.type != TransitionType::kStart) continue;
    if (std::exchange(has_no_state, false) || transition.disk != DiskState::kKept)
      add_survey(transition.time);
  }
  return spans;
}

}  // namespace synctree::lab
