// Cache prefetch hints, for a thread that runs more nodes than fit in its cache.
#pragma once

#include <boost/container/static_vector.hpp>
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

/// The memory that a node's next tick reads. It is listed while the node is still in the cache, so
/// that loading it later follows no pointers. An entry that has been freed since is harmless.
class WorkingSet {
 public:
  void add_range(const void* begin, const void* end) {
    const auto* first = static_cast<const std::byte*>(begin);
    const auto* last = static_cast<const std::byte*>(end);
    if (first != last && ranges_.size() < kMaxRangeCount) ranges_.emplace_back(first, last);
  }
  void add_object(const auto& object) { add_range(&object, &object + 1); }
  void clear() { ranges_.clear(); }

  /// No range is empty.
  [[nodiscard]] std::span<const std::span<const std::byte>> get_ranges() const {
    return {ranges_.data(), ranges_.size()};
  }

 private:
  static constexpr std::size_t kMaxRangeCount = 40;

  boost::container::static_vector<std::span<const std::byte>, kMaxRangeCount> ranges_;
};

}  // namespace synctree
