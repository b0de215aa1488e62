// A hash function for endpoints.
#pragma once

#include <bit>
#include <cstdint>

#include "core/packet.hpp"

namespace synctree {

/// Seeded, so that the addresses that collide differ between processes. It is not cryptographic.
struct EndpointHash {
  std::uint64_t seed = 0;

  std::uint64_t operator()(const Endpoint& endpoint) const noexcept {
    const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(endpoint.address);
    return mix_bits(mix_bits(mix_bits(seed ^ words[0]) ^ words[1]) ^ endpoint.event_port);
  }

 private:
  static std::uint64_t mix_bits(std::uint64_t value) {
    constexpr std::uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
    value = (value ^ value >> 32U) * kGoldenRatio;
    return value ^ value >> 32U;
  }
};

}  // namespace synctree
