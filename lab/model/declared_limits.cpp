#include "lab/model/declared_limits.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numbers>

#include "lab/model/oscillator.hpp"
#include "lab/model/path.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

constexpr const char* kClassCause = "class parameters";

/// Keeps the first cause and the most extreme value for each key.
class LimitLog {
 public:
  struct Scope {
    std::string_view table;
    std::string_view class_name;
    std::string_view cause;
  };

  void check_maximum(const Scope& scope, std::string_view name, double declared, double value) {
    if (value - declared > kRoundingTolerance) record_excess(scope, name, declared, value);
  }
  void check_minimum(const Scope& scope, std::string_view name, double declared, double value) {
    if (declared - value > kRoundingTolerance) record_excess(scope, name, declared, value);
  }
  [[nodiscard]] std::vector<BrokenLimit> list_limits() const {
    std::vector<BrokenLimit> limits;
    limits.reserve(limits_.size());
    for (const auto& entry : limits_) limits.push_back(entry.second);
    return limits;
  }

 private:
  static constexpr double kRoundingTolerance = 1e-7;

  void record_excess(const Scope& scope, std::string_view name, double declared, double value) {
    const std::string key = fmt::format("{}.{}.declared.{}", scope.table, scope.class_name, name);
    const BrokenLimit first_excess{key, declared, value, std::string(scope.cause)};
    double& worst_value = limits_.try_emplace(key, first_excess).first->second.worst_value;
    if (std::abs(value - declared) > std::abs(worst_value - declared)) worst_value = value;
  }

  std::map<std::string, BrokenLimit> limits_;
};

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

/// Returns the tightest limits that every draw of `model` meets. A bounded term may count toward
/// either part, so those that change fastest fill what white FM leaves of the declared wander.
OscillatorLimits compute_required_limits(const OscillatorClass& model, double duration_s,
                                         TemperatureExtremes temperature) {
  const double ageing_ppb_per_s = model.ageing_ppb_per_day / to_seconds(24h);
  OscillatorLimits required{
      model.offset_ppb + ageing_ppb_per_s * duration_s +
          model.temperature_ppb_per_c * temperature.change_c,
      ageing_ppb_per_s + model.temperature_ppb_per_c * temperature.rate_c_per_s,
      kWhiteFmClipSigmas * model.white_fm_ppb};
  std::array<BoundedTerm, 3> terms{{{model.ambient_swing_c * model.temperature_ppb_per_c,
                                     2 * std::numbers::pi / kAmbientPeriodS}}};
  if (model.wobble_ppb > 0) {
    terms[1] = {model.wobble_ppb, 2 * std::numbers::pi / model.wobble_period_s.low};
  }
  if (model.random_walk_ppb > 0) {
    const double walk_ppb = std::min(kRandomWalkLimitPpb, model.random_walk_ppb * duration_s);
    terms[2] = {walk_ppb, model.random_walk_ppb / walk_ppb};
  }
  std::ranges::sort(terms, std::greater{}, &BoundedTerm::drift_per_s);
  double spare_wander_ppb = std::max(0.0, model.declared.max_wander_ppb - required.max_wander_ppb);
  for (const BoundedTerm& term : terms) {
    const double fast_ppb = std::min(term.amplitude_ppb, spare_wander_ppb);
    spare_wander_ppb -= fast_ppb;
    required.max_offset_ppb += term.amplitude_ppb - fast_ppb;
    required.max_drift_ppb_per_s += (term.amplitude_ppb - fast_ppb) * term.drift_per_s;
  }
  return required;
}

void check_frequency(const Scenario& scenario, const ScenarioNode& node,
                     TemperatureExtremes temperature, std::string_view cause, LimitLog& log) {
  const OscillatorClass& model = scenario.oscillator_classes[node.oscillator_class];
  const OscillatorLimits& declared = model.declared;
  const OscillatorLimits required =
      compute_required_limits(model, to_seconds(scenario.duration), temperature);
  const LimitLog::Scope scope{"oscillator", model.name, cause};
  log.check_maximum(scope, "max_offset_ppb", declared.max_offset_ppb, required.max_offset_ppb);
  log.check_maximum(scope, "max_drift_ppb_per_s", declared.max_drift_ppb_per_s,
                    required.max_drift_ppb_per_s);
  log.check_maximum(scope, "max_wander_ppb", declared.max_wander_ppb, required.max_wander_ppb);
}

/// Evaluates the drawn oscillator once for each second in which the grandmaster is healthy.
void check_grandmaster_error(const Scenario& scenario, NodeIndex node, LimitLog& log) {
  const OscillatorClass& model = scenario.oscillator_classes[scenario.nodes[node].oscillator_class];
  if (!model.declared_max_error_ns) return;
  Oscillator oscillator(describe_oscillator(scenario, node));
  const NodeTimeline timeline = build_node_timeline(scenario, node);
  double worst_error_ns = 0;
  for (ScenarioTime time = 0s; time <= scenario.duration; time += 1s) {
    if (!timeline.is_healthy(time)) continue;
    worst_error_ns = std::max(worst_error_ns, std::abs(oscillator.compute_phase_ns(time)));
  }
  log.check_maximum({"oscillator", model.name, kClassCause}, "max_error_ns",
                    *model.declared_max_error_ns, worst_error_ns);
}

void check_reference_loss(const Scenario& scenario, const ScenarioEvent& event, LimitLog& log) {
  const std::string cause = fmt::format("reference_loss at {:g} s", to_seconds(event.span.start));
  for (const NodeIndex node : event.nodes) {
    const OscillatorClass& model =
        scenario.oscillator_classes[scenario.nodes[node].oscillator_class];
    log.check_maximum({"oscillator", model.name, cause}, "max_offset_ppb",
                      model.declared.max_offset_ppb, std::abs(event.step_ppb));
  }
}

void check_floors(const LinkClass& model, double down_shift_ns, double up_shift_ns,
                  std::string_view cause, LimitLog& log) {
  const LimitLog::Scope scope{"link", model.name, cause};
  if (model.declared_max_asymmetry_ns) {
    log.check_maximum(scope, "max_asymmetry_ns", *model.declared_max_asymmetry_ns,
                      model.asymmetry_ns.shift((down_shift_ns - up_shift_ns) / 2).get_magnitude());
  }
  if (model.declared_min_round_trip_ns) {
    const double min_jitter_ns = model.jitter_down.range_ns.low + model.jitter_up.range_ns.low;
    log.check_minimum(scope, "min_round_trip_ns", *model.declared_min_round_trip_ns,
                      2 * model.floor_ns.low + min_jitter_ns + down_shift_ns + up_shift_ns);
  }
}

/// The floors are piecewise linear, so their extremes lie on either side of a ramp's ends.
void check_route_changes(const Scenario& scenario, LinkIndex link, LimitLog& log) {
  const ScenarioLink& entry = scenario.links[link];
  const PathDescription down = describe_path(scenario, link, entry.server);
  const PathDescription up = describe_path(scenario, link, entry.client);
  for (const DelayShift& shift : down.shifts) {
    const std::string cause = fmt::format("shift_delay at {:g} s", to_seconds(shift.span.start));
    for (const ScenarioTime edge : {shift.span.start, shift.span.end}) {
      for (const Duration offset : {-1ns, 0ns, shift.ramp}) {
        const ScenarioTime time = std::min(edge + offset, scenario.duration);
        check_floors(scenario.link_classes[entry.link_class],
                     down.compute_floor_ns(time) - down.floor_ns,
                     up.compute_floor_ns(time) - up.floor_ns, cause, log);
      }
    }
  }
}

}  // namespace

std::vector<BrokenLimit> find_broken_limits(const Scenario& scenario) {
  LimitLog log;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    const ScenarioNode& entry = scenario.nodes[node];
    check_frequency(scenario, entry, {}, kClassCause, log);
    check_frequency(scenario, entry, find_temperature_extremes(scenario, entry),
                    to_string(EventAction::kTemperatureRamp), log);
    if (entry.role == Role::kGrandmaster) check_grandmaster_error(scenario, node, log);
  }
  for (const ScenarioEvent& event : scenario.events) {
    if (event.action == EventAction::kReferenceLoss) check_reference_loss(scenario, event, log);
  }
  const bool has_route_changes =
      std::ranges::count(scenario.events, EventAction::kShiftDelay, &ScenarioEvent::action) > 0;
  for (LinkIndex link = 0; link < scenario.links.size(); ++link) {
    check_floors(scenario.link_classes[scenario.links[link].link_class], 0, 0, kClassCause, log);
    if (has_route_changes) check_route_changes(scenario, link, log);
  }
  return log.list_limits();
}

}  // namespace synctree::lab
