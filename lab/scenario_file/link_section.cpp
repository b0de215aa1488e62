// Reads one `link` table.
#include <filesystem>

#include "lab/scenario_file/delay_trace.hpp"
#include "lab/scenario_file/sections.hpp"

namespace synctree::lab {
namespace {

// These two limit the draws that one packet can cost.
constexpr double kMaxSwitchCount = 1000;
constexpr double kMaxFifoLoad = 0.999;
constexpr std::size_t kMaxTraceLineCount = 100'000'000;

void read_trace(const TomlTable& table, Jitter& jitter, std::vector<double>& trace_delays_ns) {
  jitter.period_ns = 1e9 / table.get_value("rate_hz").to_number({1e-3, 1e6});
  const TomlValue file = table.get_value("file");
  std::vector<double> delays_ns;
  try {
    delays_ns = load_delay_trace(std::filesystem::path(file.get_source_name()).parent_path() /
                                 file.to_string());
  } catch (const InputError& error) {
    file.throw_error(fmt::format("cannot be loaded: {}", error.what()));
  }
  if (trace_delays_ns.size() + delays_ns.size() > kMaxTraceLineCount) {
    file.throw_error(
        fmt::format("exceeds the limit of {} lines over all traces", kMaxTraceLineCount));
  }
  jitter.trace_offset = static_cast<std::uint32_t>(trace_delays_ns.size());
  jitter.trace_size = static_cast<std::uint32_t>(delays_ns.size());
  trace_delays_ns.insert(trace_delays_ns.end(), delays_ns.begin(), delays_ns.end());
}

void read_frames(const TomlValue& value, Jitter& jitter) {
  if (!value.is_array()) {
    jitter.scale_ns = value.to_number(kDelayRange);
    return;
  }
  double share_sum = 0;
  for (const TomlValue& entry : value.to_array()) {
    if (jitter.frame_class_count == jitter.frame_classes.size()) {
      entry.throw_error(fmt::format("exceeds the limit of {} sizes", jitter.frame_class_count));
    }
    const TomlTable table = entry.to_table();
    share_sum += table.get_value("share").to_number(kProbabilityRange);
    jitter.frame_classes[jitter.frame_class_count++] = {
        static_cast<float>(table.get_value("ns").to_number(kDelayRange)),
        static_cast<float>(share_sum)};
  }
  if (static_cast<float>(share_sum) != 1) {
    value.throw_error(fmt::format("must have shares that sum to 1, got {}", share_sum));
  }
}

Jitter read_jitter(const std::optional<TomlValue>& value, std::vector<double>& trace_delays_ns) {
  if (!value) return {};
  const TomlTable table = value->to_table();
  Jitter jitter;
  jitter.model = table.get_value("model").to_choice<JitterModel>({
      {"exponential", JitterModel::kExponential},
      {"gamma", JitterModel::kGamma},
      {"uniform", JitterModel::kUniform},
      {"priority", JitterModel::kPriority},
      {"fifo", JitterModel::kFifo},
      {"slotted", JitterModel::kSlotted},
      {"trace", JitterModel::kTrace},
  });
  if (jitter.model == JitterModel::kExponential) {
    jitter.scale_ns = table.get_value("mean_ns").to_number(kDelayRange);
  } else if (jitter.model == JitterModel::kGamma) {
    jitter.shape = table.get_value("shape").to_number({1e-3, 1e4});
    jitter.scale_ns = table.get_value("scale_ns").to_number(kDelayRange);
  } else if (jitter.model == JitterModel::kUniform) {
    jitter.range_ns = read_interval(table.get_value("range_ns"), kDelayRange);
  } else if (jitter.model == JitterModel::kSlotted) {
    jitter.period_ns = table.get_value("period_ns").to_number({1, kMaxDelayNs});
    jitter.open_ratio = table.get_value("open_ratio").to_number(kProbabilityRange);
  } else if (jitter.model == JitterModel::kTrace) {
    read_trace(table, jitter, trace_delays_ns);
  } else {
    jitter.switch_count =
        table.get_value("switches").to_integer<std::uint32_t>({0, kMaxSwitchCount});
    read_frames(table.get_value("frame_ns"), jitter);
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
  faults.duplicate_delay_s = get_interval(table, "duplicate_delay_s", {}, kTimeRange);
  if (const auto value = table.find_value("control_delay")) {
    const TomlTable delay = value->to_table();
    faults.control_delay_probability = delay.get_value("probability").to_number(kProbabilityRange);
    faults.control_delay_s = read_interval(delay.get_value("range_s"), kTimeRange);
  }
  return faults;
}

EcmpRoutes read_ecmp_routes(const TomlTable& table) {
  EcmpRoutes ecmp;
  for (const TomlValue& value : table.get_array("ecmp_ns")) {
    if (ecmp.count == ecmp.extra_delays_ns.size()) {
      value.throw_error(fmt::format("exceeds the limit of {} further routes", ecmp.count));
    }
    ecmp.extra_delays_ns[ecmp.count++] = static_cast<float>(value.to_number(kDelayRange));
  }
  return ecmp;
}

TransparentClock read_transparent_clock(const TomlTable& table) {
  return {table.get_boolean("two_step", false),
          get_interval(table, "frequency_error_ppm", {}, {-1e5, 1e5})};
}

PathLimits read_path_limits(const TomlTable& table, bool is_commissioned) {
  PathLimits limits;
  limits.max_asymmetry_ns = table.find_number("max_asymmetry_ns", {0, 1e9});
  limits.min_round_trip_ns = table.find_number("min_round_trip_ns", {0, 1e9});
  limits.floor_window_s = table.find_number("floor_window_s", kFloorWindowRange);
  limits.max_correction_error_ppm =
      table.get_number("max_correction_error_ppm", limits.max_correction_error_ppm, {0, 1e6});
  limits.max_asymmetry_change_ns = table.find_number("max_asymmetry_change_ns", {0, 1e9});
  limits.max_round_trip_change_ns = table.find_number("max_round_trip_change_ns", {0, 1e9});
  limits.cooling_allowance_ns = table.find_number("cooling_allowance_ns", {0, 1e9});
  if (limits.cooling_allowance_ns && !(limits.min_round_trip_ns && limits.floor_window_s))
    table.throw_error("cooling_allowance_ns", "needs min_round_trip_ns and floor_window_s");
  if (limits.min_round_trip_ns || limits.floor_window_s || is_commissioned) return limits;
  for (const char* key : {"max_asymmetry_ns", "max_asymmetry_change_ns"}) {
    if (table.find_value(key))
      table.throw_error(key, "needs floor_window_s or min_round_trip_ns, or commissioned = true");
  }
  return limits;
}

}  // namespace

LinkClass read_link_class(const std::string& name, const TomlTable& table, Scenario& scenario) {
  LinkClass model{name};
  model.floor_ns = get_interval(table, "floor_ns", {}, kDelayRange);
  model.asymmetry_ns = get_interval(table, "asymmetry_ns", {}, kSignedDelayRange);
  model.shared_asymmetry_ns = get_interval(table, "shared_asymmetry_ns", {}, kSignedDelayRange);
  const double max_asymmetry_ns = (model.asymmetry_ns + model.shared_asymmetry_ns).get_magnitude();
  if (max_asymmetry_ns > model.floor_ns.low) {
    table.throw_error(
        "asymmetry_ns",
        fmt::format("{}reaches {} and floor_ns starts at {}, so a delay is negative",
                    table.find_value("shared_asymmetry_ns") ? "plus shared_asymmetry_ns " : "",
                    max_asymmetry_ns, model.floor_ns.low));
  }
  model.jitter_down = read_jitter(table.find_value("jitter_down"), scenario.trace_delays_ns);
  model.jitter_up = read_jitter(table.find_value("jitter_up"), scenario.trace_delays_ns);
  model.faults = read_packet_faults(table);
  model.ns_per_byte = table.get_number("ns_per_byte", 0, {0, 1e6});
  model.ecmp = read_ecmp_routes(table);
  if (const auto clock = table.find_value("transparent_clock")) {
    model.transparent_clock = read_transparent_clock(clock->to_table());
  }
  if (const auto commissioning = table.find_value("commissioning")) {
    model.commissioning = commissioning->to_choice<Commissioning>({
        {"fixed_route", Commissioning::kFixedRoute},
        {"changing_route", Commissioning::kChangingRoute},
        {"capped_survey", Commissioning::kCappedSurvey},
        {"none", Commissioning::kNone},
    });
  }
  model.declared =
      read_path_limits(table.get_table("declared"),
                       scenario.commissioned && model.commissioning != Commissioning::kNone);
  model.declared_delay_asymmetry_ns =
      table.get_table("declared").get_number("delay_asymmetry_ns", 0, {-1e9, 1e9});
  return model;
}

}  // namespace synctree::lab
