// Lists of memory to prefetch, for a thread that runs more nodes than fit in its cache.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <span>

#include "core/prefetch.hpp"

namespace synctree::lab {

/// Consecutive cache lines. Both ends are aligned addresses.
struct LineRange {
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;

  [[nodiscard]] static LineRange from_addresses(const void* begin, const void* end) {
    constexpr std::uintptr_t kOffsetMask = kCacheLineSize - 1;
    return {reinterpret_cast<std::uintptr_t>(begin) & ~kOffsetMask,
            (reinterpret_cast<std::uintptr_t>(end) + kOffsetMask) & ~kOffsetMask};
  }
};

inline void prefetch_lines(LineRange range) {
  for (std::uintptr_t address = range.begin; address < range.end; address += kCacheLineSize) {
    __builtin_prefetch(
        reinterpret_cast<const void*>(address));  // NOLINT(performance-no-int-to-ptr)
  }
  asm volatile("");
}

/// The memory that a node's next tick reads. It is listed while the node is still in the cache, so
/// that loading it later follows no pointers. An entry that has been freed since is harmless.
class WorkingSet {
 public:
  void add_range(const void* begin, const void* end) {
    if (begin == end) return;
    const LineRange range = LineRange::from_addresses(begin, end);
    if (!ranges_.empty() && ranges_.back().begin <= range.begin &&
        range.begin <= ranges_.back().end) {
      ranges_.back().end = std::max(ranges_.back().end, range.end);
    } else if (ranges_.size() < kMaxRangeCount) {
      ranges_.push_back(range);
    }
  }
  void add_object(const auto& object) { add_range(&object, &object + 1); }
  void clear() { ranges_.clear(); }

  /// No range is empty.
  [[nodiscard]] std::span<const LineRange> get_ranges() const {
    return {ranges_.data(), ranges_.size()};
  }

 private:
  static constexpr std::size_t kMaxRangeCount = 4;

  boost::container::static_vector<LineRange, kMaxRangeCount> ranges_;
};

}  // namespace synctree::lab
