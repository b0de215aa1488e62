// Reads the `oscillator`, `link` and `burst` tables.
#include "lab/model/oscillator.hpp"
#include "lab/scenario_file/sections.hpp"

namespace synctree::lab {
namespace {

constexpr NumberRange kFrequencyRange{0, kMaxFrequencyPpb};
// These three limit the draws that one packet, or one second of a burst process, can cost.
constexpr double kMaxSwitchCount = 1000;
constexpr double kMaxFifoLoad = 0.999;
constexpr double kMinBurstPeriodS = 1e-4;

void read_declared_oscillator(const TomlTable& table, OscillatorClass& model) {
  OscillatorLimits& limits = model.declared;
  limits.max_offset_ppb =
      table.get_number("max_offset_ppb", limits.max_offset_ppb, kFrequencyRange);
  limits.max_drift_ppb_per_s =
      table.get_number("max_drift_ppb_per_s", limits.max_drift_ppb_per_s, kFrequencyRange);
  limits.max_wander_ppb =
      table.get_number("max_wander_ppb", limits.max_wander_ppb, kFrequencyRange);
  model.declared_max_error_ns = table.find_number("max_error_ns", {0, 1e9});
}

OscillatorClass read_oscillator_class(const std::string& name, const TomlTable& table) {
  OscillatorClass model{name};
  model.offset_ppb = table.get_number("offset_ppb", 0, kFrequencyRange);
  model.ageing_ppb_per_day = table.get_number("ageing_ppb_per_day", 0, kFrequencyRange);
  model.temperature_ppb_per_c = table.get_number("temperature_ppb_per_c", 0, {0, 1e5});
  model.white_fm_ppb = table.get_number("white_fm_ppb", 0, kFrequencyRange);
  model.random_walk_ppb = table.get_number("random_walk_ppb", 0, {0, kRandomWalkLimitPpb});
  model.wobble_ppb = table.get_number("wobble_ppb", 0, kFrequencyRange);
  model.wobble_period_s = get_interval(table, "wobble_period_s", {}, kTimeRange);
  if (model.wobble_ppb > 0 && model.wobble_period_s.low < 1e-3) {
    table.throw_error("wobble_period_s", "must be >= 0.001 if wobble_ppb is set");
  }
  model.wobble_in_phase = table.get_boolean("wobble_in_phase", false);
  model.ambient_swing_c = table.get_number("ambient_swing_c", 0, {0, 100});
  model.phase_offset_ns = table.get_number("phase_offset_ns", 0, kPhaseRange);
  read_declared_oscillator(table.get_table("declared"), model);
  return model;
}

Jitter read_jitter(const std::optional<TomlValue>& value) {
  if (!value) return {};
  const TomlTable table = value->to_table();
  Jitter jitter;
  jitter.model = table.get_value("model").to_choice<JitterModel>({
      {"exponential", JitterModel::kExponential},
      {"gamma", JitterModel::kGamma},
      {"uniform", JitterModel::kUniform},
      {"priority", JitterModel::kPriority},
      {"fifo", JitterModel::kFifo},
  });
  if (jitter.model == JitterModel::kExponential) {
    jitter.scale_ns = table.get_value("mean_ns").to_number(kDelayRange);
  } else if (jitter.model == JitterModel::kGamma) {
    jitter.shape = table.get_value("shape").to_number({1e-3, 1e4});
    jitter.scale_ns = table.get_value("scale_ns").to_number(kDelayRange);
  } else if (jitter.model == JitterModel::kUniform) {
    jitter.range_ns = read_interval(table.get_value("range_ns"), kDelayRange);
  } else {
    jitter.switch_count =
        table.get_value("switches").to_integer<std::uint32_t>({0, kMaxSwitchCount});
    jitter.scale_ns = table.get_value("frame_ns").to_number(kDelayRange);
    jitter.load = table.get_value("load").to_number(
        {0, jitter.model == JitterModel::kFifo ? kMaxFifoLoad : 1});
  }
  return jitter;
}

PacketFaults read_packet_faults(const TomlTable& table) {
  PacketFaults faults;
  faults.loss = table.get_number("loss", 0, kProbabilityRange);
  faults.duplicate = table.get_number("duplicate", 0, kProbabilityRange);
  faults.signaling_loss = table.get_number("signaling_loss", 0, kProbabilityRange);
  if (const auto value = table.find_value("control_delay")) {
    const TomlTable delay = value->to_table();
    faults.control_delay_probability = delay.get_value("probability").to_number(kProbabilityRange);
    faults.control_delay_s = read_interval(delay.get_value("range_s"), kTimeRange);
  }
  return faults;
}

LinkClass read_link_class(const std::string& name, const TomlTable& table) {
  LinkClass model{name};
  model.floor_ns = get_interval(table, "floor_ns", {}, kDelayRange);
  model.asymmetry_ns = get_interval(table, "asymmetry_ns", {}, {-kMaxDelayNs, kMaxDelayNs});
  if (model.asymmetry_ns.get_magnitude() > model.floor_ns.low) {
    table.throw_error("asymmetry_ns",
                      fmt::format("reaches {} and floor_ns starts at {}, so a delay is negative",
                                  model.asymmetry_ns.get_magnitude(), model.floor_ns.low));
  }
  model.jitter_down = read_jitter(table.find_value("jitter_down"));
  model.jitter_up = read_jitter(table.find_value("jitter_up"));
  model.faults = read_packet_faults(table);
  const TomlTable declared = table.get_table("declared");
  model.declared_max_asymmetry_ns = declared.find_number("max_asymmetry_ns", {0, 1e9});
  model.declared_min_round_trip_ns = declared.find_number("min_round_trip_ns", {0, 1e9});
  return model;
}

PeriodDistribution read_period(const TomlTable& table) {
  constexpr NumberRange kPeriodRange{kMinBurstPeriodS, PeriodDistribution{}.max_s};
  PeriodDistribution period;
  period.model = table.get_value("model").to_choice<PeriodModel>(
      {{"exponential", PeriodModel::kExponential}, {"pareto", PeriodModel::kPareto}});
  if (period.model == PeriodModel::kExponential) {
    period.min_s = table.get_number("min", 0, {0, kPeriodRange.max});
    period.mean_s =
        table.get_value("mean").to_number({std::max(0.0, kMinBurstPeriodS - period.min_s)});
  } else {
    period.min_s = table.get_value("min").to_number(kPeriodRange);
    period.shape = table.get_value("shape").to_number({1e-3});
  }
  const double max_s =
      table.get_number("max", period.max_s, {std::max(period.min_s, kMinBurstPeriodS)});
  period.max_s = std::min(period.max_s, max_s);  // The default is longer than any scenario.
  return period;
}

BurstClass read_burst_class(const std::string& name, const TomlTable& table) {
  BurstParameters parameters{read_interval(table.get_value("delay_ns"), kDelayRange)};
  if (table.find_value("on_s") || table.find_value("off_s")) {
    parameters.always_on = false;
    parameters.on_period = read_period(table.get_value("on_s").to_table());
    parameters.off_period = read_period(table.get_value("off_s").to_table());
  }
  return {name, parameters};
}

}  // namespace

void read_classes(const TomlTable& root, Scenario& scenario) {
  for (const auto& [name, value] : root.get_table("oscillator").list_entries()) {
    scenario.oscillator_classes.push_back(read_oscillator_class(name, value.to_table()));
  }
  for (const auto& [name, value] : root.get_table("link").list_entries()) {
    scenario.link_classes.push_back(read_link_class(name, value.to_table()));
  }
  for (const auto& [name, value] : root.get_table("burst").list_entries()) {
    scenario.burst_classes.push_back(read_burst_class(name, value.to_table()));
  }
}

}  // namespace synctree::lab
