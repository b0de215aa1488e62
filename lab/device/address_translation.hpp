// Programs use the privileged PTP and NTP ports; the kernel sees unprivileged ones.
#pragma once

#include <netinet/in.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "lab/device/device.hpp"

namespace synctree::lab {

inline constexpr std::array<std::uint16_t, 3> kTranslatedPorts{319, 320, 123};

/// Returns the first of the host ports that stand for `kTranslatedPorts` on `node`. The ports vary
/// between nodes, because for a packet to a crashed node the kernel searches every socket that has
/// the same port number.
[[nodiscard]] constexpr unsigned get_first_host_port(NodeIndex node) {
  constexpr unsigned kFirstHostPort = 26'000;  // Below the kernel's ephemeral range.
  constexpr unsigned kPortGroupCount = 256;
  return kFirstHostPort + node % kPortGroupCount * unsigned{kTranslatedPorts.size()};
}

/// The result is at least the node count if `address` belongs to no node.
[[nodiscard]] inline NodeIndex to_node_index(const sockaddr_in& address) {
  const AddressPlan& plan = get_device().get_state().get_run_settings().addresses;
  return ntohl(address.sin_addr.s_addr) - plan.first_address;
}

/// `port` is in network byte order.
[[nodiscard]] inline sockaddr_in make_node_address(NodeIndex node, in_port_t port) {
  const AddressPlan& plan = get_device().get_state().get_run_settings().addresses;
  return {AF_INET, port, {htonl(plan.first_address + node)}};
}

/// Returns nothing if `address` is null, truncated or of another family.
[[nodiscard]] inline std::optional<sockaddr_in> read_ipv4_address(const void* address,
                                                                  socklen_t size) {
  sockaddr_in result{};
  if (address != nullptr && size >= sizeof result) std::memcpy(&result, address, sizeof result);
  if (result.sin_family != AF_INET) return std::nullopt;
  return result;
}

[[nodiscard]] inline sockaddr_in to_host_address(sockaddr_in address) {
  const auto* position = std::ranges::find(kTranslatedPorts, ntohs(address.sin_port));
  if (position != kTranslatedPorts.end()) {
    address.sin_port =
        htons(get_first_host_port(to_node_index(address)) + (position - kTranslatedPorts.begin()));
  }
  return address;
}

[[nodiscard]] inline sockaddr_in to_program_address(sockaddr_in address) {
  const unsigned port_index = ntohs(address.sin_port) - get_first_host_port(to_node_index(address));
  if (port_index < kTranslatedPorts.size()) address.sin_port = htons(kTranslatedPorts[port_index]);
  return address;
}

/// Above the indices of real interfaces.
[[nodiscard]] constexpr int to_interface_index(NodeIndex node) {
  return 1'000'000 + static_cast<int>(node);
}

}  // namespace synctree::lab
