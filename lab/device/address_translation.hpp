// Converts between nodes, the addresses that programs use and those that the kernel sees.
#pragma once

#include <netinet/in.h>

#include <cstring>
#include <optional>

#include "lab/device/device.hpp"
#include "lab/shared_state/host_ports.hpp"

namespace synctree::lab {

/// The result is at least the node count if `address` belongs to no node.
[[nodiscard]] inline NodeIndex to_node_index(const sockaddr_in& address) {
  const AddressPlan& plan = get_device().get_state().get_run_settings().addresses;
  return ntohl(address.sin_addr.s_addr) - plan.first_address;
}

/// `port` is in network byte order.
[[nodiscard]] inline sockaddr_in make_node_address(NodeIndex node, in_port_t port) {
  return make_socket_address(get_device().get_state().get_run_settings().addresses, node, port);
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
  address.sin_port = to_host_port(to_node_index(address), address.sin_port);
  return address;
}

[[nodiscard]] inline sockaddr_in to_program_address(sockaddr_in address) {
  address.sin_port = to_program_port(to_node_index(address), address.sin_port);
  return address;
}

/// Above the indices of real interfaces.
[[nodiscard]] constexpr int to_interface_index(NodeIndex node) {
  return 1'000'000 + static_cast<int>(node);
}

[[nodiscard]] constexpr int to_link_interface_index(NodeIndex peer) {
  return to_interface_index(kMaxNodeCount + peer);
}

/// Returns the EUI-48 address from which IEEE 1588-2008 derives the node's clock identity.
[[nodiscard]] constexpr std::array<std::uint8_t, 6> to_mac_address(NodeIndex node) {
  std::array<std::uint8_t, 6> address{};
  std::ranges::transform(std::array{56, 48, 40, 16, 8, 0}, address.begin(),
                         [node](int shift) { return to_clock_identity(node) >> shift; });
  return address;
}

}  // namespace synctree::lab
