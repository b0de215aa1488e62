// A hash table for keys that are already uniformly distributed.
#pragma once

#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

#include "core/prefetch.hpp"

namespace synctree {

/// Open-addressed, because a lookup in std::unordered_map follows pointers that cannot be
/// prefetched. Adding or erasing an entry moves the others.
template <typename Value>
class NonceTable {
 public:
  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] bool has_value(std::uint64_t nonce) const {
    return size_ > 0 && slots_[find_index(nonce)].is_used;
  }
  /// Returns null if `nonce` has no entry.
  [[nodiscard]] Value* find_value(std::uint64_t nonce) {
    if (size_ == 0) return nullptr;
    Slot& slot = slots_[find_index(nonce)];
    return slot.is_used ? &slot.value : nullptr;
  }
  void prefetch_value(std::uint64_t nonce) const {
    if (size_ > 0) prefetch_object(slots_[nonce & (slots_.size() - 1)]);
  }

  /// `nonce` must have no entry.
  Value& add_value(std::uint64_t nonce) {
    if (2 * ++size_ > slots_.size()) rebuild_slots();
    Slot& slot = slots_[find_index(nonce)];
    slot.nonce = nonce;
    slot.is_used = true;
    return slot.value;
  }
  /// Erases each value for which `predicate`, which may modify it, returns true. Returns how many.
  std::size_t erase_values(const auto& predicate) {
    const std::size_t previous_size = size_;
    for (Slot& slot : slots_) {
      if (!slot.is_used || !predicate(slot.value)) continue;
      slot.is_used = false;
      --size_;
    }
    if (size_ < previous_size) rebuild_slots();
    return previous_size - size_;
  }

 private:
  struct Slot {
    std::uint64_t nonce = 0;
    bool is_used = false;
    Value value{};
  };

  /// Returns the index of the entry of `nonce`, or of the empty slot for it.
  [[nodiscard]] std::size_t find_index(std::uint64_t nonce) const {
    const std::size_t mask = slots_.size() - 1;
    std::size_t index = nonce & mask;
    while (slots_[index].is_used && slots_[index].nonce != nonce) index = (index + 1) & mask;
    return index;
  }
  void rebuild_slots() {
    for (Slot& slot : std::exchange(slots_, std::vector<Slot>(std::bit_ceil(2 * size_)))) {
      if (slot.is_used) slots_[find_index(slot.nonce)] = std::move(slot);
    }
  }

  std::vector<Slot> slots_;  ///< At most half full. Its size is a power of two.
  std::size_t size_ = 0;
};

}  // namespace synctree
