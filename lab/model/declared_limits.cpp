#include "lab/model/declared_limits.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "lab/model/config_edits.hpp"
#include "lab/model/limit_log.hpp"
#include "lab/model/link_limit_checks.hpp"
#include "lab/model/oscillator.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

/// The extremes of the sum of a node's temperature ramps.
struct TemperatureExtremes {
  double change_c = 0;
  double rate_c_per_s = 0;
};

TemperatureExtremes find_temperature_extremes(const Scenario& scenario, const ScenarioNode& node) {
  std::map<ScenarioTime, double> rate_changes;
  for (const ScenarioEvent& event : scenario.list_events(node)) {
    if (event.action != EventAction::kTemperatureRamp) continue;
    const double c_per_s = event.c_per_min / to_seconds(1min);
    rate_changes[std::min(event.span.start, scenario.duration)] += c_per_s;
    rate_changes[std::min(event.span.end, scenario.duration)] -= c_per_s;
  }
  TemperatureExtremes current;
  TemperatureExtremes extremes;
  ScenarioTime previous_time = 0s;
  for (const auto& [time, rate_change] : rate_changes) {
    current.change_c += current.rate_c_per_s * to_seconds(time - previous_time);
    current.rate_c_per_s += rate_change;
    previous_time = time;
    extremes = {std::max(extremes.change_c, std::abs(current.change_c)),
                std::max(extremes.rate_c_per_s, std::abs(current.rate_c_per_s))};
  }
  return extremes;
}

/// A frequency term within `amplitude_ppb` that changes by at most `drift_per_s` of it a second.
struct BoundedTerm {
  double amplitude_ppb = 0;
  double drift_per_s = 0;
};

/// Returns the tightest limits that `drawn` meets. A bounded term may count toward either part, so
/// those that change fastest fill what the fast terms leave of `declared_wander_ppb`.
OscillatorLimits compute_required_limits(const OscillatorParameters& drawn,
                                         double declared_wander_ppb, double duration_s,
                                         TemperatureExtremes temperature) {
  const double ageing_ppb_per_s = std::abs(drawn.ageing_ppb_per_s);
  const double ppb_per_c = std::abs(drawn.temperature_ppb_per_c);
  const SquareWave& drift = drawn.drift_ppb_per_s;
  const double drifted_offset_ppb =
      drawn.offset_ppb + drift.amplitude * std::min(drift.period_s / 2, duration_s);
  OscillatorLimits required{
      std::max(std::abs(drawn.offset_ppb), std::abs(drifted_offset_ppb)) +
          ageing_ppb_per_s * duration_s + ppb_per_c * temperature.change_c,
      std::abs(drift.amplitude) + ageing_ppb_per_s + ppb_per_c * temperature.rate_c_per_s,
      std::abs(drawn.wander_ppb.amplitude) + kWhiteFmClipSigmas * drawn.white_fm_ppb};
  std::array<BoundedTerm, 3> terms{
      {{std::abs(drawn.ambient.amplitude_ppb), drawn.ambient.radians_per_s},
       {drawn.wobble.amplitude_ppb, drawn.wobble.radians_per_s}}};
  if (drawn.random_walk_ppb > 0) {
    const double walk_ppb = std::min(kRandomWalkLimitPpb, drawn.random_walk_ppb * duration_s);
    terms[2] = {walk_ppb, drawn.random_walk_ppb / walk_ppb};
  }
  std::ranges::sort(terms, std::greater{}, &BoundedTerm::drift_per_s);
  double spare_wander_ppb = std::max(0.0, declared_wander_ppb - required.max_wander_ppb);
  for (const BoundedTerm& term : terms) {
    const double fast_ppb = std::min(term.amplitude_ppb, spare_wander_ppb);
    spare_wander_ppb -= fast_ppb;
    required.max_offset_ppb += term.amplitude_ppb - fast_ppb;
    required.max_drift_ppb_per_s += (term.amplitude_ppb - fast_ppb) * term.drift_per_s;
  }
  return required;
}

void check_frequency(const Scenario& scenario, const ScenarioNode& node,
                     const OscillatorLimits& declared, const OscillatorParameters& drawn,
                     TemperatureExtremes temperature, std::string_view cause, LimitLog& log) {
  const OscillatorClass& model = scenario.oscillator_classes[node.oscillator_class];
  const OscillatorLimits required = compute_required_limits(
      drawn, declared.max_wander_ppb, to_seconds(scenario.duration), temperature);
  const LimitLog::Scope scope{"oscillator", model.name, cause};
  log.check_maximum(scope, "declared.max_offset_ppb", declared.max_offset_ppb,
                    required.max_offset_ppb);
  log.check_maximum(scope, "declared.max_drift_ppb_per_s", declared.max_drift_ppb_per_s,
                    required.max_drift_ppb_per_s);
  log.check_maximum(scope, "declared.max_wander_ppb", declared.max_wander_ppb,
                    required.max_wander_ppb);
}

/// Evaluates the drawn oscillator at each second and each transition at which the grandmaster is
/// healthy.
void check_grandmaster_error(const Scenario& scenario, NodeIndex node, double max_error_ns,
                             LimitLog& log) {
  const OscillatorClass& model = scenario.oscillator_classes[scenario.nodes[node].oscillator_class];
  Oscillator oscillator(describe_oscillator(scenario, node));
  const NodeTimeline timeline = build_node_timeline(scenario, node);
  double worst_error_ns = 0;
  const auto check_time = [&](ScenarioTime time) {
    if (time > scenario.duration || !timeline.is_healthy(time)) return;
    worst_error_ns = std::max(worst_error_ns, std::abs(oscillator.compute_phase_ns(time)));
  };
  for (ScenarioTime time = 0s; time <= scenario.duration; time += 1s) check_time(time);
  for (const Transition& transition : list_transitions(scenario, node)) check_time(transition.time);
  log.check_maximum({"oscillator", model.name, kClassCause}, "declared.max_error_ns", max_error_ns,
                    worst_error_ns);
}

/// Overlapping losses add up, and so does the return from one during another.
double compute_unreferenced_offset_ppb(const Scenario& scenario, NodeIndex node,
                                       ScenarioTime time) {
  double offset_ppb = 0;
  bool is_drifting = false;
  for (const ScenarioEvent& event : scenario.list_events(scenario.nodes[node])) {
    if (event.action != EventAction::kReferenceLoss) continue;
    if (event.span.contains(time)) {
      offset_ppb += event.step_ppb;
      is_drifting = true;
    } else if (TimeSpan{event.span.end, compute_reference_return(event)}.contains(time)) {
      offset_ppb -= std::copysign(kReferenceRecoveryPpb, event.step_ppb);
    }
  }
  return is_drifting ? offset_ppb : 0;
}

void check_reference_loss(const Scenario& scenario, const ScenarioEvent& event, NodeIndex node,
                          double max_offset_ppb, LimitLog& log) {
  if (event.action != EventAction::kReferenceLoss || scenario.nodes[node].gnss_error_ns) return;
  const std::string cause = fmt::format("reference_loss at {:g} s", to_seconds(event.span.start));
  const OscillatorClass& model = scenario.oscillator_classes[scenario.nodes[node].oscillator_class];
  for (const ScenarioTime edge :
       {event.span.start, event.span.end, compute_reference_return(event)}) {
    log.check_maximum({"oscillator", model.name, cause, compute_reference_return(event)},
                      "declared.max_offset_ppb", max_offset_ppb,
                      std::abs(compute_unreferenced_offset_ppb(scenario, node, edge)));
  }
}

/// The oscillator's own limits must hold on the reference, and after each takeover.
void check_frequency_reference(const Scenario& scenario, NodeIndex node,
                               const OscillatorLimits& declared, LimitLog& log) {
  const ScenarioNode& entry = scenario.nodes[node];
  const ScenarioNode reference{.oscillator_class = entry.frequency_reference.value()};
  OscillatorDescription description = describe_oscillator(scenario, node);
  const OscillatorLimits& reference_limits =
      scenario.oscillator_classes[reference.oscillator_class].declared;
  check_frequency(scenario, reference, reference_limits, description.reference_parameters, {},
                  kClassCause, log);
  const LimitLog::Scope scope{"oscillator",
                              scenario.oscillator_classes[entry.oscillator_class].name,
                              "frequency_reference"};
  log.check_maximum(scope, "declared.max_drift_ppb_per_s", declared.max_drift_ppb_per_s,
                    reference_limits.max_drift_ppb_per_s);
  log.check_maximum(scope, "declared.max_wander_ppb", declared.max_wander_ppb,
                    reference_limits.max_wander_ppb);
  description.event_terms.clear();
  Oscillator oscillator(std::move(description));
  double max_frequency_ppb = 0;
  for (ScenarioTime time = 0s; time <= scenario.duration; time += 1s)
    max_frequency_ppb =
        std::max(max_frequency_ppb, std::abs(oscillator.compute_frequency_ppb(time)));
  log.check_maximum(scope, "declared.max_offset_ppb", declared.max_offset_ppb, max_frequency_ppb);
}

void check_oscillator(const Scenario& scenario, NodeIndex node, const OscillatorLimits& declared,
                      std::optional<double> max_error_ns, LimitLog& log) {
  const ScenarioNode& entry = scenario.nodes[node];
  const OscillatorParameters drawn = describe_oscillator(scenario, node).parameters;
  check_frequency(scenario, entry, declared, drawn, {}, kClassCause, log);
  check_frequency(scenario, entry, declared, drawn, find_temperature_extremes(scenario, entry),
                  to_string(EventAction::kTemperatureRamp), log);
  if (entry.frequency_reference) check_frequency_reference(scenario, node, declared, log);
  if (entry.role == Role::kGrandmaster && max_error_ns)
    check_grandmaster_error(scenario, node, *max_error_ns, log);
}

std::vector<BrokenLimit> check_config(const Scenario& scenario, NodeIndex node,
                                      const NodeConfig& config) {
  const ScenarioNode& entry = scenario.nodes[node];
  LimitLog log;
  check_oscillator(scenario, node, config.oscillator, config.max_reference_error_ns, log);
  const LimitLog::Scope scope{"node", entry.name, kClassCause};
  log.check_maximum(scope, "max_timestamp_error_ns", config.max_timestamp_error_ns,
                    compute_max_timestamp_error_ns(scenario));
  log.check_maximum(scope, "gnss_error_ns", config.max_reference_error_ns,
                    entry.gnss_error_ns.value_or(0));
  if (entry.role == Role::kGrandmaster) {
    for (const ScenarioEvent& event : scenario.list_events(entry))
      check_reference_loss(scenario, event, node, config.oscillator.max_offset_ppb, log);
  }
  for (const ParentConfig& parent : config.parents) {
    check_parent_limits(scenario, node, parent, log);
    if (const std::optional<double> limit_ns = parent.third_party.max_error_ns)
      check_grandmaster_error(scenario, AddressPlan{}.to_node_index(parent.endpoint.address),
                              *limit_ns, log);
  }
  return log.list_limits();
}

struct FalseEdit {
  TimeSpan span;
  std::vector<BrokenLimit> limits;  ///< Those that hold without the edit.
};

std::vector<FalseEdit> list_false_edits(const Scenario& scenario, NodeIndex node) {
  std::vector<FalseEdit> edits;
  for (const auto& [span, config] : list_config_periods(scenario, node)) {
    std::vector<BrokenLimit> limits = check_config(scenario, node, config);
    if (limits.empty()) continue;
    for (const BrokenLimit& unedited :
         check_config(scenario, node, make_node_config(scenario, node, {}))) {
      std::erase_if(limits, [&](const BrokenLimit& limit) { return limit.key == unedited.key; });
    }
    if (!limits.empty()) edits.push_back({span, std::move(limits)});
  }
  return edits;
}

}  // namespace

std::vector<TimeSpan> list_false_edit_spans(const Scenario& scenario, NodeIndex node) {
  std::vector<TimeSpan> spans;
  for (const FalseEdit& edit : list_false_edits(scenario, node)) spans.push_back(edit.span);
  return spans;
}

bool are_ramps_within_limits(const Scenario& scenario, NodeIndex node) {
  const ScenarioNode& entry = scenario.nodes[node];
  const OscillatorLimits& declared = scenario.oscillator_classes[entry.oscillator_class].declared;
  OscillatorLimits required = compute_required_limits(
      describe_oscillator(scenario, node).parameters, declared.max_wander_ppb,
      to_seconds(scenario.duration), find_temperature_extremes(scenario, entry));
  for (const ScenarioEvent& event : scenario.list_events(entry)) {
    if (event.edit.oscillator_scale != ConfigEdit{}.oscillator_scale) return false;
    if (event.action != EventAction::kFrequencyRamp) continue;
    // A ramp of a reference breaks the limit of its time error.
    if (event.spoofs_gnss || entry.role == Role::kGrandmaster || entry.frequency_reference)
      return false;
    const Duration duration =
        std::min(event.span.end, scenario.duration) - std::min(event.span.start, scenario.duration);
    required.max_drift_ppb_per_s += std::abs(event.ppb_per_s);
    required.max_offset_ppb += std::abs(event.ppb_per_s) * to_seconds(duration);
  }
  return required.max_offset_ppb <= declared.max_offset_ppb &&
         required.max_drift_ppb_per_s <= declared.max_drift_ppb_per_s;
}

std::vector<BrokenLimit> find_broken_limits(const Scenario& scenario) {
  LimitLog log;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    const OscillatorClass& model =
        scenario.oscillator_classes[scenario.nodes[node].oscillator_class];
    check_oscillator(scenario, node, model.declared, model.declared_max_error_ns, log);
  }
  for (const ScenarioEvent& event : scenario.events) {
    for (const NodeIndex node : event.nodes) {
      const OscillatorClass& model =
          scenario.oscillator_classes[scenario.nodes[node].oscillator_class];
      check_reference_loss(scenario, event, node, model.get_max_unreferenced_offset_ppb(), log);
    }
  }
  check_link_limits(scenario, log);
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    for (auto& [span, limits] : list_false_edits(scenario, node)) {
      for (BrokenLimit& limit : limits) {
        limit.cause = fmt::format("reconfigure at {:g} s", to_seconds(span.start));
        limit.end_time = span.end;
        log.add_limit(limit);
      }
    }
  }
  return log.list_limits();
}

}  // namespace synctree::lab
