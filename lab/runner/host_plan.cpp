#include "lab/runner/host_plan.hpp"

#include <numeric>

#include "lab/runner/process_plan.hpp"
#include "util/input_file.hpp"

namespace synctree::lab {
namespace {

/// Returns the nodes in depth-first order, each followed by its radios and then by its relays.
std::vector<NodeIndex> sort_by_preferred_parent(const Scenario& scenario) {
  const auto node_count = static_cast<NodeIndex>(scenario.nodes.size());
  std::vector<std::vector<NodeIndex>> children(node_count);
  std::vector<NodeIndex> stack;
  // The bottom of the stack reaches the relays that prefer each other in a ring.
  for (NodeIndex node = node_count; node-- > 0;) stack.push_back(node);
  for (const Role role : {Role::kGrandmaster, Role::kRelay, Role::kRadio}) {
    for (NodeIndex node = node_count; node-- > 0;) {
      const ScenarioNode& entry = scenario.nodes[node];
      if (entry.role != role) continue;
      (entry.parents.empty() ? stack : children[entry.parents.front().node]).push_back(node);
    }
  }
  std::vector<NodeIndex> order;
  std::vector<bool> is_visited(node_count);
  while (!stack.empty()) {
    const NodeIndex node = stack.back();
    stack.pop_back();
    if (is_visited[node]) continue;
    is_visited[node] = true;
    order.push_back(node);
    std::ranges::copy(children[node], std::back_inserter(stack));
  }
  return order;
}

}  // namespace

std::vector<std::uint32_t> limit_capacities(std::vector<std::uint32_t> capacities) {
  std::vector<std::uint32_t> sorted = capacities;
  std::erase(sorted, 0);
  if (sorted.empty()) throw InputError("--host-share-percent must be positive on some host");
  std::ranges::sort(sorted);
  for (std::uint32_t& capacity : capacities) {
    capacity = std::min(capacity, sorted[sorted.size() / 2]);
  }
  return capacities;
}

std::vector<HostIndex> assign_hosts(const Scenario& scenario,
                                    std::span<const std::uint32_t> capacities) {
  const std::vector<NodeIndex> order = sort_by_preferred_parent(scenario);
  // Integers, so that every host computes the same result.
  const auto get_load = [&](NodeIndex node) -> std::uint64_t {
    return estimate_node_load(scenario, node).count();
  };
  std::uint64_t total_load = 0;
  for (const NodeIndex node : order) total_load += get_load(node);
  std::vector<HostIndex> node_hosts(order.size());
  const auto total_capacity = std::accumulate(capacities.begin(), capacities.end(), __uint128_t{});
  std::uint64_t earlier_load = 0;
  HostIndex host = 0;
  __uint128_t cumulative_capacity = capacities.front();
  for (const NodeIndex node : order) {
    while ((earlier_load + get_load(node) / 2) * total_capacity >=
           cumulative_capacity * total_load) {
      cumulative_capacity += capacities[++host];
    }
    node_hosts[node] = host;
    earlier_load += get_load(node);
  }
  return node_hosts;
}

std::vector<NodeIndex> list_host_nodes(std::span<const HostIndex> node_hosts, HostIndex host) {
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < node_hosts.size(); ++node) {
    if (node_hosts[node] == host) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace synctree::lab
