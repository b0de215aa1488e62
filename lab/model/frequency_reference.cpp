#include "lab/model/frequency_reference.hpp"

#include <cmath>

#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

/// The phase and frequency of a part of the oscillator, with and without its fast terms.
class Component {
 public:
  Component(const OscillatorParameters& parameters, const std::vector<PhaseTerm>& terms)
      : whole_({parameters, terms}), slow_({remove_fast_terms(parameters), terms}) {}

  double compute_phase_ns(ScenarioTime time) { return whole_.compute_phase_ns(time); }
  double compute_slow_ppb(ScenarioTime time) { return slow_.compute_frequency_ppb(time); }
  double compute_fast_ppb(ScenarioTime time) {
    return whole_.compute_frequency_ppb(time) - compute_slow_ppb(time);
  }

 private:
  static OscillatorParameters remove_fast_terms(OscillatorParameters parameters) {
    parameters.white_fm_ppb = 0;
    parameters.wander_ppb = {};
    return parameters;
  }

  Oscillator whole_;
  Oscillator slow_;
};

class SegmentPlanner {
 public:
  explicit SegmentPlanner(OscillatorDescription& description)
      : segments_(description.segments),
        components_{{{description.parameters, description.thermal_terms},
                     {description.reference_parameters, {}}}} {
    segments_ = {
        {.phase_ns = -get_component(true).compute_phase_ns({}), .follows_reference = true}};
  }

  Component& get_component(bool is_reference) { return components_.at(is_reference ? 1 : 0); }

  /// Continues the phase, and the slow frequency plus `step_ppb`. Returns the segment.
  OscillatorSegment& start_segment(ScenarioTime time, bool follows_reference, double step_ppb = 0) {
    const OscillatorSegment last = segments_.back();
    Component& previous = get_component(last.follows_reference);
    Component& next = get_component(follows_reference);
    return segments_.emplace_back(OscillatorSegment{
        .start = time,
        .phase_ns = last.compute_phase_ns(time) + previous.compute_phase_ns(time) -
                    next.compute_phase_ns(time),
        .frequency_ppb = last.compute_frequency_ppb(time) + previous.compute_slow_ppb(time) +
                         step_ppb - next.compute_slow_ppb(time),
        .follows_reference = follows_reference});
  }

 private:
  std::vector<OscillatorSegment>& segments_;
  std::array<Component, 2> components_;
};

std::vector<TimeSpan> list_losses(const Scenario& scenario, const ScenarioNode& node) {
  std::vector<TimeSpan> losses;
  for (const ScenarioEvent& event : scenario.list_events(node)) {
    if (event.action == EventAction::kFrequencyReferenceLoss) losses.push_back(event.span);
  }
  return merge_spans(std::move(losses));
}

}  // namespace

std::optional<FrequencyReferenceLimits> find_frequency_limits(const Scenario& scenario,
                                                              const ScenarioNode& node) {
  if (!node.frequency_reference) return std::nullopt;
  const OscillatorClass& model = scenario.oscillator_classes[*node.frequency_reference];
  return FrequencyReferenceLimits{model.declared, model.declared_max_detection_s.value()};
}

void plan_frequency_reference(const Scenario& scenario, const ScenarioNode& node,
                              OscillatorDescription& description) {
  const auto [reference, detection_s] = find_frequency_limits(scenario, node).value();
  const double spare_drift_ppb_per_s =
      std::fdim(scenario.oscillator_classes[node.oscillator_class].declared.max_drift_ppb_per_s,
                reference.max_drift_ppb_per_s);
  SegmentPlanner planner(description);
  const std::vector<TimeSpan> losses = list_losses(scenario, node);
  ScenarioTime return_time{};
  ScenarioTime report_start{};
  for (std::size_t index = 0; index < losses.size(); ++index) {
    const auto [start, end] = losses[index];
    const ScenarioTime detection_time = start + from_seconds(detection_s);
    if (std::max(report_start, return_time) <= start)
      description.reported_spans.push_back({std::max(report_start, return_time), detection_time});
    report_start = detection_time;
    // The frequency is continuous as far as the oscillator's limits allow: its slow part can have
    // moved against the fast one since the return, by what the reference's wander leaves.
    const double fast_ppb = planner.get_component(false).compute_fast_ppb(start);
    const double step_ppb =
        std::min(std::fdim(std::abs(fast_ppb), reference.max_wander_ppb),
                 spare_drift_ppb_per_s * to_seconds(start - std::min(start, return_time)));
    planner.start_segment(start, false, -std::copysign(step_ppb, fast_ppb));
    return_time = kNever;
    if (end == kNever) break;

    OscillatorSegment& pull = planner.start_segment(end, true);
    pull.drift_ppb_per_s = -std::copysign(spare_drift_ppb_per_s, pull.frequency_ppb);
    const double pull_s =
        pull.frequency_ppb == 0 ? 0 : std::abs(pull.frequency_ppb) / spare_drift_ppb_per_s;
    const ScenarioTime limit = index + 1 < losses.size() ? losses[index + 1].start : kNever;
    if (pull_s >= to_seconds(limit - end)) continue;
    return_time = end + from_seconds(pull_s);
    planner.start_segment(return_time, true).frequency_ppb = 0;
  }
  if (return_time != kNever)
    description.reported_spans.push_back({std::max(report_start, return_time)});
}

std::optional<ScenarioTime> find_presence_start(const std::vector<TimeSpan>& reported_spans,
                                                ScenarioTime time) {
  const auto span = std::ranges::find_if(
      reported_spans, [time](TimeSpan candidate) { return candidate.contains(time); });
  return span == reported_spans.end() ? std::nullopt : std::optional{span->start};
}

}  // namespace synctree::lab
