// Matches an address against a list of networks.
#pragma once

#include <endian.h>

#include <algorithm>
#include <bit>
#include <span>

#include "core/packet.hpp"

namespace synctree {

__extension__ using AddressNumber = unsigned __int128;

[[nodiscard]] inline AddressNumber to_address_number(const IpAddress& address) {
  const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(address);
  return AddressNumber{be64toh(words[0])} << 64U | be64toh(words[1]);
}

[[nodiscard]] inline AddressNumber compute_host_mask(const IpNetwork& network) {
  constexpr unsigned kBitCount = 128;
  return network.prefix_length >= kBitCount ? 0 : ~AddressNumber{0} >> network.prefix_length;
}

[[nodiscard]] inline bool contains_address(std::span<const IpNetwork> networks,
                                           const IpAddress& address) {
  return std::ranges::any_of(networks, [&](const IpNetwork& network) {
    return (to_address_number(network.address) ^ to_address_number(address)) <=
           compute_host_mask(network);
  });
}

}  // namespace synctree
