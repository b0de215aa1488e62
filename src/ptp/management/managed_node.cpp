#include "ptp/management/managed_node.hpp"

#include <algorithm>

namespace synctree {
namespace {

const ParentStatus* find_source(const NodeStatus& status, const EthernetPortStatus& port) {
  ParentConfig config{.interface_name = port.interface_name};
  config.ethernet.emplace();
  const auto source =
      std::ranges::find(status.parents, format_source_address(config), &ParentStatus::address);
  return source == status.parents.end() ? nullptr : &*source;
}

}  // namespace

std::uint16_t ManagedNode::get_port_count() const {
  std::uint16_t count = kUnicastPortNumber;
  for (const EthernetPortStatus& port : status.ethernet_ports)
    count = std::max(count, port.port_number);
  return count;
}

const EthernetPortStatus* ManagedNode::find_ethernet_port(std::uint16_t port_number) const {
  const auto port =
      std::ranges::find(status.ethernet_ports, port_number, &EthernetPortStatus::port_number);
  return port == status.ethernet_ports.end() ? nullptr : &*port;
}

std::uint16_t ManagedNode::find_upstream_port() const {
  for (const EthernetPortStatus& port : status.ethernet_ports) {
    if (port.role != EthernetRole::kClient) continue;
    const ParentStatus* const source = find_source(status, port);
    if (source != nullptr && source->active) return port.port_number;
  }
  return kUnicastPortNumber;
}

PortState ManagedNode::get_port_state(std::uint16_t port_number) const {
  if (config.role != Role::kGrandmaster && port_number == find_upstream_port()) {
    // phc2sys reads `kClient` as a statement that the port's PHC is synchronized.
    if (status.clock.state == ClockState::kLocked && (!phc_index || is_phc_steered))
      return PortState::kClient;
    return status.find_active_parent() != nullptr ? PortState::kUncalibrated
                                                  : PortState::kListening;
  }
  if (port_number == kUnicastPortNumber) {
    return status.serving && config.role != Role::kRadio ? PortState::kServer
                                                         : PortState::kListening;
  }
  const EthernetPortStatus* const port = find_ethernet_port(port_number);
  if (port == nullptr) return PortState::kDisabled;
  if (!port->has_link) return PortState::kFaulty;
  if (port->role == EthernetRole::kServer)
    return port->server.announced ? PortState::kServer : PortState::kListening;
  const ParentStatus* const source = find_source(status, *port);
  return source != nullptr && source->condition != SourceCondition::kNoResponse
             ? PortState::kPassive
             : PortState::kListening;
}

}  // namespace synctree
