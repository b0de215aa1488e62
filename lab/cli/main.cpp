// synctree-lab: runs scenarios and checks the promises against true time.

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <map>

#include "daemon/config/command_line.hpp"
#include "lab/cli/replay_command.hpp"
#include "lab/cli/scenario_commands.hpp"
#include "lab/hosts/host_list.hpp"
#include "lab/report/report.hpp"

namespace synctree::lab {
namespace {

void add_scenario_options(CLI::App& command, ScenarioArguments& arguments) {
  command.add_option("SCENARIO", arguments.scenario_path, "Scenario file")
      ->type_name("")
      ->required();
  command.add_option("--output", arguments.output_directory, "Directory for the reports")
      ->type_name("DIR")
      ->required();
  command.add_option("--seed", arguments.seed, "Replace the scenario's seed")->type_name("N");
  command.add_option("--duration-s", arguments.duration_s, "Replace the scenario's duration_s")
      ->type_name("N");
  command.add_option("--set", arguments.overrides, "Replace a top-level scenario key; repeatable")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command
      .add_option("--trace", arguments.trace_patterns,
                  "Write each read of the matching nodes to trace.csv; repeatable")
      ->type_name("GLOB")
      ->allow_extra_args(false);
  command.add_flag("--quiet", arguments.quiet, "Print no progress");
}

void add_run_options(CLI::App& command, RunArguments& arguments) {
  command
      .add_option("--peers", arguments.peer_file_path,
                  "File that assigns ptp4l or chronyd to nodes")
      ->type_name("FILE");
  command
      .add_option("--monitor-port", arguments.monitor_port,
                  "Export the servers' metrics from this port on, and write the fleet's inputs")
      ->type_name("N")
      ->transform(make_range_validator(1, 65'535));
  CLI::Option* const hosts =
      command.add_option("--hosts", arguments.hosts, "Spread the nodes over these hosts")
          ->type_name("ADDRESS:PORT,...");
  hosts->needs(
      command.add_option("--host-index", arguments.host_index, "This host's entry, from 0")
          ->type_name("N")
          ->transform(make_range_validator<int>(0, kMaxHostCount - 1))
          ->needs(hosts));
  command
      .add_option("--host-share-percent", arguments.host_share_percent,
                  "Scale this host's measured speed, and so its load (default: 100)")
      ->type_name("N")
      ->transform(make_range_validator(0, 100))
      ->needs(hosts);
  command
      .add_option("--host-timeout-s", arguments.host_timeout_s,
                  "Time for the other hosts to connect (default: 60)")
      ->type_name("N")
      ->transform(make_range_validator(0.1, 86'400.0))
      ->needs(hosts);
  command
      .add_option("--clock-skew-ms", arguments.clock_skew_ms,
                  "Put this host's true time ahead, to test the lab (default: 0)")
      ->type_name("N")
      ->transform(make_range_validator(0.0, 1000.0))
      ->needs(hosts);
}

void add_threads_option(CLI::App& command, unsigned& thread_count) {
  command.add_option("--threads", thread_count, "Most threads to use (default: all cores)")
      ->type_name("N")
      ->transform(make_range_validator(1, 4096));
}

void add_sweep_options(CLI::App& command, SweepOptions& options) {
  command.add_option("--count", options.count, "Number of schedules (default: 100)")
      ->type_name("N")
      ->transform(make_range_validator(1, 100'000'000));
  const CLI::Validator non_negative = make_range_validator<std::int64_t>(0, INT64_MAX);
  command.add_option("--seed", options.seed, "Seed of the schedules (default: 1)")
      ->type_name("N")
      ->transform(non_negative);
  command
      .add_option("--first-index", options.first_index, "Index of the first schedule (default: 0)")
      ->type_name("N")
      ->transform(non_negative);
  command.add_flag("--broken-limits", options.generator.breaks_limits,
                   "Add silent faults, false declarations, and shorter and one-way routes");
  const std::map<std::string, LinkSelection> link_selections{
      {"proven", LinkSelection::kProven}, {"surveyed", LinkSelection::kSurveyed}};
  CLI::Option* const links = command
                                 .add_option_function<std::string>(
                                     "--links",
                                     [=, &options](const std::string& name) {
                                       options.generator.links = link_selections.at(name);
                                     },
                                     "Use only such links (default: both in turn)")
                                 ->type_name("KIND")
                                 ->check(CLI::IsMember(link_selections));
  command
      .add_flag("--basic-keys", options.generator.uses_basic_keys,
                "Use only proven links and the scenario keys that release 0.4.0 reads")
      ->excludes(links);
  command.add_flag("--no-operations", options.generator.omits_operations,
                   "Draw the schedules of release 0.6.0: no reloads, lost files or PHC resets");
  const std::map<std::string, LifecycleEdits> lifecycles{{"dated", LifecycleEdits::kDated},
                                                         {"undated", LifecycleEdits::kUndated},
                                                         {"none", LifecycleEdits::kNone}};
  command
      .add_option_function<std::string>(
          "--lifecycle",
          [=, &options](const std::string& name) {
            options.generator.lifecycle = lifecycles.at(name);
          },
          "Draw only restarts, lost files, snapshots, partitions and such edits of limits")
      ->type_name("EDITS")
      ->check(CLI::IsMember(lifecycles))
      ->excludes(links, "--broken-limits", "--basic-keys", "--no-operations");
  command
      .add_flag("--disasters", options.generator.has_disasters,
                "Draw power cuts, lost disks, queues and jamming on rings and microwave chains")
      ->excludes("--lifecycle", "--broken-limits", "--basic-keys", "--no-operations");
  command.add_flag("--save-all", options.save_all, "Also save the scenarios that pass");
  command
      .add_option("--output", options.output_directory,
                  "Directory for the summary and the failed scenarios (default: sweep-failures)")
      ->type_name("DIR");
  add_threads_option(command, options.thread_count);
}

void add_simulate_options(CLI::App& command, SimulateArguments& arguments) {
  add_threads_option(command, arguments.thread_count);
  command
      .add_option("--log", arguments.log_patterns,
                  "Write the events and status of the matching nodes to nodes.log; repeatable")
      ->type_name("GLOB")
      ->allow_extra_args(false);
  command
      .add_option("--log-interval-s", arguments.log_interval_s,
                  "Interval between status lines; 0 logs events only (default: 1)")
      ->type_name("N")
      ->transform(make_range_validator(0.0, 1e6));
}

/// Restarts the program with transparent huge pages for malloc, which save a tenth of a large
/// simulation's time. glibc reads that setting only from the environment, at the start.
void restart_with_huge_pages(char** argument_values) {
  // A thread's heap gets huge pages only for its initial size, and holds at most 64 MiB.
  constexpr const char* kTunables = "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=0x4000000";
  if (std::getenv("GLIBC_TUNABLES") != nullptr) return;
  std::error_code error;
  const std::filesystem::path program_path = std::filesystem::read_symlink("/proc/self/exe", error);
  if (!error && ::setenv("GLIBC_TUNABLES", kTunables, 0) == 0) {
    ::execv(program_path.c_str(), argument_values);
  }
}

int execute_command(int argument_count, char** argument_values) {
  CLI::App app("Runs a synctree network through a scenario and checks its promises.",
               "synctree-lab");
  app.set_version_flag("--version", "synctree-lab " SYNCTREE_VERSION);
  app.footer(
      "Exit status: 0 every promise held, 1 a promise was violated, 2 bad input,\n"
      "3 void (the lab itself was overloaded or failed).");
  require_command(app);
  int exit_status = 0;

  ScenarioArguments scenario_arguments;
  CLI::App& run = *app.add_subcommand("run", "Run a scenario with real processes and sockets");
  add_scenario_options(run, scenario_arguments);
  RunArguments run_arguments;
  add_run_options(run, run_arguments);
  run.callback([&] { exit_status = execute_run(scenario_arguments, run_arguments); });

  SimulateArguments simulate_arguments;
  CLI::App& simulate = *app.add_subcommand("simulate", "Run a scenario in virtual time");
  add_scenario_options(simulate, scenario_arguments);
  add_simulate_options(simulate, simulate_arguments);
  simulate.callback([&] {
    restart_with_huge_pages(argument_values);
    exit_status = execute_simulate(scenario_arguments, simulate_arguments);
  });

  SweepOptions sweep_options;
  CLI::App& sweep = *app.add_subcommand("sweep", "Simulate random networks with random faults");
  add_sweep_options(sweep, sweep_options);
  sweep.callback([&] { exit_status = execute_sweep(sweep_options); });

  add_replay_command(app);

  const int error_status = run_command_line(app, argument_count, argument_values, kExitVoid);
  return error_status != 0 ? error_status : exit_status;
}

}  // namespace
}  // namespace synctree::lab

int main(int argc, char** argv) { return synctree::lab::execute_command(argc, argv); }
