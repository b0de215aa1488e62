// Lets the fleet's monitoring attach to a live run. See journal/monitored-live-run.md.
#pragma once

#include <filesystem>
#include <map>

#include "lab/hosts/host_list.hpp"
#include "lab/model/addressing.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::lab {

inline constexpr const char* kFleetInventoryName = "lab-inventory.csv";

struct MetricsEndpoint {
  std::string address;
  std::uint16_t port = 0;
};

using MetricsEndpoints = std::map<NodeIndex, MetricsEndpoint>;

/// Throws `InputError` if `scenario` has a `metrics_port`, or more servers than ports from
/// `first_port` on.
void check_monitor_port(const Scenario& scenario, std::uint16_t first_port);

/// Gives the grandmasters and relays consecutive ports, each on the address of its host. If `hosts`
/// is empty, each listens on its own address.
[[nodiscard]] MetricsEndpoints plan_metrics_endpoints(const Scenario& scenario,
                                                      std::uint16_t first_port,
                                                      const AddressPlan& addresses,
                                                      std::span<const HostAddress> hosts,
                                                      std::span<const HostIndex> node_hosts);

/// Writes the inputs of `synctree-fleet plan`: lab-classes.toml, and last the inventory.
void write_fleet_inputs(const Scenario& scenario, const AddressPlan& addresses,
                        const MetricsEndpoints& endpoints, const std::filesystem::path& directory);

}  // namespace synctree::lab
