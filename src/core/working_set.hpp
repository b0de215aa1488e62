// Lists of memory to prefetch, for a thread that runs more nodes than fit in its cache.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <span>

#include "core/prefetch.hpp"

namespace synctree {

/// Up to `kMaxLineCount` consecutive cache lines.
class LineRange {
 public:
  static constexpr std::size_t kMaxLineCount = 4;

  /// `address` is aligned to a cache line.
  LineRange(std::uintptr_t address, std::size_t line_count)
      : address_(address + (line_count - 1) * kCacheLineSize / kMaxLineCount) {}

  /// Repeats a line of a shorter range, which costs less than a branch.
  void prefetch_lines() const {
    const std::uintptr_t stride = address_ % kCacheLineSize;
    for (std::size_t index = 0; index < kMaxLineCount; ++index) {
      __builtin_prefetch(reinterpret_cast<const void*>(address_ + index * stride));
    }
    asm volatile("");  // As in `prefetch_bytes`.
  }

 private:
  /// Its offset in the first line is the stride that ends in the last line.
  std::uintptr_t address_;
};

/// The memory that a node's next run reads. It is listed while the node is still in the cache, so
/// that loading it later follows no pointers. A missing or outdated entry costs only time.
class WorkingSet {
 public:
  void add_range(const void* begin, const void* end) {
    if (begin == end) return;
    std::uintptr_t index = reinterpret_cast<std::uintptr_t>(begin) / kCacheLineSize;
    const std::uintptr_t last_index = (reinterpret_cast<std::uintptr_t>(end) - 1) / kCacheLineSize;
    for (; index <= last_index; index += LineRange::kMaxLineCount) {
      ranges_.emplace_back(index * kCacheLineSize,
                           std::min(last_index + 1 - index, LineRange::kMaxLineCount));
    }
  }
  void add_object(const auto& object) { add_range(&object, &object + 1); }
  void add_elements(const auto& vector) { add_range(vector.data(), vector.data() + vector.size()); }
  /// Adds the line that has the flag of an `std::optional`, or the size of a `static_vector`.
  void add_last_line(const auto& object) {
    add_object(std::as_bytes(std::span(&object, 1)).back());
  }

  [[nodiscard]] std::span<const LineRange> get_ranges() const {
    return {ranges_.data(), ranges_.size()};
  }

 private:
  boost::container::small_vector<LineRange, 128> ranges_;
};

}  // namespace synctree
