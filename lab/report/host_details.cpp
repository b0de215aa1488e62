#include "lab/report/host_details.hpp"

#include "lab/report/json_values.hpp"

namespace synctree::lab {
namespace {

struct HostOutcome {
  std::size_t radio_count = 0;
  std::size_t server_count = 0;
  ScenarioTime last_first_lock{};         ///< Of its radios.
  std::vector<Duration> longest_outages;  ///< Of its radios, for each event.
};

std::vector<HostOutcome> list_outcomes(const Scenario& scenario, const RunDescription& run,
                                       const CheckResult& result) {
  std::vector<HostOutcome> outcomes(
      run.hosts.size(), {.longest_outages = std::vector<Duration>(result.events.size())});
  for (NodeIndex node = 0; node < run.node_hosts.size(); ++node) {
    if (scenario.nodes[node].is_vendor_radio) continue;
    HostOutcome& outcome = outcomes[run.node_hosts[node]];
    const bool is_radio = scenario.nodes[node].role == Role::kRadio;
    ++(is_radio ? outcome.radio_count : outcome.server_count);
    if (!is_radio) continue;
    const std::vector<StatusChange>& statuses = result.nodes[node].statuses;
    const auto lock = std::ranges::find(statuses, ClockState::kLocked, &StatusChange::state);
    outcome.last_first_lock =
        std::max(outcome.last_first_lock, lock == statuses.end() ? kNever : lock->time);
  }
  for (std::size_t index = 0; index < result.events.size(); ++index) {
    for (const RadioOutage& outage : result.events[index].outages) {
      Duration& longest = outcomes[run.node_hosts[outage.radio]].longest_outages[index];
      longest = std::max(longest, outage.duration);
    }
  }
  return outcomes;
}

Json describe_phase(const HostPhase& phase) {
  const CpuTimes& times = phase.cpu_times;
  return {{"name", phase.name},
          {"start_s", to_rounded_number(to_seconds(phase.span.start))},
          {"end_s", to_rounded_number(to_seconds(phase.span.end))},
          {"user_s", to_rounded_number(times.user_s)},
          {"system_s", to_rounded_number(times.system_s)},
          {"interrupt_s", to_rounded_number(times.interrupt_s)},
          {"io_wait_s", to_rounded_number(times.io_wait_s)},
          {"steal_s", to_rounded_number(times.steal_s)},
          {"idle_s", to_rounded_number(times.idle_s)}};
}

}  // namespace

Json describe_hosts(const Scenario& scenario, const RunDescription& run,
                    const CheckResult& result) {
  const std::vector<HostOutcome> outcomes = list_outcomes(scenario, run, result);
  Json hosts = Json::array();
  for (std::size_t index = 0; index < run.hosts.size(); ++index) {
    const HostDescription& host = run.hosts[index];
    const HostOutcome& outcome = outcomes[index];
    Json outages_s = Json::array();
    for (const Duration outage : outcome.longest_outages)
      outages_s.push_back(to_json_seconds(outage));
    Json phases = Json::array();
    for (const HostPhase& phase : host.phases) phases.push_back(describe_phase(phase));
    hosts.push_back({{"address", host.address.empty() ? Json() : Json(host.address)},
                     {"server_count", outcome.server_count},
                     {"radio_count", outcome.radio_count},
                     {"void_reason", host.void_reason ? Json(*host.void_reason) : Json()},
                     {"all_locked_s", to_json_seconds(outcome.last_first_lock)},
                     {"max_outage_s", std::move(outages_s)},
                     {"lab", host.lab_metrics},
                     {"phases", std::move(phases)}});
  }
  return hosts;
}

}  // namespace synctree::lab
