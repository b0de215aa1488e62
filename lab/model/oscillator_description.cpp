// Draws a node's oscillator parameters and compiles its events into phase terms.
#include <numbers>

#include "lab/model/frequency_reference.hpp"
#include "lab/model/oscillator.hpp"
#include "lab/model/random_stream.hpp"
#include "lab/model/timeline.hpp"

namespace synctree::lab {
namespace {

constexpr double kRadiansPerCycle = 2 * std::numbers::pi;
/// Host uptime at scenario time 0.
constexpr Interval kMonotonicOffsetNs{1e12, 1e14};
/// The tolerance of an ordinary CPU crystal.
constexpr double kMaxMonotonicSkewPpb = 20'000;
// Its response to temperature, and its short-term noise.
constexpr double kMaxMonotonicDriftPpbPerS = 5;
constexpr Interval kMonotonicDriftPeriodS{60, 600};
constexpr double kMaxMonotonicWanderPpb = 20;
constexpr Interval kMonotonicWanderPeriodS{1, 10};

SquareWave draw_square_wave(double amplitude, Interval period_s, RandomStream& random) {
  const double drawn_period_s = random.draw_uniform(period_s);
  return amplitude == 0 ? SquareWave{} : SquareWave{amplitude, drawn_period_s};
}

void draw_square_waves(const OscillatorClass& model, OscillatorParameters& parameters) {
  RandomStream random(derive_seed(parameters.noise_seed, "square waves"));
  parameters.drift_ppb_per_s =
      draw_square_wave(model.square_drift_ppb_per_s, model.square_drift_period_s, random);
  parameters.wander_ppb =
      draw_square_wave(model.square_wander_ppb, model.square_wander_period_s, random);
  parameters.monotonic_drift_ppb_per_s = draw_square_wave(
      random.draw_symmetric(kMaxMonotonicDriftPpbPerS), kMonotonicDriftPeriodS, random);
  parameters.monotonic_wander_ppb = draw_square_wave(random.draw_symmetric(kMaxMonotonicWanderPpb),
                                                     kMonotonicWanderPeriodS, random);
}

/// Takes every draw whatever the class, so that changing one key leaves the other draws unchanged.
OscillatorParameters draw_parameters(const Scenario& scenario, const ScenarioNode& node,
                                     RandomStream& random, double temperature_ppb_per_c) {
  const OscillatorClass& model = scenario.oscillator_classes[node.oscillator_class];
  OscillatorParameters parameters;
  parameters.noise_seed = random.draw_bits();
  parameters.offset_ppb = model.constant_offset_ppb + random.draw_symmetric(model.offset_ppb);
  parameters.ageing_ppb_per_s = random.draw_symmetric(model.ageing_ppb_per_day) / to_seconds(24h);
  parameters.white_fm_ppb = model.white_fm_ppb;
  parameters.random_walk_ppb = model.random_walk_ppb;
  const double wobble_period_s = random.draw_uniform(model.wobble_period_s);
  const double wobble_phase = random.draw_uniform({0, kRadiansPerCycle});
  if (model.wobble_ppb != 0) {
    parameters.wobble = {model.wobble_ppb, kRadiansPerCycle / wobble_period_s,
                         model.wobble_in_phase ? 0 : wobble_phase};
  }
  parameters.ambient = {model.ambient_swing_c * temperature_ppb_per_c,
                        kRadiansPerCycle / kAmbientPeriodS,
                        random.draw_uniform({0, kRadiansPerCycle})};
  const double initial_offset_ns = random.draw_uniform(scenario.initial_offset_ns);
  parameters.initial_phase_ns =
      node.role == Role::kGrandmaster ? model.phase_offset_ns : initial_offset_ns;
  parameters.monotonic_offset_ns = random.draw_uniform(kMonotonicOffsetNs);
  parameters.monotonic_skew_ppb = random.draw_symmetric(kMaxMonotonicSkewPpb);
  parameters.timestamp_quantum_ns = scenario.timestamp_quantum_ns;
  parameters.timestamp_noise_ns = scenario.timestamp_noise_ns;
  parameters.timestamp_bias = model.timestamp_bias;
  parameters.temperature_ppb_per_c = temperature_ppb_per_c;
  draw_square_waves(model, parameters);
  return parameters;
}

void append_event_terms(const ScenarioEvent& event, Role role, double temperature_ppb_per_c,
                        std::vector<PhaseTerm>& terms) {
  const double duration_s = to_seconds(event.span.end - event.span.start);
  const bool is_undone = event.span.end != kNever;
  if (is_silent_fault(event.action)) {
    terms.push_back({event.span, event.step_ns, event.step_ppb, event.ppb_per_s});
  } else if (event.action == EventAction::kLinkFlap) {
    // The program that steers a grandmaster's PHC steps it back.
    terms.push_back(
        {role == Role::kGrandmaster ? event.span : TimeSpan{event.span.start}, event.step_ns});
    terms.push_back({.span = event.span, .is_link_down = true});
  } else if (event.action == EventAction::kTemperatureRamp) {
    const double drift_ppb_per_s = temperature_ppb_per_c * event.c_per_min / to_seconds(1min);
    const double final_ppb = drift_ppb_per_s * duration_s;
    terms.push_back({event.span, 0, 0, drift_ppb_per_s});
    if (is_undone) terms.push_back({{event.span.end}, final_ppb * duration_s / 2, final_ppb});
  } else if (event.action == EventAction::kReferenceLoss) {
    terms.push_back({event.span, 0, event.step_ppb});
    if (!is_undone) return;
    terms.push_back({{event.span.end, compute_reference_return(event)},
                     event.step_ppb * duration_s,
                     -std::copysign(kReferenceRecoveryPpb, event.step_ppb)});
  }
}

/// Makes the phase a new draw at each start that follows a power cycle.
void append_power_on_terms(const Scenario& scenario, NodeIndex node, RandomStream& random,
                           OscillatorDescription& description) {
  bool is_powered_off = false;
  for (const Transition& transition : list_transitions(scenario, node)) {
    is_powered_off |= transition.type == TransitionType::kPowerCycle;
    if (transition.type != TransitionType::kStart || !is_powered_off) continue;
    is_powered_off = false;
    const double previous_phase_ns = Oscillator(description).compute_phase_ns(transition.time);
    description.event_terms.push_back(
        {.span = {transition.time},
         .phase_ns = random.draw_uniform(scenario.initial_offset_ns) - previous_phase_ns,
         .is_power_on = true});
  }
}

}  // namespace

OscillatorDescription describe_oscillator(const Scenario& scenario, NodeIndex node) {
  const ScenarioNode& entry = scenario.nodes[node];
  RandomStream random(scenario.derive_node_seed(node, "oscillator"));
  const double temperature_ppb_per_c = random.draw_symmetric(
      scenario.oscillator_classes[entry.oscillator_class].temperature_ppb_per_c);
  OscillatorDescription description{
      draw_parameters(scenario, entry, random, temperature_ppb_per_c)};
  for (const ScenarioEvent& event : scenario.list_events(entry)) {
    // A local reference does not steer the oscillator.
    if (event.spoofs_gnss || (entry.gnss_error_ns && event.action == EventAction::kReferenceLoss))
      continue;
    const bool is_thermal =
        entry.frequency_reference && event.action == EventAction::kTemperatureRamp;
    append_event_terms(event, entry.role, temperature_ppb_per_c,
                       is_thermal ? description.thermal_terms : description.event_terms);
  }
  if (entry.frequency_reference) {
    RandomStream reference_random(scenario.derive_node_seed(node, "frequency reference"));
    const ScenarioNode reference{.oscillator_class = *entry.frequency_reference};
    description.reference_parameters = draw_parameters(scenario, reference, reference_random, 0);
    description.reference_parameters.initial_phase_ns = 0;
    plan_frequency_reference(scenario, entry, description);
  }
  if (entry.role != Role::kGrandmaster) append_power_on_terms(scenario, node, random, description);
  return description;
}

}  // namespace synctree::lab
