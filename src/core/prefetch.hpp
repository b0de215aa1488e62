// Cache prefetch hints.
#pragma once

#include <cstddef>
#include <span>

namespace synctree {

inline constexpr std::size_t kCacheLineSize = 64;

/// Starts loading `bytes`, which must not be empty.
inline void prefetch_bytes(std::span<const std::byte> bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) {
    __builtin_prefetch(&bytes[offset]);
  }
  __builtin_prefetch(&bytes.back());
  // Without a side effect, GCC removes the calls of a function that only prefetches.
  asm volatile("");
}

inline void prefetch_object(const auto& object) {
  prefetch_bytes(std::as_bytes(std::span(&object, 1)));
}

}  // namespace synctree
