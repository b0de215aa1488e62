#include "lab/cli/scenario_commands.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

#include "lab/oracle/liveness_oracle.hpp"
#include "lab/report/progress_display.hpp"
#include "lab/report/report.hpp"
#include "lab/runner/fleet_export.hpp"
#include "lab/runner/live_run.hpp"
#include "lab/scenario_file/scenario_file.hpp"

namespace synctree::lab {
namespace {

void require_matches(const Scenario& scenario, std::string_view option_name,
                     const std::vector<std::string>& patterns) {
  for (const std::string& pattern : patterns) {
    if (scenario.match_nodes({pattern}).empty()) {
      throw InputError(fmt::format("{} matches no node: {:?}", option_name, pattern));
    }
  }
}

Scenario load_requested_scenario(const ScenarioArguments& arguments) {
  std::vector<std::string> overrides = arguments.overrides;
  if (arguments.seed) overrides.push_back("seed=" + *arguments.seed);
  if (arguments.duration_s) overrides.push_back("duration_s=" + *arguments.duration_s);
  Scenario scenario = load_scenario(arguments.scenario_path, overrides);
  require_matches(scenario, "--trace", arguments.trace_patterns);
  return scenario;
}

/// Fails before the run, so that a long run does not lose its result.
void create_writable_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  // access(2) approves directories in which root cannot create an entry, such as /proc.
  std::string probe_path = directory / ".synctree-XXXXXX";
  if (!error && (mkdtemp(probe_path.data()) == nullptr || rmdir(probe_path.c_str()) != 0)) {
    error.assign(errno, std::generic_category());
  }
  if (error) {
    throw InputError(fmt::format("--output {:?} is not a writable directory: {}",
                                 directory.string(), error.message()));
  }
}

/// Removes the results of an earlier run, which would pass for those of this one if it fails or has
/// other options.
void prepare_output_directory(const std::filesystem::path& directory) {
  create_writable_directory(directory);
  for (const char* name :
       {"report.json", "report.html", "trace.csv", "nodes.log", kFleetInventoryName}) {
    const std::filesystem::path path = directory / name;
    if (unlink(path.c_str()) != 0 && errno != ENOENT) {
      throw InputError(fmt::format("cannot replace {:?}: {}", path.string(),
                                   std::generic_category().message(errno)));
    }
  }
}

CheckResult simulate_with_progress(const Scenario& scenario, SimulationOptions options) {
  ProgressDisplay display(scenario);
  options.report_progress = std::bind_front(&ProgressDisplay::show_simulated_progress, &display);
  return simulate_with_oracle(scenario, options);
}

int report_result(const Scenario& scenario, const RunDescription& run, const CheckResult& result,
                  const std::filesystem::path& output_directory) {
  fmt::print("{}", format_summary(scenario, run, result));
  write_reports(scenario, run, result, output_directory);
  fmt::print("Report: {}\n", (output_directory / "report.html").string());
  return get_exit_status(run, result);
}

}  // namespace

int execute_run(const ScenarioArguments& arguments, const RunArguments& run_arguments) {
  LiveRunOptions options{.output_directory = arguments.output_directory,
                         .trace_patterns = arguments.trace_patterns,
                         .show_progress = !arguments.quiet,
                         .host_index = run_arguments.host_index,
                         .host_share_percent = run_arguments.host_share_percent,
                         .host_timeout = from_seconds(run_arguments.host_timeout_s),
                         .clock_skew = from_seconds(run_arguments.clock_skew_ms / 1e3),
                         .monitor_port = run_arguments.monitor_port};
  if (run_arguments.hosts) options.hosts = parse_host_list(*run_arguments.hosts);
  if (options.host_index >= options.count_hosts()) {
    throw InputError(fmt::format("--host-index must be below the {} entries of --hosts, got {}",
                                 options.count_hosts(), options.host_index));
  }
  Scenario scenario = load_requested_scenario(arguments);
  if (const auto& path = run_arguments.peer_file_path)
    options.peers = load_peer_plan(*path, scenario);
  add_vendor_peers(scenario, options.peers);
  for (const auto& [node, peer] : options.peers) scenario.nodes[node].lock_required = false;
  check_live_limits(scenario, options.count_hosts());
  if (options.monitor_port) check_monitor_port(scenario, *options.monitor_port);
  // Hosts may share the directory, and a late one must not remove the first host's report.
  (options.host_index == 0 ? prepare_output_directory
                           : create_writable_directory)(arguments.output_directory);
  return run_live_scenario(
      scenario, options, [&](const RunDescription& run, const CheckResult& result) {
        return report_result(scenario, run, result, arguments.output_directory);
      });
}

int execute_simulate(const ScenarioArguments& arguments,
                     const SimulateArguments& simulate_arguments) {
  const Scenario scenario = load_requested_scenario(arguments);
  if (scenario.steer_phc) {
    throw InputError("steer_phc = true requires `run`; `simulate` has no PHC");
  }
  require_matches(scenario, "--log", simulate_arguments.log_patterns);
  prepare_output_directory(arguments.output_directory);

  const SimulationOptions options{
      .thread_count = simulate_arguments.thread_count,
      .trace_patterns = arguments.trace_patterns,
      .trace_path = arguments.output_directory / "trace.csv",
      .node_log = {simulate_arguments.log_patterns, arguments.output_directory / "nodes.log",
                   from_seconds(simulate_arguments.log_interval_s)}};
  const CheckResult result = arguments.quiet ? simulate_with_oracle(scenario, options)
                                             : simulate_with_progress(scenario, options);
  return report_result(scenario, {.mode = "simulate", .process_count = 1}, result,
                       arguments.output_directory);
}

int execute_sweep(SweepOptions options) {
  create_writable_directory(options.output_directory);
  options.print_line = [](const std::string& line) { std::cout << line << std::endl; };
  return run_sweep(options) == 0 ? kExitPass : kExitViolation;
}

}  // namespace synctree::lab
