#include "lab/runner/fleet_export.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <sstream>

#include "core/text_format.hpp"
#include "util/file_writer.hpp"
#include "util/input_file.hpp"

namespace synctree::lab {
namespace {

bool is_server(const ScenarioNode& node) { return node.role != Role::kRadio; }

std::string format_classes(const Scenario& scenario, const MetricsEndpoints& endpoints) {
  const toml::table source = toml::parse(scenario.source);
  toml::table classes{{"scrape_radios", false}};  // Radios have no metrics port.
  for (const char* key : {"oscillator", "link", "phase_budget_ns", "radio_rate_hz", "relay_rate_hz",
                          "timestamping", "timestamp_quantum_ns", "timestamp_noise_ns"}) {
    if (const toml::node* value = source.get(key)) classes.insert(key, *value);
  }
  toml::table nodes;
  for (const auto& [node, endpoint] : endpoints) {
    nodes.insert(scenario.nodes[node].name,
                 toml::table{{"metrics", toml::table{{"port", endpoint.port}}}});
  }
  classes.insert("settings", toml::table{{"node", std::move(nodes)}});
  std::ostringstream text;
  text << classes << '\n';
  return text.str();
}

std::string format_inventory(const Scenario& scenario, const AddressPlan& addresses,
                             const MetricsEndpoints& endpoints) {
  std::string text = "name,role,address,management_address,parents,oscillator,link\n";
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    const ScenarioNode& entry = scenario.nodes[node];
    if (entry.is_vendor_radio) continue;
    std::vector<std::string_view> parent_names;
    std::vector<std::string_view> link_names;
    for (const ParentLink& parent : entry.parents) {
      parent_names.emplace_back(scenario.nodes[parent.node].name);
      link_names.emplace_back(scenario.link_classes[scenario.links[parent.link].link_class].name);
    }
    text += fmt::format(
        "{},{},{},{},{},{},{}\n", entry.name, to_string(entry.role),
        format_address(addresses.make_endpoint(node).address),
        is_server(entry) ? endpoints.at(node).address : "", fmt::join(parent_names, " "),
        scenario.oscillator_classes[entry.oscillator_class].name, fmt::join(link_names, " "));
  }
  return text;
}

}  // namespace

void check_monitor_port(const Scenario& scenario, std::uint16_t first_port) {
  if (scenario.metrics_port) {
    throw InputError("--monitor-port and the scenario's metrics_port exclude each other");
  }
  const auto server_count = std::ranges::count_if(scenario.nodes, is_server);
  if (const auto max_port = UINT16_MAX + 1 - server_count; first_port > max_port) {
    throw InputError(fmt::format("--monitor-port must be at most {} for {} servers, got {}",
                                 max_port, server_count, first_port));
  }
}

MetricsEndpoints plan_metrics_endpoints(const Scenario& scenario, std::uint16_t first_port,
                                        const AddressPlan& addresses,
                                        std::span<const HostAddress> hosts,
                                        std::span<const HostIndex> node_hosts) {
  MetricsEndpoints endpoints;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (!is_server(scenario.nodes[node])) continue;
    const auto port = static_cast<std::uint16_t>(first_port + endpoints.size());
    endpoints[node] = {hosts.empty() ? format_address(addresses.make_endpoint(node).address)
                                     : hosts[node_hosts[node]].format_numeric_address(),
                       port};
  }
  return endpoints;
}

void write_fleet_inputs(const Scenario& scenario, const AddressPlan& addresses,
                        const MetricsEndpoints& endpoints, const std::filesystem::path& directory) {
  write_file(directory / "lab-classes.toml", format_classes(scenario, endpoints));
  replace_file_durably(directory / kFleetInventoryName,
                       format_inventory(scenario, addresses, endpoints));
}

}  // namespace synctree::lab
