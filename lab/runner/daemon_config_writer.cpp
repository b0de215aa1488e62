#include "lab/runner/daemon_config_writer.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <sstream>

#include "core/text_format.hpp"
#include "lab/model/config_edits.hpp"
#include "lab/runner/run_directory.hpp"
#include "lab/shared_state/shared_state.hpp"
#include "ptp/wire/event_format.hpp"

namespace synctree::lab {
namespace {

/// `parent` has an address of the default `AddressPlan`, as in `make_edited_config`.
NodeIndex get_parent_node(const ParentConfig& parent) {
  return AddressPlan{}.to_node_index(parent.endpoint.address);
}

toml::table build_oscillator_table(const OscillatorLimits& limits) {
  return toml::table{{"max_offset_ppb", limits.max_offset_ppb},
                     {"max_drift_ppb_per_s", limits.max_drift_ppb_per_s},
                     {"max_wander_ppb", limits.max_wander_ppb}};
}

toml::array build_parent_tables(const std::vector<ParentConfig>& parents,
                                const AddressPlan& addresses) {
  toml::array tables;
  for (const ParentConfig& parent : parents) {
    toml::table table{
        {"name", parent.name},
        {"address", format_address(addresses.make_endpoint(get_parent_node(parent)).address)},
        {"local_priority", parent.local_priority},
        {"short_exchange", parent.short_exchange},
        {"max_correction_error_ppm", parent.path.max_correction_error_ppm}};
    if (const auto limit = parent.path.max_asymmetry_ns) table.insert("max_asymmetry_ns", *limit);
    if (const auto limit = parent.path.min_round_trip_ns) table.insert("min_round_trip_ns", *limit);
    if (const auto limit = parent.path.floor_window_s) table.insert("floor_window_s", *limit);
    if (const auto limit = parent.path.cooling_allowance_ns)
      table.insert("cooling_allowance_ns", *limit);
    if (const auto limit = parent.path.max_asymmetry_change_ns)
      table.insert("max_asymmetry_change_ns", *limit);
    if (const auto limit = parent.path.max_round_trip_change_ns)
      table.insert("max_round_trip_change_ns", *limit);
    if (parent.delay_asymmetry_ns != 0)
      table.insert("delay_asymmetry_ns", parent.delay_asymmetry_ns);
    tables.push_back(std::move(table));
  }
  return tables;
}

/// A peer relay's error limit is the declared `max_error_ns` of its oscillator class.
void declare_third_parties(const Scenario& scenario, const std::vector<ParentConfig>& parents,
                           const PeerPlan& peers, toml::array& tables) {
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const NodeIndex parent = get_parent_node(parents[index]);
    const ScenarioNode& entry = scenario.nodes[parent];
    const auto limit = scenario.oscillator_classes[entry.oscillator_class].declared_max_error_ns;
    if (!peers.contains(parent)) continue;
    toml::table limits{{"timescale", "tai"}};  // ptp4l does not set currentUtcOffsetValid.
    if (entry.role == Role::kRelay && limit) {
      limits.insert("max_error_ns", *limit);
      limits.insert("no_synctree_ancestor", true);
    }
    tables[index].as_table()->insert("third_party", std::move(limits));
  }
}

/// Commissioning measures a link at the size of its event messages, and a peer's are not padded.
void commission_peer_links(const Scenario& scenario, NodeIndex node, const PeerPlan& peers,
                           std::vector<ParentConfig>& parents) {
  for (ParentConfig& parent : parents) {
    const std::optional<LinkIndex> link = scenario.find_link(node, get_parent_node(parent));
    PathLimits& path = parent.path;
    if (!link || !peers.contains(get_parent_node(parent)) || !path.max_asymmetry_ns) continue;
    const double ns_per_byte = scenario.link_classes[scenario.links[*link].link_class].ns_per_byte;
    const double padding_ns = 2 * ns_per_byte * (kEventMessageSize - kBareEventMessageSize);
    path.min_round_trip_ns = std::max(path.min_round_trip_ns.value_or(0) - padding_ns, 0.0);
  }
}

}  // namespace

std::string format_sa_file(const Scenario& scenario) {
  const AuthenticationConfig keys = make_authentication_config(scenario);
  return fmt::format(
      "[security_association]\nspp {}\nallow_mutable {:d}\n{} SHA256-128 HEX:{:02x}\n",
      keys.association.spp, keys.association.allow_mutable, keys.active_key_id,
      fmt::join(keys.association.keys.front().secret, ""));
}

std::string format_daemon_config(const Scenario& scenario, NodeIndex node,
                                 const AddressPlan& addresses, const PeerPlan& peers,
                                 const ServerSettings& servers, ScenarioTime start_time,
                                 ScenarioTime time) {
  NodeConfig config = make_edited_config(scenario, node, start_time, time);
  if (scenario.commissioned) commission_peer_links(scenario, node, peers, config.parents);
  toml::table document{
      {"role", to_string(config.role)},
      {"clock_identity", format_identity(config.port.identity)},
      {"phase_budget_ns", config.phase_budget_ns},
      {"limits_edit_time_ms", config.limits_edit_time_ms},
      {"rate_hz", config.rate_hz},
      {"network", toml::table{{"address", format_address(addresses.make_endpoint(node).address)},
                              {"interface", kInterfacePrefix + std::to_string(node)},
                              {"timestamping", "hardware"},
                              {"max_timestamp_error_ns", config.max_timestamp_error_ns}}},
      {"oscillator", build_oscillator_table(config.oscillator)},
      {"paths", toml::table{{"clock_page", kClockPageName},
                            {"control_socket", kControlSocketName},
                            {"management_socket", "management.sock"},
                            {"state_file", kStateFileName}}}};
  if (config.role == Role::kGrandmaster) {
    document.insert("reference",
                    toml::table{{"source", "lease"},
                                {"max_error_ns", config.max_reference_error_ns},
                                {"max_steering_ppb", config.max_steering_ppb},
                                {"healthy_holdover_ns", config.healthy_holdover_ns},
                                {"holdover_budget_ns", config.holdover_budget_ns.value()}});
  } else {
    toml::array parents = build_parent_tables(config.parents, addresses);
    declare_third_parties(scenario, config.parents, peers, parents);
    document.insert("parent", std::move(parents));
    if (const auto& reference = config.frequency_reference) {
      toml::table table = build_oscillator_table(reference->frequency);
      table.insert("max_detection_s", reference->max_detection_s);
      document.insert("frequency_reference", std::move(table));
    }
    if (config.has_local_reference) {
      document.insert("reference", toml::table{{"source", "pulses"},
                                               {"max_error_ns", config.max_reference_error_ns}});
    }
    toml::table output{{"steer_phc", scenario.steer_phc}};
    // The ideal PHC applies an adjustment exactly, and is no driver that the daemon knows.
    if (scenario.nic == NicModel::kIdeal) {
      output.insert("phc_resolution_ppb", 0);
      output.insert("phc_keeps_adjustment", true);
    }
    document.insert("output", std::move(output));
  }
  if (config.role != Role::kRadio) {
    document.insert("server",
                    toml::table{{"allowed_networks", toml::array{"127.0.0.0/8"}},
                                {"relay_networks", toml::array{"127.0.0.0/8"}},
                                {"poll_interval_ms", to_seconds(servers.poll_interval) * 1e3},
                                {"max_clients", config.server.max_clients}});
    if (const double rate_hz = config.server.max_exchange_rate_hz; std::isfinite(rate_hz))
      document["server"].as_table()->insert("max_exchange_rate_hz", rate_hz);
  }
  toml::array neighbors;
  for (const NeighborConfig& neighbor : config.neighbors) {
    const NodeIndex peer = AddressPlan{}.to_node_index(neighbor.endpoint.address);
    neighbors.push_back(
        toml::table{{"name", neighbor.name},
                    {"address", format_address(addresses.make_endpoint(peer).address)}});
  }
  if (!neighbors.empty()) document.insert("neighbor", std::move(neighbors));
  toml::array ports;
  for (const EthernetPortConfig& port : config.ethernet_ports) {
    ports.push_back(
        toml::table{{"interface", port.interface_name}, {"role", to_string(port.role)}});
  }
  if (!ports.empty()) document.insert("ethernet_port", std::move(ports));
  if (const auto& keys = config.port.authentication) {
    document.insert("authentication", toml::table{{"sa_file", std::string("../") + kSaFileName},
                                                  {"spp", keys->association.spp},
                                                  {"active_key_id", keys->active_key_id}});
  }
  if (const auto port = scenario.metrics_port) {
    const std::string address = format_address(addresses.make_endpoint(node).address);
    document.insert("metrics", toml::table{{"address", address}, {"port", *port}});
  } else if (servers.metrics_endpoints.contains(node)) {
    const MetricsEndpoint& endpoint = servers.metrics_endpoints.at(node);
    document.insert("metrics", toml::table{{"address", endpoint.address}, {"port", endpoint.port}});
  }
  std::ostringstream text;
  text << document << '\n';
  return text.str();
}

}  // namespace synctree::lab
