#include "daemon/config/source_config.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "core/text_format.hpp"
#include "daemon/config/address_values.hpp"
#include "daemon/config/ethernet_config.hpp"
#include "linux/udp/socket_address.hpp"
#include "neighbor/neighbor_record.hpp"

namespace synctree {
namespace {

PathLimits read_path_limits(const TomlTable& table) {
  PathLimits path;
  path.max_asymmetry_ns = table.find_number("max_asymmetry_ns", kNanosecondRange);
  path.min_round_trip_ns = table.find_number("min_round_trip_ns", kNanosecondRange);
  path.floor_window_s = table.find_number("floor_window_s", {1, 1e6});
  path.max_correction_error_ppm =
      table.get_number("max_correction_error_ppm", path.max_correction_error_ppm, {0, 1e6});
  path.max_asymmetry_change_ns = table.find_number("max_asymmetry_change_ns", kNanosecondRange);
  path.max_round_trip_change_ns = table.find_number("max_round_trip_change_ns", kNanosecondRange);
  path.cooling_allowance_ns = table.find_number("cooling_allowance_ns", kNanosecondRange);
  if (path.cooling_allowance_ns && !(path.min_round_trip_ns && path.floor_window_s))
    table.throw_error("cooling_allowance_ns", "requires min_round_trip_ns and floor_window_s");
  for (const char* key : {"max_asymmetry_ns", "max_asymmetry_change_ns"}) {
    if (!table.find_value(key) || path.min_round_trip_ns || path.floor_window_s) continue;
    table.throw_error(key,
                      "requires min_round_trip_ns or floor_window_s, because it alone cannot "
                      "distinguish a queue from the delay floor");
  }
  return path;
}

ClockClassSet read_rejected_clock_classes(const TomlTable& root) {
  const std::optional<TomlValue> value = root.find_value("accepted_clock_classes");
  if (!value) return {};
  ClockClassSet accepted;
  for (const TomlValue& item : value->to_array()) accepted.set(item.to_integer<std::uint8_t>());
  if (!accepted[kClassLockedGrandmaster]) {
    value->throw_error("must include 6, the only class that gives a lock");
  }
  return ~accepted;
}

std::optional<Timescale> read_parent_timescale(const TomlTable& table) {
  // A smaller offset from TAI is that of a timescale without leap seconds.
  constexpr Timescale kMinUtcOffsetS = 34;
  if (!table.find_value("tai_offset_s")) return read_timescale(table);
  if (table.find_value("timescale"))
    table.throw_error("tai_offset_s", "cannot be combined with timescale");
  const Timescale offset_s = table.get_integer("tai_offset_s", kTaiTimescale, {0, kMaxUtcOffsetS});
  return offset_s < kMinUtcOffsetS ? offset_s : kUtcTimescale;
}

/// Reads the keys that a [[parent]] and a client port share into `parent`, which has its address.
void read_source(const TomlTable& root, const TomlTable& table, ParentConfig& parent) {
  parent.name = table.get_string("name", format_source_address(parent));
  if (parent.name.empty()) table.throw_error("name", "must not be empty");
  parent.rejected_clock_classes = read_rejected_clock_classes(root);
  parent.local_priority = table.get_integer("local_priority", parent.local_priority, {.min = 1});
  parent.path = read_path_limits(table);
  parent.delay_asymmetry_ns = table.get_number("delay_asymmetry_ns", 0, {-1e9, 1e9});

  const TomlTable third_party = table.get_table("third_party");
  parent.third_party.max_error_ns = third_party.find_number("max_error_ns", kNanosecondRange);
  parent.third_party.no_synctree_ancestor = third_party.get_boolean("no_synctree_ancestor", false);
  parent.third_party.tai_offset_s = read_parent_timescale(third_party);
  parent.third_party.clock = read_oscillator(third_party, parent.third_party.clock);
  parent.third_party.holdover_budget_ns =
      third_party.find_number("holdover_budget_ns", kNanosecondRange);
  parent.third_party.max_steering_ppb =
      third_party.get_number("max_steering_ppb", kDefaultMaxSteeringPpb, kPpbRange);
}

bool is_unspecified(const IpAddress& address) {
  return address == IpAddress{} || address == kIpv4AnyAddress;
}

void check_reachable(const TomlTable& table, const Endpoint& parent, const Endpoint& local) {
  if (is_unspecified(parent.address) || is_multicast(parent.address)) {
    table.throw_error("address",
                      "must be a unicast address, got " + format_address(parent.address));
  }
  if (parent == local) table.throw_error("address", "and port are this node's own");
  const bool is_dual_stack = local.address == IpAddress{};
  if (!is_dual_stack && get_address_family(parent.address) != get_address_family(local.address)) {
    table.throw_error("address",
                      fmt::format("must have the IP version of network.address {}, got {}",
                                  format_address(local.address), format_address(parent.address)));
  }
}

void check_interface(const TomlTable& table, const ParentConfig& parent,
                     const RuntimeConfig& runtime) {
  const auto names = runtime.list_interface_names();
  const std::string& name = parent.interface_name;
  const IpAddress& source = runtime.bind_endpoint.address;
  if (is_link_local(parent.endpoint.address)) {
    if (name.empty()) table.throw_error("interface", "is required with a link-local address");
  } else if ((names.empty() ? !name.empty() : names.size() > 1) && !is_unspecified(source) &&
             get_address_family(source) == AF_INET6) {
    // With a source address, Linux takes the interface of IPV6_PKTINFO as a mere preference.
    table.throw_error(
        "interface",
        "cannot be enforced with a specific IPv6 network.address; set that to \"::\", "
        "or set network.interface without network.extra_interfaces");
  }
  if (name.empty() || names.empty() || std::ranges::count(names, name) > 0) return;
  table.throw_error(
      "interface",
      fmt::format("must be network.interface or one of network.extra_interfaces, got {:?}", name));
}

NeighborConfig read_neighbor(const TomlTable& table, const RuntimeConfig& runtime) {
  ParentConfig peer{.endpoint = {to_address(table.get_value("address")), read_event_port(table)},
                    .interface_name = table.get_string("interface", "")};
  check_reachable(table, peer.endpoint, runtime.bind_endpoint);
  std::string name = table.get_string("name", format_endpoint(peer.endpoint));
  if (name.empty() || name.size() > kMaxNeighborNameSize ||
      std::ranges::any_of(name, [](unsigned char byte) { return std::iscntrl(byte) != 0; })) {
    table.throw_error("name",
                      fmt::format("must have 1 to {} bytes and no control character, got {:?}",
                                  kMaxNeighborNameSize, name));
  }
  if (peer.interface_name.empty() && is_link_local(peer.endpoint.address))
    peer.interface_name = runtime.interface_name;
  check_interface(table, peer, runtime);
  return {std::move(name), peer.endpoint, peer.interface_name};
}

ParentConfig read_unicast_parent(const TomlTable& root, const TomlTable& table,
                                 const RuntimeConfig& runtime) {
  ParentConfig parent;
  parent.endpoint = {to_address(table.get_value("address")), read_event_port(table)};
  parent.interface_name = table.get_string("interface", "");
  parent.short_exchange = table.get_boolean("short_exchange", parent.short_exchange);
  read_source(root, table, parent);
  check_reachable(table, parent.endpoint, runtime.bind_endpoint);
  if (parent.interface_name.empty() && is_link_local(parent.endpoint.address))
    parent.interface_name = runtime.interface_name;
  check_interface(table, parent, runtime);
  return parent;
}

ParentConfig read_ethernet_parent(const TomlTable& root, const TomlTable& table,
                                  const EthernetPortConfig& port, const NodeConfig& node) {
  ParentConfig parent{.interface_name = port.interface_name,
                      .ethernet = {{port.domain, port.ingress_latency, port.egress_latency}}};
  read_source(root, table, parent);
  const bool is_server = node.role == Role::kRelay || node.has_ethernet_port(EthernetRole::kServer);
  if (is_server && !parent.third_party.no_synctree_ancestor) {
    table.throw_error("role",
                      R"(is "client" on a node that serves, which requires )"
                      "third_party.no_synctree_ancestor = true: the clocks on this link carry no "
                      "label, so only you can rule out a loop");
  }
  // A node that serves nobody cannot be part of a loop.
  parent.third_party.no_synctree_ancestor = true;
  return parent;
}

}  // namespace

std::uint16_t read_event_port(const TomlTable& table) {
  return table.get_integer("port", Endpoint{}.event_port, {1, 65534});
}

OscillatorLimits read_oscillator(const TomlTable& table, const OscillatorLimits& defaults) {
  return {table.get_number("max_offset_ppb", defaults.max_offset_ppb, kPpbRange),
          table.get_number("max_drift_ppb_per_s", defaults.max_drift_ppb_per_s, kPpbRange),
          table.get_number("max_wander_ppb", defaults.max_wander_ppb, kPpbRange)};
}

std::optional<Timescale> read_timescale(const TomlTable& table) {
  const auto value = table.find_value("timescale");
  if (!value) return std::nullopt;
  return value->to_choice<Timescale>(
      {{"tai", kTaiTimescale}, {"utc", kUtcTimescale}, {"gps", kGpsTimescale}});
}

std::vector<ParentConfig> read_parents(const TomlTable& root, const DaemonConfig& config) {
  const auto values = root.get_array("parent");
  const std::vector<EthernetPortConfig>& ports = config.node.ethernet_ports;
  const std::size_t count =
      values.size() + std::ranges::count(ports, EthernetRole::kClient, &EthernetPortConfig::role);
  if (count == 0 || count > kMaxParentCount) {
    root.throw_error("parent",
                     fmt::format("must have 1 to {} [[parent]] tables{}, got {}", kMaxParentCount,
                                 ports.empty() ? "" : " and client ports", count));
  }
  std::vector<ParentConfig> parents;
  const auto add_parent = [&](const TomlTable& table, ParentConfig parent) {
    for (std::size_t index = 0; index < parents.size(); ++index) {
      const std::string predicate =
          "duplicates " + format_parent_table(config.node, parents[index], index);
      if (!parent.ethernet && parents[index].endpoint == parent.endpoint)
        table.throw_error("address", predicate);
      if (parents[index].name == parent.name) table.throw_error("name", predicate);
    }
    parents.push_back(std::move(parent));
  };
  for (const TomlValue& value : values)
    add_parent(value.to_table(), read_unicast_parent(root, value.to_table(), config.runtime));
  const auto port_values = root.get_array("ethernet_port");
  for (std::size_t index = 0; index < ports.size(); ++index) {
    if (ports[index].role != EthernetRole::kClient) continue;
    const TomlTable table = port_values[index].to_table();
    add_parent(table, read_ethernet_parent(root, table, ports[index], config.node));
  }
  return parents;
}

std::vector<NeighborConfig> read_neighbors(const TomlTable& root, const DaemonConfig& config) {
  const auto values = root.get_array("neighbor");
  if (const Role role = config.node.role; !values.empty() && role != Role::kRadio)
    root.throw_error("neighbor",
                     fmt::format(R"(is not allowed with role = "{}")", to_string(role)));
  if (values.size() > kMaxNeighborCount) {
    root.throw_error("neighbor", fmt::format("must have at most {} [[neighbor]] tables, got {}",
                                             kMaxNeighborCount, values.size()));
  }
  std::vector<NeighborConfig> neighbors;
  for (const TomlValue& value : values) {
    const TomlTable table = value.to_table();
    NeighborConfig neighbor = read_neighbor(table, config.runtime);
    if (std::ranges::count(config.node.parents, neighbor.endpoint, &ParentConfig::endpoint) > 0)
      table.throw_error("address", "and port are those of a parent");
    for (std::size_t index = 0; index < neighbors.size(); ++index) {
      const std::string predicate = fmt::format("duplicates neighbor[{}]", index);
      if (neighbors[index].endpoint == neighbor.endpoint) table.throw_error("address", predicate);
      if (neighbors[index].name == neighbor.name) table.throw_error("name", predicate);
    }
    neighbors.push_back(std::move(neighbor));
  }
  return neighbors;
}

}  // namespace synctree
