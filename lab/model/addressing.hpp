// The network address and clock identity of each node of a scenario.
#pragma once

#include <cstdint>
#include <optional>

#include "core/packet.hpp"
#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// The most nodes that a scenario may have after `count` and `radio_scale`.
inline constexpr std::uint32_t kMaxNodeCount = 1'000'000;

/// Node N has the network interface labN, whose PHC is /dev/ptpN.
inline constexpr const char* kInterfacePrefix = "lab";
/// The interface linkN shares that PHC and address, and receives the packets from node N instead.
/// Only these interfaces have packet sockets.
inline constexpr const char* kLinkInterfacePrefix = "link";

/// Node `i` has the IPv4 address `first_address` + `i`.
struct AddressPlan {
  std::uint32_t first_address = 0x7F100001;  ///< 127.16.0.1, in host byte order.
  std::uint16_t event_port = 319;

  [[nodiscard]] constexpr Endpoint make_endpoint(NodeIndex node) const {
    Endpoint endpoint{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF}, event_port};
    for (unsigned index = 0; index < 4; ++index) {
      endpoint.address[15 - index] = static_cast<std::uint8_t>((first_address + node) >> 8 * index);
    }
    return endpoint;
  }

  /// The result is at least the node count if `address` belongs to no node.
  [[nodiscard]] constexpr NodeIndex to_node_index(const IpAddress& address) const {
    std::uint32_t ipv4_address = 0;
    for (unsigned index = 12; index < 16; ++index) {
      ipv4_address = ipv4_address << 8 | address[index];
    }
    return ipv4_address - first_address;
  }
};

/// A locally administered EUI-64 prefix.
inline constexpr ClockIdentity kFirstClockIdentity = 0x020000FFFE000001;

[[nodiscard]] constexpr ClockIdentity to_clock_identity(NodeIndex node) {
  return kFirstClockIdentity + node;
}

/// Returns nothing for identity 0 and for an identity that belongs to no node of `scenario`.
[[nodiscard]] inline std::optional<NodeIndex> find_node(const Scenario& scenario,
                                                        ClockIdentity identity) {
  const ClockIdentity index = identity - kFirstClockIdentity;
  if (index >= scenario.nodes.size()) return std::nullopt;
  return static_cast<NodeIndex>(index);
}

}  // namespace synctree::lab
