// Matches an address against a list of networks.
#pragma once

#include <algorithm>
#include <span>

#include "core/packet.hpp"

namespace synctree {

[[nodiscard]] inline bool contains_address(std::span<const IpNetwork> networks,
                                           const IpAddress& address) {
  return std::ranges::any_of(networks, [&](const IpNetwork& network) {
    for (std::size_t index = 0; index < address.size(); ++index) {
      const int bit_count = std::clamp(network.prefix_length - 8 * static_cast<int>(index), 0, 8);
      if ((network.address[index] ^ address[index]) >> (8 - bit_count) != 0) return false;
    }
    return true;
  });
}

}  // namespace synctree
