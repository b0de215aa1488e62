// A node as the clock and the ports of IEEE 1588.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "node/node_config.hpp"
#include "node/node_status.hpp"
#include "ptp/wire/port_state.hpp"

namespace synctree {

inline constexpr std::uint16_t kUnicastPortNumber = 1;

struct ManagedNode {
  const NodeConfig& config;
  NodeStatus status;
  std::string interface_name;    ///< Of the unicast port.
  std::optional<int> phc_index;  ///< Absent with software timestamps.
  bool is_phc_steered = false;

  /// Ports are numbered from 1 to this. A number that a reload has freed is `kDisabled`.
  [[nodiscard]] std::uint16_t get_port_count() const;
  [[nodiscard]] const EthernetPortStatus* find_ethernet_port(std::uint16_t port_number) const;
  /// Returns the port of the active parent, or else the unicast port.
  [[nodiscard]] std::uint16_t find_upstream_port() const;
  /// A relay is a client and a server on the unicast port. That has the state of its client side,
  /// unless the node follows an Ethernet port.
  [[nodiscard]] PortState get_port_state(std::uint16_t port_number = kUnicastPortNumber) const;
  [[nodiscard]] bool is_client_only() const {
    return config.role == Role::kRadio && !config.has_ethernet_port(EthernetRole::kServer);
  }
};

}  // namespace synctree
