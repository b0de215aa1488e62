// Reads the `oscillator` and `burst` tables, and lists the `link` tables.
#include "lab/model/oscillator.hpp"
#include "lab/scenario_file/sections.hpp"

namespace synctree::lab {
namespace {

constexpr NumberRange kFrequencyRange{0, kMaxFrequencyPpb};
/// Limits the draws that one second of a burst process can cost.
constexpr double kMinBurstPeriodS = 1e-4;
constexpr NumberRange kPeriodRange{kMinBurstPeriodS, PeriodDistribution{}.max_s};

/// Reads the period of a frequency term, which is required if the term has an amplitude.
Interval read_term_period(const TomlTable& table, std::string_view key,
                          std::string_view amplitude_key) {
  const Interval period_s = get_interval(table, key, {}, kTimeRange);
  if (table.get_number(amplitude_key, 0) != 0 && period_s.low < 1e-3) {
    table.throw_error(key, fmt::format("must be >= 0.001 if {} is set", amplitude_key));
  }
  return period_s;
}

/// Reads the terms that are not drawn, with which a class can stay at its limits.
void read_exact_terms(const TomlTable& table, OscillatorClass& model) {
  constexpr NumberRange kBiasRange{-1e6, 1e6};
  model.constant_offset_ppb = table.get_number("constant_offset_ppb", 0, kSignedFrequencyRange);
  model.square_drift_ppb_per_s =
      table.get_number("square_drift_ppb_per_s", 0, kSignedFrequencyRange);
  model.square_drift_period_s =
      read_term_period(table, "square_drift_period_s", "square_drift_ppb_per_s");
  const double peak_ppb =
      std::abs(model.square_drift_ppb_per_s) * model.square_drift_period_s.high / 2;
  if (peak_ppb > kMaxFrequencyPpb) {
    table.throw_error(
        "square_drift_ppb_per_s",
        fmt::format("reaches {} ppb in half of square_drift_period_s; the limit is {}", peak_ppb,
                    kMaxFrequencyPpb));
  }
  model.square_wander_ppb = table.get_number("square_wander_ppb", 0, kSignedFrequencyRange);
  model.square_wander_period_s =
      read_term_period(table, "square_wander_period_s", "square_wander_ppb");
  const TomlTable bias = table.get_table("timestamp_bias_ns");
  model.timestamp_bias = {bias.get_number("transmit", 0, kBiasRange),
                          bias.get_number("receive", 0, kBiasRange)};
}

void read_declared_oscillator(const TomlTable& table, OscillatorClass& model) {
  OscillatorLimits& limits = model.declared;
  limits.max_offset_ppb =
      table.get_number("max_offset_ppb", limits.max_offset_ppb, kFrequencyRange);
  limits.max_drift_ppb_per_s =
      table.get_number("max_drift_ppb_per_s", limits.max_drift_ppb_per_s, kFrequencyRange);
  limits.max_wander_ppb =
      table.get_number("max_wander_ppb", limits.max_wander_ppb, kFrequencyRange);
  model.declared_max_error_ns = table.find_number("max_error_ns", {0, 1e9});
  model.declared_max_steering_ppb = table.find_number("max_steering_ppb", kFrequencyRange);
  model.declared_max_detection_s = table.find_number("max_detection_s", {0, 600});
  model.declared_healthy_holdover_ns = table.get_number("healthy_holdover_ns", 0, {0, 1e9});
}

OscillatorClass read_oscillator_class(const std::string& name, const TomlTable& table) {
  OscillatorClass model{name};
  model.offset_ppb = table.get_number("offset_ppb", 0, kFrequencyRange);
  model.ageing_ppb_per_day = table.get_number("ageing_ppb_per_day", 0, kFrequencyRange);
  model.temperature_ppb_per_c = table.get_number("temperature_ppb_per_c", 0, {0, 1e5});
  model.white_fm_ppb = table.get_number("white_fm_ppb", 0, kFrequencyRange);
  model.random_walk_ppb = table.get_number("random_walk_ppb", 0, {0, kRandomWalkLimitPpb});
  model.wobble_ppb = table.get_number("wobble_ppb", 0, kFrequencyRange);
  model.wobble_period_s = read_term_period(table, "wobble_period_s", "wobble_ppb");
  model.wobble_in_phase = table.get_boolean("wobble_in_phase", false);
  model.ambient_swing_c = table.get_number("ambient_swing_c", 0, {0, 100});
  model.phase_offset_ns = table.get_number("phase_offset_ns", 0, kPhaseRange);
  read_exact_terms(table, model);
  read_declared_oscillator(table.get_table("declared"), model);
  return model;
}

PeriodDistribution read_period(const TomlTable& table) {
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

void read_burst_shape(const TomlTable& table, BurstParameters& parameters) {
  const auto shape = table.find_value("shape");
  if (!shape) return;
  parameters.shape = shape->to_choice<BurstShape>({
      {"random", BurstShape::kRandom},
      {"pinned", BurstShape::kPinned},
      {"growing", BurstShape::kGrowing},
      {"sawtooth", BurstShape::kSawtooth},
      {"steps", BurstShape::kSteps},
  });
  if (parameters.shape == BurstShape::kGrowing) {
    parameters.growth_ns_per_s = table.get_value("growth_ns_per_s").to_number(kDelayRange);
  }
  if (parameters.shape == BurstShape::kSawtooth || parameters.shape == BurstShape::kSteps) {
    parameters.shape_period = from_seconds(table.get_value("period_s").to_number(kPeriodRange));
  }
  if (parameters.shape == BurstShape::kSteps) {
    parameters.level_count = table.get_value("level_count").to_integer<std::uint32_t>({2});
  }
}

BurstClass read_burst_class(const std::string& name, const TomlTable& table) {
  BurstParameters parameters{read_interval(table.get_value("delay_ns"), kDelayRange)};
  if (table.find_value("on_s") || table.find_value("off_s")) {
    parameters.always_on = false;
    parameters.on_period = read_period(table.get_value("on_s").to_table());
    parameters.off_period = read_period(table.get_value("off_s").to_table());
  }
  read_burst_shape(table, parameters);
  parameters.alternation = from_seconds(table.get_number("alternate_s", 0, kPeriodRange));
  return {name, parameters};
}

}  // namespace

void read_classes(const TomlTable& root, Scenario& scenario) {
  for (const auto& [name, value] : root.get_table("oscillator").list_entries()) {
    scenario.oscillator_classes.push_back(read_oscillator_class(name, value.to_table()));
  }
  for (const auto& [name, value] : root.get_table("link").list_entries()) {
    scenario.link_classes.push_back(read_link_class(name, value.to_table(), scenario));
  }
  for (const auto& [name, value] : root.get_table("burst").list_entries()) {
    scenario.burst_classes.push_back(read_burst_class(name, value.to_table()));
  }
}

}  // namespace synctree::lab
