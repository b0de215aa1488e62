#include "source/root_alignment.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

constexpr ReferenceTime kNow{1000s};
constexpr Label kLabel{kNow - 100s, 1};
constexpr HoldoverOffset kOffset{kNow - 99s, 400};

double update_rate_ppb(RootAlignment& alignment, const std::optional<HoldoverOffset>& offset,
                       double radius_ns = 2000, bool is_root = true) {
  alignment.set_client_offset(offset);
  return alignment.update_rate_ppb({}, is_root, kLabel,
                                   {{}, kNow, Interval{}.widen(radius_ns), {}, {}});
}

TEST(RootAlignment, ProportionalRateEndsWithTheOffset) {
  RootAlignment alignment;
  EXPECT_EQ(update_rate_ppb(alignment, kOffset), 10);
  EXPECT_EQ(update_rate_ppb(alignment, HoldoverOffset{kOffset.root_time, 1e30F}), 90);
  EXPECT_EQ(update_rate_ppb(alignment, std::nullopt), -100);
}

TEST(RootAlignment, OnlyAWideRootFollowsAHigherFrozenLabel) {
  RootAlignment alignment;
  EXPECT_EQ(update_rate_ppb(alignment, kOffset, 1400), 0);
  EXPECT_EQ(update_rate_ppb(alignment, kOffset, 2000, false), 0);
  EXPECT_EQ(update_rate_ppb(alignment, HoldoverOffset{kLabel.origin_time, 400}), 0);
  EXPECT_EQ(update_rate_ppb(alignment, HoldoverOffset{kNow, 400}), 0);
}

}  // namespace
}  // namespace synctree
