#include "daemon/config/ethernet_config.hpp"

#include <fmt/format.h>
#include <net/if.h>

#include <algorithm>

#include "core/text_format.hpp"
#include "util/toml/toml_reader.hpp"

namespace synctree {
namespace {

constexpr NumberRange kLatencyRangeNs{-1e6, 1e6};

MacAddress to_multicast_address(const TomlValue& value) {
  const MacAddress address = parse_mac_address(value.to_string()).value_or(MacAddress{});
  if (address == kNonForwardableAddress || address == kForwardableAddress) return address;
  value.throw_error(fmt::format("must be {:?} or {:?}, got {:?}",
                                format_mac_address(kNonForwardableAddress),
                                format_mac_address(kForwardableAddress), value.to_string()));
}

EthernetPortConfig read_port(const TomlTable& table) {
  EthernetPortConfig port;
  port.interface_name = table.get_value("interface").to_string();
  if (port.interface_name.empty() || port.interface_name.size() >= IFNAMSIZ) {
    table.throw_error("interface", fmt::format("must have 1 to {} bytes, got {:?}", IFNAMSIZ - 1,
                                               port.interface_name));
  }
  port.role = read_enum(table.get_value("role"), EthernetRole::kClient);
  if (const auto address = table.find_value("multicast_address"))
    port.multicast_address = to_multicast_address(*address);
  // The profile has 24 to 43, but linuxptp 3.1's sample of it leaves the domain at 0.
  port.domain = table.get_integer("domain", port.domain, {0, 127});
  port.local_priority = table.get_integer("local_priority", port.local_priority, {.min = 1});
  port.ingress_latency =
      round_to_duration(table.get_number("ingress_latency_ns", 0, kLatencyRangeNs));
  port.egress_latency =
      round_to_duration(table.get_number("egress_latency_ns", 0, kLatencyRangeNs));
  return port;
}

}  // namespace

std::vector<EthernetPortConfig> read_ethernet_ports(const TomlTable& root) {
  const auto values = root.get_array("ethernet_port");
  if (values.size() > kMaxEthernetPortCount) {
    root.throw_error("ethernet_port", fmt::format("must have at most {} tables, got {}",
                                                  kMaxEthernetPortCount, values.size()));
  }
  std::vector<EthernetPortConfig> ports;
  for (const TomlValue& value : values) {
    const TomlTable table = value.to_table();
    EthernetPortConfig port = read_port(table);
    const auto duplicate =
        std::ranges::find(ports, port.interface_name, &EthernetPortConfig::interface_name);
    if (duplicate != ports.end()) {
      table.throw_error("interface",
                        fmt::format("duplicates ethernet_port[{}]", duplicate - ports.begin()));
    }
    ports.push_back(std::move(port));
  }
  return ports;
}

std::string format_parent_table(const NodeConfig& node, const ParentConfig& parent,
                                std::size_t parent_index) {
  if (!parent.ethernet) return fmt::format("parent[{}]", parent_index);
  const auto port = std::ranges::find(node.ethernet_ports, parent.interface_name,
                                      &EthernetPortConfig::interface_name);
  return fmt::format("ethernet_port[{}]", port - node.ethernet_ports.begin());
}

}  // namespace synctree
