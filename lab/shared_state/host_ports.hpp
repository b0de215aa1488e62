// Programs use the privileged PTP and NTP ports; the kernel sees unprivileged ones.
#pragma once

#include <netinet/in.h>

#include <algorithm>
#include <array>

#include "lab/model/addressing.hpp"

namespace synctree::lab {

inline constexpr std::array<std::uint16_t, 3> kTranslatedPorts{319, 320, 123};
/// Radio hosts and the gateway send and receive bundles on this port.
inline constexpr std::uint16_t kBundlePort = 25'998;
/// Stands for both ports of an Ethernet frame in a bundle. No socket has it.
inline constexpr std::uint16_t kFramePort = 1;

/// Returns the first of the host ports that stand for `kTranslatedPorts` on `node`. The ports vary
/// between nodes, because for a packet to a crashed node the kernel searches every socket that has
/// the same port number.
[[nodiscard]] constexpr unsigned get_first_host_port(NodeIndex node) {
  constexpr unsigned kFirstHostPort = 26'000;  // Below the kernel's ephemeral range.
  constexpr unsigned kPortGroupCount = 256;
  return kFirstHostPort + node % kPortGroupCount * unsigned{kTranslatedPorts.size()};
}

// Each `in_port_t` is in network byte order.

[[nodiscard]] inline in_port_t to_host_port(NodeIndex node, in_port_t program_port) {
  const auto* position = std::ranges::find(kTranslatedPorts, ntohs(program_port));
  if (position == kTranslatedPorts.end()) return program_port;
  return htons(get_first_host_port(node) + (position - kTranslatedPorts.begin()));
}

[[nodiscard]] inline in_port_t to_program_port(NodeIndex node, in_port_t host_port) {
  const unsigned port_index = ntohs(host_port) - get_first_host_port(node);
  return port_index < kTranslatedPorts.size() ? htons(kTranslatedPorts[port_index]) : host_port;
}

[[nodiscard]] inline sockaddr_in make_socket_address(const AddressPlan& plan, NodeIndex node,
                                                     in_port_t port) {
  return {AF_INET, port, {htonl(plan.first_address + node)}};
}

/// The gateway has the address before that of the first node.
[[nodiscard]] inline sockaddr_in make_gateway_address(const AddressPlan& plan) {
  return {AF_INET, htons(kBundlePort), {htonl(plan.first_address - 1)}};
}

}  // namespace synctree::lab
