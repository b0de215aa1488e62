#include "lab/simulator/shard.hpp"

#include <algorithm>
#include <numeric>

namespace synctree::lab {
namespace {

/// The cost of an exchange to its server, relative to its cost to the client.
constexpr double kServerCostRatio = 0.25;
/// The rate of the exchanges with all standbys, relative to that with the active parent.
constexpr double kStandbyRateRatio = 0.25;

std::vector<double> estimate_node_loads(const Scenario& scenario) {
  std::vector<double> loads(scenario.nodes.size());
  for (NodeIndex node = 0; node < loads.size(); ++node) {
    const ScenarioNode& entry = scenario.nodes[node];
    const double rate_hz =
        entry.role == Role::kRadio ? scenario.radio_rate_hz : scenario.relay_rate_hz;
    loads[node] += rate_hz;
    for (std::size_t rank = 0; rank < entry.parents.size(); ++rank) {
      const double rate_ratio =
          rank == 0 ? 1 : kStandbyRateRatio / static_cast<double>(entry.parents.size() - 1);
      loads[entry.parents[rank].node] += rate_hz * rate_ratio * kServerCostRatio;
    }
  }
  return loads;
}

}  // namespace

double estimate_total_load(const Scenario& scenario) {
  const std::vector<double> loads = estimate_node_loads(scenario);
  return std::accumulate(loads.begin(), loads.end(), 0.0);
}

std::vector<std::vector<NodeIndex>> partition_nodes(const Scenario& scenario,
                                                    std::size_t shard_count) {
  std::vector<NodeIndex> order(scenario.nodes.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](NodeIndex node) {
    const ScenarioNode& entry = scenario.nodes[node];
    return entry.role == Role::kRadio && !entry.parents.empty() ? entry.parents.front().node : node;
  });

  const std::vector<double> loads = estimate_node_loads(scenario);
  const double shard_load = estimate_total_load(scenario) / static_cast<double>(shard_count);
  std::vector<std::vector<NodeIndex>> groups(shard_count);
  double assigned_load = 0;
  for (const NodeIndex node : order) {
    const auto shard = static_cast<std::size_t>(assigned_load / shard_load);
    groups[std::min(shard, shard_count - 1)].push_back(node);
    assigned_load += loads[node];
  }
  return groups;
}

Shard::Shard(const SimulationContext& context, std::size_t index,
             const std::vector<NodeIndex>& nodes)
    : network_(context.network), index_(index), due_times_(nodes.size()) {
  hosts_.reserve(nodes.size());
  for (const NodeIndex node : nodes) hosts_.push_back(std::make_unique<Host>(context, node, pool_));
}

void Shard::distribute_datagrams() {
  network_.collect_datagrams(index_, [this](DatagramPointer datagram) {
    hosts_[datagram->destination.host_index]->prefetch_queue();
    collected_datagrams_.push_back(std::move(datagram));
  });
  for (DatagramPointer& datagram : collected_datagrams_) {
    const std::uint32_t host_index = datagram->destination.host_index;
    const ScenarioTime due_time = hosts_[host_index]->enqueue_datagram(std::move(datagram));
    due_times_[host_index] = std::min(due_times_[host_index], due_time);
  }
  collected_datagrams_.clear();
}

void Shard::run_window(TimeSpan window) {
  distribute_datagrams();
  due_indices_.clear();
  for (std::uint32_t index = 0; index < hosts_.size(); ++index) {
    if (due_times_[index] < window.end) due_indices_.push_back(index);
  }
  // A radio's state has left the cache since its last tick, so it is loaded two hosts ahead.
  for (std::span remaining(due_indices_); !remaining.empty(); remaining = remaining.subspan(1)) {
    if (remaining.size() > 2) prefetch_object(*hosts_[remaining[2]]);
    if (remaining.size() > 1) hosts_[remaining[1]]->prefetch_working_set();
    due_times_[remaining[0]] = hosts_[remaining[0]]->run_window(window);
  }
}

void Shard::finish_run(ScenarioTime end_time) {
  for (const auto& host : hosts_) host->finish_run(end_time);
}

}  // namespace synctree::lab
