// The working sets of one host, by kind of run. Listing one costs as much as loading it.
#pragma once

#include <boost/container/static_vector.hpp>
#include <vector>

#include "core/working_set.hpp"
#include "lab/model/scenario_time.hpp"

namespace synctree::lab {

class WorkingSetCache {
 public:
  /// Returns the ranges for `key`, which are valid until the next call. If they are absent or have
  /// expired, `describe(WorkingSet&)` lists them.
  std::span<const LineRange> find_ranges(ScenarioTime time, std::uint32_t key, auto describe) {
    if (time >= expiry_ || entries_.size() == kMaxEntryCount) {
      expiry_ = time + kLifetime;
      entries_.clear();
      ranges_.clear();
    }
    auto entry = std::find_if(entries_.begin(), entries_.end(),
                              [key](const Entry& candidate) { return candidate.key == key; });
    if (entry == entries_.end()) {
      WorkingSet working_set;
      describe(working_set);
      const std::span<const LineRange> ranges = working_set.get_ranges();
      entry = entries_.insert(entry, {key, static_cast<std::uint16_t>(ranges_.size()),
                                      static_cast<std::uint16_t>(ranges.size())});
      ranges_.insert(ranges_.end(), ranges.begin(), ranges.end());
    }
    return std::span(ranges_).subspan(entry->offset, entry->size);
  }

 private:
  static constexpr Duration kLifetime = 4s;
  static constexpr std::size_t kMaxEntryCount = 12;

  struct Entry {
    std::uint32_t key;
    std::uint16_t offset;  ///< Into `ranges_`.
    std::uint16_t size;
  };

  ScenarioTime expiry_{};
  std::vector<LineRange> ranges_;
  boost::container::static_vector<Entry, kMaxEntryCount> entries_;
};

}  // namespace synctree::lab
