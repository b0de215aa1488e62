// Assigns the nodes of a scenario to hosts.
#pragma once

#include <vector>

#include "lab/hosts/host_list.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// Lowers each of `capacities` to the median of the positive ones, because a host that was fast for
/// a second need not stay so. Throws `InputError` if none is positive.
[[nodiscard]] std::vector<std::uint32_t> limit_capacities(std::vector<std::uint32_t> capacities);

/// Returns the host of each node. Hosts get loads in proportion to their `capacities`, and
/// consecutive parts of the tree of preferred parents, so that few packets cross. A host may get no
/// node.
[[nodiscard]] std::vector<HostIndex> assign_hosts(const Scenario& scenario,
                                                  std::span<const std::uint32_t> capacities);

/// Returns the ascending indices of the nodes that `node_hosts` assigns to `host`.
[[nodiscard]] std::vector<NodeIndex> list_host_nodes(std::span<const HostIndex> node_hosts,
                                                     HostIndex host);

}  // namespace synctree::lab
