#include "lab/simulator/shard_plan.hpp"

#include <algorithm>
#include <numeric>

namespace synctree::lab {
namespace {

/// The cost of an exchange to its server, relative to its cost to the client.
constexpr double kServerCostRatio = 0.25;
/// A relay also measures its standbys at the full rate, and evaluates each reply at once.
constexpr double kRelayCostRatio = 3;
/// Every shard waits for the slowest server shard, so those are smaller.
constexpr double kServerShardRatio = 0.5;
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

/// Cuts `nodes` into consecutive shards, each ending with the node that reaches `shard_load`.
std::vector<ShardPlan> split_nodes(ShardKind kind, const std::vector<NodeIndex>& nodes,
                                   const std::vector<double>& loads, double shard_load) {
  std::vector<ShardPlan> shards;
  double load = shard_load;
  for (const NodeIndex node : nodes) {
    if (load >= shard_load) {
      shards.push_back({kind});
      load = 0;
    }
    shards.back().nodes.push_back(node);
    load += loads[node];
  }
  return shards;
}

}  // namespace

double estimate_total_load(const Scenario& scenario) {
  const std::vector<double> loads = estimate_node_loads(scenario);
  return std::accumulate(loads.begin(), loads.end(), 0.0);
}

std::vector<ShardPlan> plan_shards(const Scenario& scenario, std::size_t shard_count) {
  std::vector<NodeIndex> radios;
  std::vector<NodeIndex> servers;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    (scenario.nodes[node].role == Role::kRadio ? radios : servers).push_back(node);
  }
  const std::vector<double> loads = estimate_node_loads(scenario);
  // The busiest server takes longest, so it starts first.
  std::ranges::stable_sort(servers, std::greater{}, [&](NodeIndex node) { return loads[node]; });

  const double shard_load = estimate_total_load(scenario) / static_cast<double>(shard_count);
  std::vector<ShardPlan> shards = split_nodes(ShardKind::kRadios, radios, loads, shard_load);
  const std::vector<ShardPlan> server_shards =
      split_nodes(ShardKind::kServers, servers, loads, shard_load * kServerShardRatio);
  shards.insert(shards.begin() + std::ssize(shards) / 2, server_shards.begin(),
                server_shards.end());
  return shards;
}

}  // namespace synctree::lab
