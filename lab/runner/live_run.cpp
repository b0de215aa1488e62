#include "lab/runner/live_run.hpp"

#include <fmt/format.h>

#include "lab/report/progress_display.hpp"
#include "lab/runner/address_block.hpp"
#include "lab/runner/fault_injector.hpp"
#include "lab/runner/lab_health.hpp"
#include "lab/runner/signal_guard.hpp"
#include "lab/runner/true_time.hpp"
#include "util/input_file.hpp"

namespace synctree::lab {
namespace {

/// Each node takes an address of a /16 network and one of the default 65,530 memory mappings.
constexpr std::size_t kMaxLiveNodeCount = 60'000;
constexpr Duration kSupervisionInterval = 100ms;
constexpr Duration kStartupTimeout = 120s;

/// The phases of one run, on the main thread.
class Supervisor {
 public:
  Supervisor(const RunContext& context, ProcessTable& processes, SignalGuard& signals)
      : context_(context),
        processes_(processes),
        signals_(signals),
        sampler_(context),
        injector_(context, processes, sampler_) {}

  /// Returns once every initial process is blocked in the device, so that all boot together.
  void spawn_initial_nodes() {
    injector_.spawn_initial_nodes();
    const Duration deadline = read_clock(CLOCK_MONOTONIC) + kStartupTimeout;
    while (context_.state.get_attached_count() < processes_.get_spawn_count()) {
      if (read_clock(CLOCK_MONOTONIC) > deadline) {
        throw std::runtime_error(fmt::format("only {} of {} processes loaded the device in {} s",
                                             context_.state.get_attached_count(),
                                             processes_.get_spawn_count(), kStartupTimeout / 1s));
      }
      wait_and_check_processes(5ms);
    }
  }

  LabHealth run_scenario(bool show_progress) {
    const Scenario& scenario = context_.scenario;
    SharedState& state = context_.state;
    LoadMonitor load_monitor(context_, processes_);
    ProgressDisplay progress(scenario);
    const Duration start_cpu_time = read_clock(CLOCK_PROCESS_CPUTIME_ID);
    const Duration start_realtime_offset = read_realtime_offset();
    state.set_realtime_offset(start_realtime_offset);
    state.start_scenario(read_clock(CLOCK_MONOTONIC));
    sampler_.start_sampling();

    for (ScenarioTime now{}; now < scenario.duration; now = read_true_time(state)) {
      injector_.apply_due_transitions();
      state.set_realtime_offset(read_realtime_offset());
      load_monitor.poll_processes(now);
      if (show_progress) progress.show_live_progress(now, context_.checker.get_progress());
      const ScenarioTime wake_time = std::min(
          {now + kSupervisionInterval, injector_.get_next_transition_time(), scenario.duration});
      wait_and_check_processes(wake_time - read_true_time(state));
    }

    LabHealth health{.sampling = sampler_.finish_sampling(),
                     .load = load_monitor.finish_monitoring(),
                     .max_transition_lag = injector_.get_max_lag(),
                     .runner_cpu_time = read_clock(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_time,
                     .has_realtime_stepped = read_realtime_offset() != start_realtime_offset};
    processes_.check_processes();
    injector_.report_first_services();
    for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
      health.received_packet_count += state.get_wire_counters(node).received_count;
      health.host_delayed_packet_count += state.get_wire_counters(node).host_delayed_count;
    }
    return health;
  }

 private:
  void wait_and_check_processes(Duration timeout) {
    if (signals_.wait_for_child_event(timeout)) processes_.check_processes();
  }

  const RunContext& context_;
  ProcessTable& processes_;
  SignalGuard& signals_;
  PageSampler sampler_;
  FaultInjector injector_;
};

/// Leaves no process or temporary file behind, whether it returns or throws.
RunDescription run_processes(const Scenario& scenario, const LiveRunOptions& options,
                             Checker& checker) {
  SignalGuard signals;
  const AddressBlock addresses;
  const RunDirectory directory(scenario);
  std::vector<NodeProgram> programs =
      prepare_node_programs(scenario, plan_processes(scenario, count_usable_cores()),
                            addresses.get_plan(), directory, options.peers);
  const std::size_t process_count = programs.size();
  SharedState state(directory.get_shared_state_path(), scenario, addresses.get_plan(),
                    list_node_settings(scenario, programs));
  if (options.show_progress) {
    fmt::print(stderr, "Starting {} nodes in {} processes. Run directory: {}\n",
               scenario.nodes.size(), process_count, directory.get_path().string());
  }
  ProcessTable processes(scenario, directory, std::move(programs),
                         options.output_directory / "logs");
  const RunContext context{scenario, directory, state, checker, options.peers};
  Supervisor supervisor(context, processes, signals);
  supervisor.spawn_initial_nodes();
  return describe_live_run(scenario, process_count, supervisor.run_scenario(options.show_progress));
}

}  // namespace

void check_live_limits(const Scenario& scenario) {
  if (scenario.nodes.size() > kMaxLiveNodeCount) {
    throw InputError(
        fmt::format("a live run has at most {} nodes, but {} has {}; lower radio_scale or simulate",
                    kMaxLiveNodeCount, scenario.name, scenario.nodes.size()));
  }
  for (const ScenarioEvent& event : scenario.events) {
    if (event.action != EventAction::kReconfigure && event.files.empty() && !event.is_orderly)
      continue;
    throw InputError(fmt::format("the {}{} event at {:g} s requires `simulate`",
                                 event.is_orderly ? "orderly " : "", to_string(event.action),
                                 to_seconds(event.span.start)));
  }
}

LiveRunResult run_live_scenario(const Scenario& scenario, const LiveRunOptions& options) {
  Checker checker(scenario, {options.trace_patterns, options.output_directory / "trace.csv"});
  RunDescription description = run_processes(scenario, options, checker);
  return {std::move(description), checker.finish_checks(scenario.duration)};
}

}  // namespace synctree::lab
