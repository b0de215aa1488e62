#include "lab/runner/process_plan.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <map>

#include "lab/model/timeline.hpp"
#include "linux/runtime_config.hpp"
#include "util/file_descriptor.hpp"

namespace synctree::lab {
namespace {

/// Keeps a host far below one core at any `radio_rate_hz`.
constexpr double kMaxHostExchangesPerSecond = kMaxRadiosPerHost * 16;

/// At about 40 us each, these take 3% of a core.
constexpr double kServerPollsPerCoreSecond = 800;
/// From this share of the cores on, a wake-up finds cold caches and costs twice as much.
constexpr double kMinLoadShareForSlowPolls = 0.125;

// CPU time for each exchange with the active parent, its server and the standbys included. See
// journal/live-capacity.md.
constexpr Duration kRelayExchangeCost = 250us;
constexpr Duration kHostedRadioExchangeCost = 45us;
constexpr Duration kOwnProcessExchangeCost = 170us;  ///< In addition, for the wake-up of a daemon.
/// Radio daemons may raise the estimated load to this share of the cores.
constexpr double kTargetLoadShare = 0.6;
/// The upper limit is for memory and the start-up time.
constexpr Interval kRadioProcessesPerCore{32, 128};
/// Beside radio hosts, the daemons of radios with faults add about 2% of the cores to the load that
/// `assign_hosts` balances. See journal/nation-live.md.
constexpr std::size_t kFaultedProcessesPerCore = 8;
constexpr std::size_t kMinFaultedProcessLimit = 64;

std::size_t count_radios(const Scenario& scenario, std::span<const NodeIndex> nodes) {
  return std::ranges::count(nodes, Role::kRadio,
                            [&](NodeIndex node) { return scenario.nodes[node].role; });
}

double estimate_core_count(const Scenario& scenario, std::span<const NodeIndex> nodes) {
  Duration load{};
  for (const NodeIndex node : nodes) load += estimate_node_load(scenario, node);
  return to_seconds(load);
}

std::size_t compute_radio_host_size(const Scenario& scenario, const HostResources& resources) {
  // With margin: a radio opens 6 files, or 12 with the operator interfaces.
  const double files_per_radio = scenario.metrics_port ? 16 : 8;
  const double size = std::min(kMaxHostExchangesPerSecond / scenario.radio_rate_hz,
                               resources.max_open_file_count / files_per_radio);
  return static_cast<std::size_t>(std::clamp<double>(size, 1, kMaxRadiosPerHost));
}

std::size_t compute_radio_process_limit(const Scenario& scenario, std::span<const NodeIndex> nodes,
                                        std::uint32_t core_count) {
  const double hosted_load = estimate_core_count(scenario, nodes);
  const double process_load = scenario.radio_rate_hz * to_seconds(kOwnProcessExchangeCost);
  const double spare_share = kTargetLoadShare - hosted_load / core_count;
  return static_cast<std::size_t>(core_count *
                                  kRadioProcessesPerCore.clamp(spare_share / process_load));
}

/// A node's transitions after its boot.
using FaultSchedule = std::vector<std::pair<ScenarioTime, TransitionType>>;

FaultSchedule build_fault_schedule(const Scenario& scenario, NodeIndex node) {
  FaultSchedule schedule;
  bool has_booted = false;
  for (const Transition& transition : list_transitions(scenario, node)) {
    if (transition.time >= scenario.duration) break;
    const bool is_boot = transition.type == TransitionType::kStart && !has_booted;
    has_booted |= is_boot;
    if (!is_boot) schedule.emplace_back(transition.time, transition.type);
  }
  return schedule;
}

}  // namespace

bool requires_daemon(const Scenario& scenario, NodeIndex node) {
  if (scenario.nodes[node].frequency_reference) return true;
  return std::ranges::any_of(scenario.nodes[node].events, [&](std::uint32_t index) {
    return scenario.events[index].needs_daemon();
  });
}

HostResources read_host_resources() {
  cpu_set_t cores;
  check_system_call(::sched_getaffinity(0, sizeof cores, &cores), "sched_getaffinity");
  rlimit file_limit{};
  check_system_call(::getrlimit(RLIMIT_NOFILE, &file_limit), "getrlimit");
  return {static_cast<std::uint32_t>(CPU_COUNT(&cores)), file_limit.rlim_max};
}

Duration estimate_node_load(const Scenario& scenario, NodeIndex node) {
  const bool is_radio = scenario.nodes[node].role == Role::kRadio;
  const Duration exchange_cost = is_radio ? kHostedRadioExchangeCost : kRelayExchangeCost;
  return round_to_duration(to_nanoseconds(exchange_cost) * scenario.get_rate_hz(node));
}

std::vector<PlannedProcess> plan_processes(const Scenario& scenario,
                                           std::span<const NodeIndex> nodes,
                                           const HostResources& resources) {
  std::vector<PlannedProcess> processes;
  std::map<FaultSchedule, std::vector<NodeIndex>> radio_groups;
  for (const NodeIndex node : nodes) {
    if (scenario.nodes[node].role == Role::kRadio && !requires_daemon(scenario, node) &&
        !scenario.nodes[node].has_ethernet_ports()) {
      radio_groups[build_fault_schedule(scenario, node)].push_back(node);
    } else {
      processes.push_back({{node}});
    }
  }

  const std::size_t limit = scenario.max_radio_processes.value_or(
      compute_radio_process_limit(scenario, nodes, resources.core_count));
  const std::size_t radio_count = count_radios(scenario, nodes);
  const std::size_t faulted_count = radio_count - radio_groups[{}].size();
  const std::size_t faulted_limit = scenario.max_radio_processes.value_or(
      std::max(kMinFaultedProcessLimit, kFaultedProcessesPerCore * resources.core_count));
  const std::size_t host_size = compute_radio_host_size(scenario, resources);
  for (const auto& [schedule, radios] : radio_groups) {
    const bool shares_hosts = !scenario.steer_phc && radio_count > limit &&
                              (schedule.empty() || faulted_count > faulted_limit);
    for (std::size_t index = 0; index < radios.size(); ++index) {
      if (!shares_hosts || index % host_size == 0) processes.push_back({{}, shares_hosts});
      processes.back().nodes.push_back(radios[index]);
    }
  }
  return processes;
}

Duration plan_poll_interval(const Scenario& scenario, std::span<const NodeIndex> nodes,
                            std::uint32_t core_count) {
  const double server_count = nodes.size() - count_radios(scenario, nodes);
  // A radio must get its reply well before its next request, and a relay must keep its own rate.
  const double max_interval_s =
      std::min(0.25 / scenario.radio_rate_hz, 0.5 / scenario.relay_rate_hz);
  const bool is_loaded =
      estimate_core_count(scenario, nodes) >= std::max(1.0, kMinLoadShareForSlowPolls * core_count);
  const double interval_s =
      is_loaded ? max_interval_s : server_count / (core_count * kServerPollsPerCoreSecond);
  return std::max(from_seconds(std::min(interval_s, max_interval_s)),
                  RuntimeConfig{}.poll_interval);
}

std::string describe_process(const Scenario& scenario, const PlannedProcess& process) {
  const std::string& name = scenario.nodes[process.nodes.front()].name;
  return process.is_radio_host ? "the radio host of " + name : name;
}

}  // namespace synctree::lab
