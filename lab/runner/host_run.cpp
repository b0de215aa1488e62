#include "lab/runner/host_run.hpp"

#include <fmt/format.h>

#include "lab/model/byte_archive.hpp"
#include "lab/report/progress_display.hpp"
#include "lab/runner/address_block.hpp"
#include "lab/runner/fault_injector.hpp"
#include "lab/runner/host_plan.hpp"
#include "lab/runner/signal_guard.hpp"
#include "lab/shared_state/true_time.hpp"
#include "util/input_file.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kSupervisionInterval = 100ms;
constexpr Duration kStartupTimeout = 120s;

/// The phases of one run, on the main thread.
class Supervisor {
 public:
  Supervisor(const HostRun& run, const RunContext& context, ProcessTable& processes,
             SignalGuard& signals)
      : run_(run),
        context_(context),
        processes_(processes),
        signals_(signals),
        sampler_(context),
        injector_(context, processes, sampler_) {
    if (run.options.count_hosts() == 1) return;
    gateway_ = std::make_unique<Gateway>(context.state, context.checker, run.node_hosts,
                                         run.options.count_hosts(), run.options.host_index,
                                         run.options.clock_skew);
  }
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  ~Supervisor() { run_.mesh.set_gateway(nullptr); }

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

  /// Returns on all hosts at about the same time.
  void wait_for_other_hosts() {
    const auto wait_for_message = [this](HostIndex host) {
      for (;; wait_and_check_processes(1ms)) {
        if (auto message = run_.mesh.take_message(host)) return std::move(message->payload);
      }
    };
    const auto first_address =
        serialize_values(context_.state.get_run_settings().addresses.first_address);
    if (run_.options.host_index != 0) {
      run_.mesh.send_message(0, FrameType::kReady, first_address);
      wait_for_message(0);
      return;
    }
    for (HostIndex host = 1; host < run_.options.count_hosts(); ++host) {
      // The monitoring identifies a radio by the address under which its parents know it.
      if (wait_for_message(host) != first_address && run_.options.monitor_port) {
        throw InputError(fmt::format(
            "--monitor-port requires the same loopback addresses on {}; give each host its own "
            "machine or network namespace, without another live run",
            describe_host(run_.options.hosts, host)));
      }
    }
    for (HostIndex host = 1; host < run_.options.count_hosts(); ++host) {
      run_.mesh.send_message(host, FrameType::kStart);
    }
  }

  LabHealth run_scenario() {
    const Scenario& scenario = context_.scenario;
    SharedState& state = context_.state;
    LoadMonitor load_monitor(context_, processes_);
    ProgressDisplay progress(scenario);
    const Duration start_cpu_time = read_clock(CLOCK_PROCESS_CPUTIME_ID);
    const Duration start_realtime_offset = read_realtime_offset();
    state.set_realtime_offset(start_realtime_offset);
    run_.phases.end_phase_at_start("wait");
    state.start_scenario(read_clock(CLOCK_MONOTONIC) - run_.options.clock_skew);
    run_.mesh.set_gateway(gateway_.get());
    sampler_.start_sampling();

    bool is_warming_up = true;
    for (ScenarioTime now{}; now < scenario.duration; now = read_true_time(state)) {
      injector_.apply_due_transitions();
      state.set_realtime_offset(read_realtime_offset());
      load_monitor.poll_processes(now);
      if (now >= scenario.warmup && std::exchange(is_warming_up, false)) {
        run_.phases.end_phase("warmup");
      }
      if (run_.options.show_progress) progress.show_live_progress(now, get_progress());
      const ScenarioTime wake_time = std::min(
          {now + kSupervisionInterval, injector_.get_next_transition_time(), scenario.duration});
      wait_and_check_processes(wake_time - read_true_time(state));
    }
    run_.phases.end_phase(is_warming_up ? "warmup" : "measure");

    LabHealth health{.node_count = context_.nodes.size(),
                     .process_count = processes_.get_entries().size(),
                     .sampling = sampler_.finish_sampling(),
                     .load = load_monitor.finish_monitoring(),
                     .max_transition_lag = injector_.get_max_lag(),
                     .runner_cpu_time = read_clock(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_time,
                     .has_realtime_stepped = read_realtime_offset() != start_realtime_offset};
    run_.mesh.set_gateway(nullptr);
    if (gateway_) health.crossing = gateway_->get_statistics(scenario.duration);
    processes_.check_processes();
    injector_.report_first_services();
    for (const NodeIndex node : context_.nodes) {
      health.received_packet_count += state.get_wire_counters(node).received_count;
      health.host_delayed_packet_count += state.get_wire_counters(node).host_delayed_count;
    }
    return health;
  }

 private:
  void wait_and_check_processes(Duration timeout) {
    if (signals_.wait_for_child_event(timeout)) processes_.check_processes();
    run_.mesh.check_hosts();
  }

  [[nodiscard]] CheckProgress get_progress() const {
    return gateway_ ? gateway_->get_progress() : context_.checker.get_progress();
  }

  const HostRun& run_;
  const RunContext& context_;
  ProcessTable& processes_;
  SignalGuard& signals_;
  PageSampler sampler_;
  FaultInjector injector_;
  std::unique_ptr<Gateway> gateway_;  ///< Null on the only host.
};

}  // namespace

LabHealth run_host_nodes(const HostRun& run) {
  const Scenario& scenario = run.scenario;
  const LiveRunOptions& options = run.options;
  SignalGuard signals;
  const AddressBlock addresses(scenario.nodes.size());
  const RunDirectory directory(scenario);
  run.mesh.start_thread();
  const std::vector<NodeIndex> nodes = list_host_nodes(run.node_hosts, options.host_index);
  const HostResources resources = read_host_resources();
  ServerSettings servers{plan_poll_interval(scenario, nodes, resources.core_count)};
  if (options.monitor_port) {
    servers.metrics_endpoints = plan_metrics_endpoints(
        scenario, *options.monitor_port, addresses.get_plan(), options.hosts, run.node_hosts);
    if (options.host_index == 0) {
      write_fleet_inputs(scenario, addresses.get_plan(), servers.metrics_endpoints,
                         options.output_directory);
    }
  }
  std::vector<NodeProgram> programs =
      prepare_node_programs(scenario, plan_processes(scenario, nodes, resources),
                            addresses.get_plan(), directory, options.peers, servers);
  SharedState state(directory.get_shared_state_path(), scenario, addresses.get_plan(),
                    list_node_settings(scenario, programs, options.peers));
  if (options.show_progress) {
    fmt::print(stderr, "Starting {} nodes in {} processes. Run directory: {}\n", nodes.size(),
               programs.size(), directory.get_path().string());
  }
  ProcessTable processes(scenario, directory, std::move(programs),
                         options.output_directory / "logs");
  const RunContext context{scenario, directory, state, run.checker, options.peers, nodes, servers};
  Supervisor supervisor(run, context, processes, signals);
  supervisor.spawn_initial_nodes();
  run.phases.end_phase("prepare");
  supervisor.wait_for_other_hosts();
  return supervisor.run_scenario();
}

}  // namespace synctree::lab
