// Loads the next hosts' memory in portions, between the steps of the host that is running.
#pragma once

#include <algorithm>
#include <limits>
#include <span>

#include "lab/model/working_set.hpp"

namespace synctree::lab {

class Prefetcher {
 public:
  /// Replaces what is pending. `later_ranges` must not change until `load_remainder`.
  void set_ranges(LineRange first_range, std::span<const LineRange> later_ranges) {
    range_ = first_range;
    later_ranges_ = later_ranges;
  }

  void load_portion() { load_bytes(kPortionSize); }
  void load_remainder() { load_bytes(std::numeric_limits<std::size_t>::max()); }

 private:
  /// About the misses that a core keeps in flight. It stalls on any further prefetch.
  static constexpr std::size_t kPortionSize = 28 * kCacheLineSize;

  void load_bytes(std::size_t byte_count) {
    LineRange range = range_;
    while (byte_count > 0) {
      if (range.begin == range.end) {
        if (later_ranges_.empty()) break;
        range = later_ranges_.front();
        later_ranges_ = later_ranges_.subspan(1);
      }
      const std::size_t size = std::min(range.end - range.begin, byte_count);
      prefetch_lines({range.begin, range.begin + size});
      range.begin += size;
      byte_count -= size;
    }
    range_ = range;
  }

  LineRange range_;
  std::span<const LineRange> later_ranges_;
};

}  // namespace synctree::lab
