// Orders the slots of a table by their deadlines.
#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "core/time.hpp"

namespace synctree {

/// A 4-ary heap in two dense arrays. A tree, or a mutable heap of Boost, has a cache miss at each
/// level, and a standard client moves its deadline at every Sync. Of equal deadlines, the one that
/// was set first is earlier.
class DeadlineHeap {
 public:
  /// `slot_index` must not be in the heap.
  void add_slot(std::uint32_t slot_index, MonotonicTime deadline) {
    if (slot_index >= positions_.size()) positions_.resize(slot_index + 1);
    entries_.emplace_back();
    restore_order(entries_.size() - 1, {deadline, update_count_++, slot_index});
  }
  void set_deadline(std::uint32_t slot_index, MonotonicTime deadline) {
    restore_order(positions_[slot_index], {deadline, update_count_++, slot_index});
  }
  void remove_slot(std::uint32_t slot_index) {
    const Entry last = entries_.back();
    entries_.pop_back();
    if (last.slot_index != slot_index) restore_order(positions_[slot_index], last);
  }

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  /// These two require an entry.
  [[nodiscard]] MonotonicTime get_first_deadline() const { return entries_.front().deadline; }
  [[nodiscard]] std::uint32_t get_first_slot() const { return entries_.front().slot_index; }

 private:
  static constexpr std::size_t kArity = 4;

  struct Entry {
    MonotonicTime deadline;
    std::uint32_t update_index = 0;  ///< A wraparound only reorders equal deadlines.
    std::uint32_t slot_index = 0;

    friend bool operator<(const Entry& left, const Entry& right) {
      return std::tie(left.deadline, left.update_index) <
             std::tie(right.deadline, right.update_index);
    }
  };

  /// Replaces the entry at `position` with `entry`, and moves that up or down.
  void restore_order(std::size_t position, Entry entry) {
    const auto fill_from = [&](std::size_t source_position) {
      store_entry(position, entries_[source_position]);
      position = source_position;
    };
    while (position > 0 && entry < entries_[(position - 1) / kArity])
      fill_from((position - 1) / kArity);
    while (kArity * position + 1 < entries_.size()) {
      const Entry* const children = &entries_[kArity * position + 1];
      const Entry* const child = std::min_element(
          children, children + std::min(kArity, entries_.size() - (kArity * position + 1)));
      if (!(*child < entry)) break;
      fill_from(child - entries_.data());
    }
    store_entry(position, entry);
  }

  void store_entry(std::size_t position, const Entry& entry) {
    entries_[position] = entry;
    positions_[entry.slot_index] = static_cast<std::uint32_t>(position);
  }

  std::vector<Entry> entries_;
  std::vector<std::uint32_t> positions_;  ///< In `entries_`, by slot index.
  std::uint32_t update_count_ = 0;
};

}  // namespace synctree
