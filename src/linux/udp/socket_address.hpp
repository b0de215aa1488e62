// Conversion between IP addresses and the kernel's socket addresses.
#pragma once

#include <netinet/in.h>

#include <algorithm>
#include <cstring>

#include "core/packet.hpp"

namespace synctree {

inline constexpr std::array<std::uint8_t, 12> kIpv4MappedPrefix{0, 0, 0, 0, 0,    0,
                                                                0, 0, 0, 0, 0xFF, 0xFF};

inline constexpr IpAddress kIpv4AnyAddress{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF};

/// Returns AF_INET for an IPv4-mapped `address`, else AF_INET6.
[[nodiscard]] inline sa_family_t get_address_family(const IpAddress& address) {
  return std::equal(kIpv4MappedPrefix.begin(), kIpv4MappedPrefix.end(), address.begin()) ? AF_INET
                                                                                         : AF_INET6;
}

[[nodiscard]] inline std::uint16_t get_port(const Endpoint& endpoint, Channel channel) {
  return endpoint.event_port + (channel == Channel::kEvent ? 0 : 1);
}

union SocketAddress {
  sockaddr generic;
  sockaddr_in ipv4;
  sockaddr_in6 ipv6;

  /// The address must be IPv4-mapped if `family` is AF_INET.
  [[nodiscard]] static SocketAddress create(sa_family_t family, const Endpoint& endpoint,
                                            Channel channel) {
    const IpAddress& address = endpoint.address;
    const std::uint16_t port = synctree::get_port(endpoint, channel);
    SocketAddress result{};
    if (family == AF_INET) {
      result.ipv4 = {.sin_family = AF_INET, .sin_port = htons(port)};
      std::memcpy(&result.ipv4.sin_addr, &address[kIpv4MappedPrefix.size()], sizeof(in_addr));
    } else {
      result.ipv6 = {.sin6_family = AF_INET6,
                     .sin6_port = htons(port),
                     .sin6_scope_id = endpoint.interface_index};
      std::memcpy(&result.ipv6.sin6_addr, address.data(), address.size());
    }
    return result;
  }

  [[nodiscard]] socklen_t get_size() const {
    return generic.sa_family == AF_INET ? sizeof(ipv4) : sizeof(ipv6);
  }

  [[nodiscard]] std::uint16_t get_port() const {
    return ntohs(generic.sa_family == AF_INET ? ipv4.sin_port : ipv6.sin6_port);
  }

  /// Returns the interface index of a link-local IPv6 address, and otherwise 0.
  [[nodiscard]] std::uint32_t get_scope_id() const {
    return generic.sa_family == AF_INET ? 0 : ipv6.sin6_scope_id;
  }

  [[nodiscard]] IpAddress get_ip_address() const {
    IpAddress address{};
    if (generic.sa_family == AF_INET) {
      std::ranges::copy(kIpv4MappedPrefix, address.begin());
      std::memcpy(&address[kIpv4MappedPrefix.size()], &ipv4.sin_addr, sizeof(in_addr));
    } else {
      std::memcpy(address.data(), &ipv6.sin6_addr, address.size());
    }
    return address;
  }
};

}  // namespace synctree
