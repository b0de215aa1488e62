#include "lab/oracle/liveness_oracle.hpp"

#include "lab/checker/liveness_miss.hpp"
#include "lab/oracle/network_oracle.hpp"

namespace synctree::lab {
namespace {

/// Recording more links costs too much memory and time for a run that may have no miss.
constexpr std::size_t kMaxEagerLinkCount = 200;

CheckResult simulate_with_record(const Scenario& scenario, SimulationOptions options,
                                 DelayRecord& record) {
  options.observe_delay = std::bind_front(&DelayRecord::record_delay, &record);
  return simulate_scenario(scenario, options);
}

int floor_to_seconds(ScenarioTime time) { return static_cast<int>(time / 1s); }

/// Returns the fewest over-budget instants that split `miss.wait` into parts within the timeout.
/// Stops at a part that has none.
std::vector<TimeSpan> list_over_budget_instants(const NetworkOracle& oracle,
                                                const LivenessMiss& miss) {
  std::vector<TimeSpan> instants;
  for (ScenarioTime start = miss.wait.start; start + miss.timeout < miss.wait.end;) {
    int time_s = floor_to_seconds(start + miss.timeout);
    while (time_s * 1s >= start && !oracle.is_over_budget(time_s)) --time_s;
    if (time_s * 1s < start) break;
    start = time_s * 1s + 1ns;
    instants.push_back({time_s * 1s, start});
  }
  return instants;
}

void judge_misses(const Scenario& scenario, const DelayRecord& record, CheckResult& result) {
  judge_liveness_misses(result, [&](const LivenessMiss& miss) {
    return list_over_budget_instants(NetworkOracle(scenario, record, miss.failure.node), miss);
  });
}

}  // namespace

CheckResult simulate_with_oracle(const Scenario& scenario, const SimulationOptions& options) {
  if (scenario.links.size() <= kMaxEagerLinkCount) {
    DelayRecord record(scenario, scenario.match_nodes({"*"}));
    CheckResult result = simulate_with_record(scenario, options, record);
    judge_misses(scenario, record, result);
    return result;
  }
  CheckResult result = simulate_scenario(scenario, options);
  if (result.liveness_misses.empty()) return result;
  std::vector<NodeIndex> nodes;
  nodes.reserve(result.liveness_misses.size());
  for (const LivenessMiss& miss : result.liveness_misses) nodes.push_back(miss.failure.node);
  DelayRecord record(scenario, nodes);
  simulate_with_record(
      scenario, {.thread_count = options.thread_count, .process_factory = options.process_factory},
      record);
  judge_misses(scenario, record, result);
  return result;
}

}  // namespace synctree::lab
