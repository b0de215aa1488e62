#include "ptp/wire/nonce_table.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

constexpr std::uint64_t kEntryCount = 100;

/// All results select the last slot, so every search collides and wraps around.
std::uint64_t make_nonce(std::uint64_t index) { return index << 32U | UINT32_MAX; }

TEST(NonceTableTest, FindsCollidingEntriesAfterGrowthAndErasure) {
  NonceTable<std::uint64_t> table;
  for (std::uint64_t index = 0; index < kEntryCount; ++index)
    table.add_value(make_nonce(index)) = index;

  EXPECT_EQ(table.erase_values([](std::uint64_t value) { return value % 2 == 0; }), 50U);

  EXPECT_EQ(table.get_size(), 50U);
  for (std::uint64_t index = 0; index < kEntryCount; ++index) {
    const std::uint64_t* const value = table.find_value(make_nonce(index));
    EXPECT_EQ(table.has_value(make_nonce(index)), index % 2 == 1);
    EXPECT_EQ(value == nullptr ? 0 : *value, index % 2 == 1 ? index : 0);
  }
}

TEST(NonceTableTest, AddsDefaultValueInPlaceOfErasedOne) {
  NonceTable<int> table;
  EXPECT_EQ(table.find_value(0), nullptr);
  table.add_value(0) = 1;
  EXPECT_TRUE(table.has_value(0));

  EXPECT_EQ(table.erase_values([](int /*value*/) { return true; }), 1U);

  EXPECT_FALSE(table.has_value(0));
  EXPECT_EQ(table.add_value(0), 0);
}

}  // namespace
}  // namespace synctree
