#include "ptp/responder/deadline_heap.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

namespace synctree {
namespace {

RC_GTEST_PROP(DeadlineHeap, OrdersSlotsAsMultimapDoes, ()) {
  const auto draw_integer = [](int limit) {
    return *rc::gen::resize(100, rc::gen::inRange(0, limit));
  };
  DeadlineHeap heap;
  std::multimap<MonotonicTime, std::uint32_t> expected;
  for (int step = 0; step < 500; ++step) {
    const auto slot_index = static_cast<std::uint32_t>(draw_integer(64));
    const MonotonicTime deadline{draw_integer(20) * 1ms};
    const bool was_present =
        std::erase_if(expected, [&](const auto& entry) { return entry.second == slot_index; }) > 0;
    if (was_present && draw_integer(3) == 0) {
      heap.remove_slot(slot_index);
      continue;
    }
    was_present ? heap.set_deadline(slot_index, deadline) : heap.add_slot(slot_index, deadline);
    expected.emplace(deadline, slot_index);
    RC_ASSERT(heap.get_first_slot() == expected.begin()->second);
  }
  for (const auto& [deadline, slot_index] : expected) {
    RC_ASSERT(heap.get_first_slot() == slot_index && heap.get_first_deadline() == deadline);
    heap.remove_slot(slot_index);
  }
  RC_ASSERT(heap.is_empty());
}

}  // namespace
}  // namespace synctree
