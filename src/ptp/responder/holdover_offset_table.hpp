// The recent holdover offsets of one server's clients.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "core/holdover_offset.hpp"

namespace synctree {

/// Keeps only the offsets from the highest root.
class HoldoverOffsetTable {
 public:
  void add_offset(MonotonicTime now, const HoldoverOffset& offset) {
    std::erase_if(entries_, [&](const Entry& entry) {
      return entry.expiry <= now || entry.offset.root_time < offset.root_time;
    });
    if (!entries_.empty() && offset.root_time < entries_.front().offset.root_time) return;
    if (entries_.size() == kMaxCount) entries_.erase(entries_.begin());
    entries_.push_back({offset, now + kTimeout});
  }

  /// Returns the median of the unexpired offsets.
  [[nodiscard]] std::optional<HoldoverOffset> find_median(MonotonicTime now) const {
    std::vector<HoldoverOffset> offsets;
    for (const Entry& entry : entries_) {
      if (entry.expiry > now) offsets.push_back(entry.offset);
    }
    if (offsets.empty()) return std::nullopt;
    const auto median = offsets.begin() + std::ssize(offsets) / 2;
    std::ranges::nth_element(offsets, median, {}, &HoldoverOffset::offset_ns);
    return *median;
  }

 private:
  static constexpr std::size_t kMaxCount = 32;
  /// Outlasts one lost request.
  static constexpr Duration kTimeout = 2500ms;

  struct Entry {
    HoldoverOffset offset;
    MonotonicTime expiry;
  };

  std::vector<Entry> entries_;  ///< The oldest first.
};

}  // namespace synctree
