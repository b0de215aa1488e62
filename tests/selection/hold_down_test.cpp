#include "selection/hold_down.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

constexpr Duration kTickPeriod = 100ms;

class HoldDownTest : public testing::Test {
 protected:
  void keep_advantage(Advantage advantage, Duration duration) {
    for (const MonotonicTime end = now + duration; now < end; now += kTickPeriod)
      hold_down.update_advantage(now, advantage);
  }

  Duration measure_delay(Advantage advantage) {
    hold_down.update_advantage(now, Advantage::kNone);
    const MonotonicTime start = now;
    while (!hold_down.has_expired(now)) keep_advantage(advantage, kTickPeriod);
    return now - start;
  }

  MonotonicTime now{1000s};
  HoldDown hold_down;
};

TEST_F(HoldDownTest, NarrowerSourceWaitsLessThanAPreferredOne) {
  EXPECT_EQ(measure_delay(Advantage::kPreferred), 20s);
  EXPECT_EQ(measure_delay(Advantage::kNarrower), 500ms);
}

TEST_F(HoldDownTest, InterruptedAdvantageStartsAgain) {
  keep_advantage(Advantage::kPreferred, 19s);
  keep_advantage(Advantage::kNone, kTickPeriod);
  keep_advantage(Advantage::kPreferred, 19s);
  keep_advantage(Advantage::kNarrower, 300ms);
  EXPECT_FALSE(hold_down.has_expired(now));
}

TEST_F(HoldDownTest, RepeatedDeparturesDoubleTheDelayUntilTheyAge) {
  hold_down.record_departure(now);
  EXPECT_EQ(measure_delay(Advantage::kNarrower), 500ms);
  hold_down.record_departure(now);
  hold_down.record_departure(now);
  EXPECT_EQ(measure_delay(Advantage::kNarrower), 2s);
  now += 10min;
  EXPECT_EQ(measure_delay(Advantage::kNarrower), 500ms);
}

TEST_F(HoldDownTest, DelayIsLimitedAfterAnyNumberOfDepartures) {
  for (int index = 0; index < 1000; ++index) hold_down.record_departure(now);
  EXPECT_EQ(measure_delay(Advantage::kNarrower), 4s);
  EXPECT_LT(measure_delay(Advantage::kPreferred), 6min);
}

}  // namespace
}  // namespace synctree
