#include "lab/cli/replay_command.hpp"

#include <fmt/format.h>

#include <memory>

#include "core/interval.hpp"
#include "daemon/config/command_line.hpp"
#include "lab/replay/replay.hpp"

namespace synctree::lab {
namespace {

constexpr double kMaxNs = 1e9;
constexpr double kMaxPpb = 1e6;

CLI::Option* add_number(CLI::App& command, const std::string& name, auto& value,
                        const std::string& description, Interval range) {
  return command.add_option(name, value, description)
      ->type_name("N")
      ->transform(make_range_validator(range.low, range.high));
}

void add_limit(CLI::App& command, const std::string& name, double& value,
               std::string_view description, double max_value) {
  add_number(command, name, value, fmt::format("{} (default: {})", description, value),
             {0, max_value});
}

void add_oscillator_options(CLI::App& command, const std::string& prefix,
                            const std::string& clock_name, OscillatorLimits& limits) {
  add_limit(command, prefix + "max-offset-ppb", limits.max_offset_ppb,
            "Frequency offset of " + clock_name, kMaxPpb);
  add_limit(command, prefix + "max-drift-ppb-per-s", limits.max_drift_ppb_per_s,
            "Drift of " + clock_name, kMaxPpb);
  add_limit(command, prefix + "max-wander-ppb", limits.max_wander_ppb, "Wander of " + clock_name,
            kMaxPpb);
}

void add_path_options(CLI::App& command, PathLimits& path) {
  CLI::Option* const asymmetry = add_number(command, "--max-asymmetry-ns", path.max_asymmetry_ns,
                                            "Asymmetry limit of the path", {0, kMaxNs});
  add_number(command, "--min-round-trip-ns", path.min_round_trip_ns,
             "Also replay with this minimum round trip", {0, kMaxNs})
      ->needs(asymmetry);
  add_number(command, "--floor-window-s", path.floor_window_s, "Also replay with this floor window",
             {1, 1e6})
      ->needs(asymmetry);
  add_limit(command, "--max-correction-error-ppm", path.max_correction_error_ppm,
            "Frequency error of transparent clocks", 1e6);
}

}  // namespace

void add_replay_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "replay", "Show how a node would do on a recorded link, and what to declare");
  const auto options = std::make_shared<ReplayOptions>();
  command
      .add_option("FILE", options->input_path,
                  "CSV file with columns t1 to t4, or a .pcap, .pcapng or .cap file")
      ->type_name("")
      ->required();
  command.add_option("--filter", options->capture_filter, "pcap filter that selects one link")
      ->type_name("EXPRESSION");
  add_path_options(command, options->path);
  add_oscillator_options(command, "--", "the client's clock", options->local_oscillator);
  add_oscillator_options(command, "--parent-", "the parent's clock", options->parent_oscillator);
  add_limit(command, "--max-timestamp-error-ns", options->max_timestamp_error_ns,
            "Error of one timestamp", kMaxNs);
  add_limit(command, "--phase-budget-ns", options->phase_budget_ns,
            "Widest bound that counts as locked", kMaxNs);
  command.add_option("--trace", options->trace_path, "Write each offset and bound to a CSV file")
      ->type_name("FILE");
  const CLI::Option* const json = command.add_flag("--json")->description("Print JSON");
  command.footer("Exit status: 0 replayed, 2 bad input.");
  command.callback([options, json] {
    const ReplayReport report = replay_recording(*options);
    fmt::print("{}", *json ? format_replay_json(report) : format_replay_text(report));
  });
}

}  // namespace synctree::lab
