// Detects damage to the clock page. Every read computes it, so its multiplications are independent.
#pragma once

#include <cstdint>
#include <cstring>

namespace synctree {

/// Part of the page format. Each of `fields` has at most 8 bytes, and no padding.
[[nodiscard]] inline std::uint64_t compute_field_checksum(const auto&... fields) {
  constexpr std::uint64_t kMultiplier = 0x9E3779B97F4A7C15;  // 2^64 divided by the golden ratio.
  std::uint64_t checksum = 0;
  std::uint64_t key = 0;
  const auto add_field = [&](const auto& field) {
    std::uint64_t word = 0;
    static_assert(sizeof field <= sizeof word);
    std::memcpy(&word, &field, sizeof field);
    key += kMultiplier;
    word = (word ^ word >> 32U ^ key) * kMultiplier;
    checksum += word ^ word >> 32U;
  };
  (add_field(fields), ...);
  return checksum;
}

}  // namespace synctree
