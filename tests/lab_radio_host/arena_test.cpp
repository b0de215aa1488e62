#include "lab/radio_host/arena.hpp"

#include <gtest/gtest.h>

#include <string>

namespace synctree::lab {
namespace {

bool contains_text(const Arena& arena, const std::string& text) {
  const std::span<const std::byte> used_bytes = arena.get_used_bytes();
  const std::less_equal<const void*> is_ordered;
  return is_ordered(used_bytes.data(), text.data()) && is_ordered(&text.back(), &used_bytes.back());
}

std::string allocate_text(Arena& arena, std::size_t size) {
  const Arena::Scope scope(arena);
  std::string text(size, 'x');
  return text;
}

TEST(Arena, HoldsOnlyTheAllocationsOfItsScope) {
  Arena& first_arena = Arena::create_arena();
  Arena& second_arena = Arena::create_arena();
  const std::string first_text = allocate_text(first_arena, 1000);
  const std::string second_text = allocate_text(second_arena, 1000);
  const std::string unscoped_text(1000, 'x');
  EXPECT_TRUE(contains_text(first_arena, first_text));
  EXPECT_TRUE(contains_text(second_arena, second_text));
  EXPECT_FALSE(contains_text(first_arena, second_text));
  EXPECT_FALSE(contains_text(second_arena, unscoped_text));
}

TEST(Arena, ReusesBlocksThatAreFreedOutsideItsScope) {
  Arena& arena = Arena::create_arena();
  for (int index = 0; index < 1000; ++index) {
    ASSERT_TRUE(contains_text(arena, allocate_text(arena, 1000)));
  }
  EXPECT_LT(arena.get_used_bytes().size(), 2000);
}

TEST(Arena, OverflowsToMallocAndNotIntoTheNextArena) {
  Arena& arena = Arena::create_arena();
  Arena& next_arena = Arena::create_arena();
  std::vector<std::string> texts(10'000);
  for (std::string& text : texts) {
    text = allocate_text(arena, 21);
    ASSERT_EQ(reinterpret_cast<std::uintptr_t>(text.data()) % alignof(std::max_align_t), 0);
  }
  EXPECT_TRUE(contains_text(arena, texts.front()));
  EXPECT_FALSE(contains_text(arena, texts.back()));
  EXPECT_LT(&arena.get_used_bytes().back(), next_arena.get_used_bytes().data());
}

}  // namespace
}  // namespace synctree::lab
