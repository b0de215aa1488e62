#include "lab/cli/scenario_commands.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <chrono>
#include <iostream>

#include "lab/report/report.hpp"
#include "lab/runner/live_run.hpp"
#include "lab/scenario_file/scenario_file.hpp"
#include "lab/simulator/simulator.hpp"

namespace synctree::lab {
namespace {

/// Prints a simulation's progress on standard error. On a terminal each line replaces the last.
class ProgressPrinter {
 public:
  explicit ProgressPrinter(const Scenario& scenario) : scenario_(scenario) {}

  void operator()(ScenarioTime time, const CheckProgress& progress) {
    const auto now = std::chrono::steady_clock::now();
    if (now - print_time_ < (is_terminal_ ? 250ms : 10s)) return;
    print_time_ = now;
    fmt::print(
        stderr, "{}{:.0f}/{:.0f} s ({:.1f}x), locked {}/{} relays, {}/{} radios, worst {} ns{}",
        is_terminal_ ? "\033[K" : "", to_seconds(time), to_seconds(scenario_.duration),
        to_seconds(time) / to_seconds(now - start_time_), progress.locked_relay_count,
        scenario_.count_nodes(Role::kRelay), progress.locked_radio_count,
        scenario_.count_nodes(Role::kRadio), progress.max_abs_error_ns, is_terminal_ ? '\r' : '\n');
  }

  void clear_line() const {
    if (is_terminal_) fmt::print(stderr, "\033[K");
  }

 private:
  const Scenario& scenario_;
  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point print_time_ = start_time_;
};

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
  for (const char* name : {"report.json", "report.html", "trace.csv", "nodes.log"}) {
    const std::filesystem::path path = directory / name;
    if (unlink(path.c_str()) != 0 && errno != ENOENT) {
      throw InputError(fmt::format("cannot replace {:?}: {}", path.string(),
                                   std::generic_category().message(errno)));
    }
  }
}

int report_result(const Scenario& scenario, const RunDescription& run, const CheckResult& result,
                  const std::filesystem::path& output_directory) {
  fmt::print("{}", format_summary(scenario, run, result));
  write_reports(scenario, run, result, output_directory);
  fmt::print("Report: {}\n", (output_directory / "report.html").string());
  return get_exit_status(run, result);
}

}  // namespace

int execute_run(const ScenarioArguments& arguments,
                const std::optional<std::string>& peer_file_path) {
  Scenario scenario = load_requested_scenario(arguments);
  const PeerPlan peers = peer_file_path ? load_peer_plan(*peer_file_path, scenario) : PeerPlan{};
  for (const auto& [node, peer] : peers) scenario.nodes[node].lock_required = false;
  check_live_limits(scenario);
  prepare_output_directory(arguments.output_directory);
  const LiveRunResult result =
      run_live_scenario(scenario, {.output_directory = arguments.output_directory,
                                   .trace_patterns = arguments.trace_patterns,
                                   .show_progress = !arguments.quiet,
                                   .peers = peers});
  return report_result(scenario, result.description, result.check_result,
                       arguments.output_directory);
}

int execute_simulate(const ScenarioArguments& arguments,
                     const SimulateArguments& simulate_arguments) {
  const Scenario scenario = load_requested_scenario(arguments);
  if (scenario.steer_phc)
    throw InputError("steer_phc = true requires `run`; `simulate` has no PHC");
  require_matches(scenario, "--log", simulate_arguments.log_patterns);
  prepare_output_directory(arguments.output_directory);

  SimulationOptions options{
      .thread_count = simulate_arguments.thread_count,
      .trace_patterns = arguments.trace_patterns,
      .trace_path = arguments.output_directory / "trace.csv",
      .node_log = {simulate_arguments.log_patterns, arguments.output_directory / "nodes.log",
                   from_seconds(simulate_arguments.log_interval_s)}};
  ProgressPrinter printer(scenario);
  if (!arguments.quiet) options.report_progress = std::ref(printer);
  const CheckResult result = simulate_scenario(scenario, options);
  printer.clear_line();
  return report_result(scenario, {.mode = "simulate", .process_count = 1}, result,
                       arguments.output_directory);
}

int execute_sweep(SweepOptions options) {
  create_writable_directory(options.output_directory);
  options.print_line = [](const std::string& line) { std::cout << line << std::endl; };
  return run_sweep(options) == 0 ? 0 : 1;
}

}  // namespace synctree::lab
