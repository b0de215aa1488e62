// A queue whose items become visible at a given true time.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "lab/model/scenario_time.hpp"

namespace synctree::lab {

/// `Item` has a member `ready_time`.
template <typename Item>
class DelayQueue {
 public:
  void push_item(Item item) {
    items_.push_back(std::move(item));
    std::ranges::push_heap(items_, std::greater{}, &Item::ready_time);
  }

  Item pop_item() {
    std::ranges::pop_heap(items_, std::greater{}, &Item::ready_time);
    Item item = std::move(items_.back());
    items_.pop_back();
    return item;
  }

  [[nodiscard]] const Item& get_next_item() const { return items_.front(); }
  [[nodiscard]] ScenarioTime get_ready_time() const {
    return items_.empty() ? kNever : items_.front().ready_time;
  }

  /// A full queue takes no more items, so that a program that does not read has bounded memory.
  [[nodiscard]] bool is_full() const { return items_.size() >= kCapacity; }

 private:
  static constexpr std::size_t kCapacity = 65'536;

  std::vector<Item> items_;
};

}  // namespace synctree::lab
