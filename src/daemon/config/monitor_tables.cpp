#include "daemon/config/monitor_tables.hpp"

#include <fmt/format.h>

#include <set>

#include "core/text_format.hpp"
#include "daemon/config/address_values.hpp"
#include "daemon/config/source_config.hpp"
#include "ptp/wire/network_match.hpp"
#include "telemetry/client_report.hpp"

namespace synctree {
namespace {

/// At the limit of the probes' rate, each of these is probed every 8 s.
constexpr std::size_t kMaxClientCount = 8192;

Endpoint to_ethernet_client(const TomlValue& value) {
  const auto address = parse_mac_address(value.to_string());
  if (!address || (address->front() & 1U) != 0) {
    value.throw_error(
        fmt::format("must be a unicast MAC address with interface, got {:?}", value.to_string()));
  }
  return make_frame_endpoint(*address);
}

Endpoint to_unicast_client(const TomlValue& value, std::uint16_t port, const NodeConfig& node) {
  const IpAddress address = to_address(value);
  if (is_multicast(address) || is_link_local(address))
    value.throw_error("must not be a multicast or link-local address");
  if (!contains_address(node.server.allowed_networks, address))
    value.throw_error("must be in server.allowed_networks, got " + format_address(address));
  if (std::ranges::any_of(node.parents,
                          [&](const auto& parent) { return parent.endpoint.address == address; }))
    value.throw_error("must not be a parent, got " + format_address(address));
  return {address, port};
}

MonitorConfig read_monitor(const TomlTable& table, const NodeConfig& node) {
  MonitorConfig monitor{.interface_name = table.get_string("interface", ""),
                        .sends_probes = table.get_boolean("probe", true)};
  const auto& ports = node.ethernet_ports;
  const auto port =
      std::ranges::find(ports, monitor.interface_name, &EthernetPortConfig::interface_name);
  if (monitor.interface_name.empty() ? node.role == Role::kRadio
                                     : port == ports.end() || port->role != EthernetRole::kServer) {
    table.throw_error("interface", fmt::format("must name a serving [[ethernet_port]], got {:?}",
                                               monitor.interface_name));
  }
  const Timescale timescale = read_timescale(table).value_or(kTaiTimescale);
  if (timescale == kGpsTimescale) table.throw_error("timescale", R"(must be "tai" or "utc")");
  monitor.stamps_utc = timescale == kUtcTimescale;
  PathLimits& path = monitor.path;
  path.max_asymmetry_ns = table.find_number("max_asymmetry_ns", kNanosecondRange);
  path.min_round_trip_ns = table.find_number("min_round_trip_ns", kNanosecondRange);
  path.max_correction_error_ppm =
      table.get_number("max_correction_error_ppm", path.max_correction_error_ppm, {0, 1e5});
  return monitor;
}

}  // namespace

std::vector<MonitorConfig> read_monitors(const TomlTable& root, const NodeConfig& node) {
  // A radio sends all results in its report.
  const std::size_t max_count =
      node.role == Role::kRadio ? kClientsPerSection * kMaxClientSectionCount : kMaxClientCount;
  std::vector<MonitorConfig> monitors;
  std::set<IpAddress> addresses;
  for (const TomlValue& element : root.get_array("monitor")) {
    const TomlTable table = element.to_table();
    MonitorConfig& monitor = monitors.emplace_back(read_monitor(table, node));
    for (const TomlValue& value : table.get_value("clients").to_array()) {
      monitor.clients.push_back(monitor.interface_name.empty()
                                    ? to_unicast_client(value, read_event_port(table), node)
                                    : to_ethernet_client(value));
      if (!addresses.insert(monitor.clients.back().address).second)
        value.throw_error(fmt::format("lists {:?} twice", value.to_string()));
      if (addresses.size() > max_count) {
        value.throw_error(fmt::format("exceeds the limit of {} monitored clients on a {}",
                                      max_count, to_string(node.role)));
      }
    }
  }
  return monitors;
}

}  // namespace synctree
