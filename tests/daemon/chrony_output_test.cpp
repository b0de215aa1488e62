#include "daemon/output/chrony_output.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

constexpr Duration kNoon = 20'000 * 24h + 12h;
constexpr double kBudgetNs = 5000;
constexpr TimeProperties kKnownUtc{.leap61 = true, .current_utc_offset_valid = true};
constexpr ClockRecord kRecord{
    .base_time = ReferenceTime{kNoon}, .phase_budget_ns = kBudgetNs, .time_properties = kKnownUtc};

ClockReading make_reading(Duration utc_time, ClockState state = ClockState::kLocked) {
  return {.time = ReferenceTime{utc_time + 37s}, .state = state};
}

TEST(ChronySample, OffsetIsUtcMinusSystemTime) {
  const auto sample = make_chrony_sample(kNoon + 2500ns, make_reading(kNoon), kRecord);
  ASSERT_TRUE(sample);
  EXPECT_EQ(sample->system_time.tv_sec, kNoon / 1s);
  EXPECT_EQ(sample->system_time.tv_usec, 2);
  EXPECT_DOUBLE_EQ(sample->offset_s, -2500e-9);
  EXPECT_EQ(sample->leap_indicator, 1);
}

TEST(ChronySample, IsSentInHoldoverOnlyWithinTheBudget) {
  ClockReading reading = make_reading(kNoon, ClockState::kHoldover);
  reading.bound_ns = kBudgetNs;
  EXPECT_TRUE(make_chrony_sample(kNoon, reading, kRecord));
  reading.bound_ns += 1;
  EXPECT_FALSE(make_chrony_sample(kNoon, reading, kRecord));
}

TEST(ChronySample, IsWithheldIfAPossibleJumpExceedsTheBudget) {
  PageSample sample;
  sample.record = kRecord;
  sample.record.has_locked = true;
  sample.oscillator_time = kRecord.activation_time;
  sample.jump_error_ns = kBudgetNs / 2;
  EXPECT_TRUE(make_chrony_sample(kNoon, sample));
  sample.jump_error_ns = kBudgetNs + 1;
  EXPECT_FALSE(make_chrony_sample(kNoon, sample));
}

TEST(ChronySample, IsWithheldWithUnknownUtcAndAroundMidnight) {
  EXPECT_FALSE(make_chrony_sample(kNoon, make_reading(kNoon),
                                  {.base_time = kRecord.base_time, .phase_budget_ns = kBudgetNs}));
  EXPECT_FALSE(make_chrony_sample(kNoon + 12h, make_reading(kNoon + 12h), kRecord));
}

TEST(ChronySample, AppliesALeapSecondSinceTheRecord) {
  const auto sample = make_chrony_sample(kNoon + 13h, make_reading(kNoon + 13h + 1s), kRecord);
  ASSERT_TRUE(sample);
  EXPECT_EQ(sample->offset_s, 0);
  EXPECT_EQ(sample->leap_indicator, 0);
}

}  // namespace
}  // namespace synctree
