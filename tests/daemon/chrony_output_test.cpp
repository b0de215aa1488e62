#include "daemon/chrony_output.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

constexpr Duration kNoon = 20'000 * 24h + 12h;
constexpr double kBudgetNs = 5000;
constexpr TimeProperties kKnownUtc{.leap61 = true, .current_utc_offset_valid = true};

ClockReading make_reading(Duration utc_time, ClockState state = ClockState::kLocked) {
  return {.time = ReferenceTime{utc_time + 37s}, .state = state};
}

TEST(ChronySample, OffsetIsUtcMinusSystemTime) {
  const auto sample = make_chrony_sample(kNoon + 2500ns, make_reading(kNoon), kKnownUtc, kBudgetNs);
  ASSERT_TRUE(sample);
  EXPECT_EQ(sample->system_time.tv_sec, kNoon / 1s);
  EXPECT_EQ(sample->system_time.tv_usec, 2);
  EXPECT_DOUBLE_EQ(sample->offset_s, -2500e-9);
  EXPECT_EQ(sample->leap_indicator, 1);
}

TEST(ChronySample, IsSentInHoldoverOnlyWithinTheBudget) {
  ClockReading reading = make_reading(kNoon, ClockState::kHoldover);
  reading.bound_ns = kBudgetNs;
  EXPECT_TRUE(make_chrony_sample(kNoon, reading, kKnownUtc, kBudgetNs));
  reading.bound_ns += 1;
  EXPECT_FALSE(make_chrony_sample(kNoon, reading, kKnownUtc, kBudgetNs));
}

TEST(ChronySample, IsWithheldWithUnknownUtcAndAroundMidnight) {
  EXPECT_FALSE(make_chrony_sample(kNoon, make_reading(kNoon), {}, kBudgetNs));
  EXPECT_FALSE(make_chrony_sample(kNoon + 12h, make_reading(kNoon + 12h), kKnownUtc, kBudgetNs));
}

}  // namespace
}  // namespace synctree
