// Ethernet, IPv4 and UDP headers for the paths that bypass the kernel's IP stack.
#pragma once

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <span>

#include "core/packet.hpp"

namespace synctree::bench {

// The link of bench/capacity/testbed.py. A product would have to follow the kernel's route and
// neighbour tables instead.
inline constexpr const char* kInterfaceName = "server";

/// Writes the frame for `packet` into `buffer`, and returns the used prefix.
std::span<std::uint8_t> build_frame(const Endpoint& source, const OutgoingPacket& packet,
                                    std::span<std::uint8_t> buffer);

/// Returns the packet in `frame`, if it is UDP to a port of `destination`.
[[nodiscard]] std::optional<IncomingPacket> parse_frame(const Endpoint& destination,
                                                        std::span<const std::uint8_t> frame);

}  // namespace synctree::bench
