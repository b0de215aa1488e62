#include "clock/interval_centering.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

constexpr Interval kOneSidedErrorNs{-6000, 1000};

class IntervalCenteringTest : public testing::Test {
 protected:
  void advance_time(Duration duration, bool has_fresh_chain, bool is_locked) {
    centering_.record_state(time_, has_fresh_chain, is_locked);
    time_ += duration;
    centering_.record_state(time_, has_fresh_chain, is_locked);
  }
  void stay_unlocked(Duration duration) { advance_time(duration, true, false); }
  void stay_locked(Duration duration) { advance_time(duration, true, true); }

  double compute_shift_ns(Interval error_ns) {
    const TimeMap target = centering_.center_target({.error_ns = error_ns}, 5000);
    const double shift_ns = to_nanoseconds(target.estimate.time_since_epoch());
    EXPECT_EQ(target.error_ns.shift(shift_ns), error_ns);
    return shift_ns;
  }

 private:
  OscillatorTime time_;
  IntervalCentering centering_;
};

TEST_F(IntervalCenteringTest, MovesTheEstimateOnlyNearTheDeadlineAndOnlyAsFarAsNeeded) {
  stay_unlocked(17s);
  EXPECT_EQ(compute_shift_ns(kOneSidedErrorNs), 0);
  stay_unlocked(2s);
  EXPECT_EQ(compute_shift_ns(kOneSidedErrorNs), -1750);
}

TEST_F(IntervalCenteringTest, KeepsTheEstimateIfNoShiftGivesALock) {
  stay_unlocked(20s);
  EXPECT_EQ(compute_shift_ns({-9500, 1000}), 0);
  advance_time(60s, false, false);
  EXPECT_EQ(compute_shift_ns(kOneSidedErrorNs), 0);
}

TEST_F(IntervalCenteringTest, OnlyAStableLockRestartsTheDelay) {
  stay_unlocked(5s);
  stay_locked(10s);
  stay_unlocked(10s);
  EXPECT_EQ(compute_shift_ns(kOneSidedErrorNs), 0);
  stay_locked(5s);
  stay_unlocked(5s);
  EXPECT_LT(compute_shift_ns(kOneSidedErrorNs), 0);
}

TEST_F(IntervalCenteringTest, EndsWhenTheBestEstimateFitsTheBudget) {
  stay_unlocked(20s);
  stay_locked(60s);
  EXPECT_LT(compute_shift_ns(kOneSidedErrorNs), 0);
  EXPECT_EQ(compute_shift_ns({-3000, 1000}), 0);
  EXPECT_EQ(compute_shift_ns(kOneSidedErrorNs), 0);
}

}  // namespace
}  // namespace synctree
