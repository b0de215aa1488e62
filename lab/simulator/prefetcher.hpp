// Loads the next host's memory in portions, between the steps of the host that is running.
#pragma once

#include <algorithm>
#include <span>

#include "core/working_set.hpp"
namespace synctree::lab {

class Prefetcher {
 public:
  /// Replaces what is pending. `ranges` must not change until `load_remainder`.
  void set_ranges(std::span<const LineRange> ranges) { ranges_ = ranges; }

  void load_portion() { load_ranges(std::min(kPortionRangeCount, ranges_.size())); }
  void load_remainder() { load_ranges(ranges_.size()); }

 private:
  /// About the misses that a core keeps in flight. It stalls on any further prefetch.
  static constexpr std::size_t kPortionRangeCount = 8;

  void load_ranges(std::size_t range_count) {
    for (const LineRange range : ranges_.first(range_count)) range.prefetch_lines();
    ranges_ = ranges_.subspan(range_count);
  }

  std::span<const LineRange> ranges_;
};

}  // namespace synctree::lab
