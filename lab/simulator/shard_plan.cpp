#include "lab/simulator/shard_plan.hpp"

#include <algorithm>
#include <numeric>

namespace synctree::lab {
namespace {

/// The cost of an exchange to its server, relative to its cost to the client.
constexpr double kServerCostRatio = 0.25;
/// A relay also measures its standbys at the full rate, and evaluates each reply at once.
constexpr double kRelayCostRatio = 3;
/// Spare shards let idle threads even out the load of each window.
constexpr std::size_t kRadioShardsPerThread = 4;
/// The rate of the exchanges with all standbys, relative to that with the active parent.
constexpr double kStandbyRateRatio = 0.25;

std::vector<double> estimate_node_loads(const Scenario& scenario) {
  std::vector<double> loads(scenario.nodes.size());
  for (NodeIndex node = 0; node < loads.size(); ++node) {
    const ScenarioNode& entry = scenario.nodes[node];
    const double rate_hz =
        entry.role == Role::kRadio ? scenario.radio_rate_hz : scenario.relay_rate_hz;
    loads[node] += entry.role == Role::kRadio ? rate_hz : rate_hz * kRelayCostRatio;
    for (std::size_t rank = 0; rank < entry.parents.size(); ++rank) {
      const double rate_ratio =
          rank == 0 ? 1 : kStandbyRateRatio / static_cast<double>(entry.parents.size() - 1);
      loads[entry.parents[rank].node] += rate_hz * rate_ratio * kServerCostRatio;
    }
  }
  return loads;
}

/// Assigns each of `servers`, the busiest first, to the shard with the lowest load.
std::vector<std::vector<NodeIndex>> balance_servers(std::vector<NodeIndex> servers,
                                                    const std::vector<double>& loads,
                                                    std::size_t max_shard_count) {
  std::ranges::stable_sort(servers, std::greater{}, [&](NodeIndex node) { return loads[node]; });
  std::vector<std::vector<NodeIndex>> shards(std::min(servers.size(), max_shard_count));
  std::vector<double> shard_loads(shards.size());
  for (const NodeIndex node : servers) {
    const auto lowest_load = std::ranges::min_element(shard_loads);
    *lowest_load += loads[node];
    shards[lowest_load - shard_loads.begin()].push_back(node);
  }
  return shards;
}

}  // namespace

double estimate_total_load(const Scenario& scenario) {
  const std::vector<double> loads = estimate_node_loads(scenario);
  return std::accumulate(loads.begin(), loads.end(), 0.0);
}

ShardPlan plan_shards(const Scenario& scenario, std::size_t thread_count) {
  std::vector<NodeIndex> radios;
  std::vector<NodeIndex> servers;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (scenario.nodes[node].is_vendor_radio) continue;  // The host of its parent runs it.
    (scenario.nodes[node].role == Role::kRadio ? radios : servers).push_back(node);
  }
  ShardPlan plan{balance_servers(std::move(servers), estimate_node_loads(scenario), thread_count)};
  plan.server_shard_count = plan.shards.size();
  const std::size_t radio_shard_count =
      std::min(radios.size(), thread_count == 1 ? 1 : thread_count * kRadioShardsPerThread);
  plan.shards.resize(plan.server_shard_count + radio_shard_count);
  for (std::size_t index = 0; index < radios.size(); ++index) {
    plan.shards[plan.server_shard_count + index * radio_shard_count / radios.size()].push_back(
        radios[index]);
  }
  return plan;
}

}  // namespace synctree::lab
