// What a node keeps from before a holdover.
#include <gtest/gtest.h>

#include "selection/held_clock.hpp"
#include "selection/holdover_estimate.hpp"

namespace synctree {
namespace {

/// Returns a map whose bound grows by 50 ns each second.
TimeMap make_growing_map(Duration time, Duration offset, double bound_ns) {
  return {.anchor = OscillatorTime{time},
          .estimate = ReferenceTime{time + offset},
          .error_ns = {-bound_ns, bound_ns},
          .slow_rate_ppb = {-50, 50}};
}

TEST(HoldoverEstimateTest, RoughOfferKeepsItsIntervalButNotItsEstimate) {
  const TimeMap offer = make_growing_map(70s, 2us, 3000);
  const TimeMap result = HoldoverEstimate{}.refine_offer(offer, make_growing_map(0s, 0ns, 400));
  EXPECT_LT(result.estimate - ReferenceTime{70s}, 20ns);
  EXPECT_EQ(align_map(offer, result), offer);
}

TEST(HoldoverEstimateTest, NarrowOfferEndsTheWeighting) {
  HoldoverEstimate estimate;
  for (const TimeMap& offer :
       {make_growing_map(70s, 300ns, 350), make_growing_map(71s, 2us, 3000)}) {
    EXPECT_EQ(estimate.refine_offer(offer, make_growing_map(0s, 0ns, 400)), offer);
  }
}

TEST(HeldClockTest, RetractionReachesBackByAgeAndNotAcrossAHoldover) {
  HeldClock held_clock({.max_drift_ppb_per_s = 0.8});  // One checkpoint in 10 s.
  for (Duration time = 0s; time <= 105s; time += 1s) {
    held_clock.accept_map(make_growing_map(time, 0ns, 400));
  }
  const auto retract_maps = [](HeldClock clock, Duration now) {
    clock.retract_recent_maps(OscillatorTime{now});
    return clock.get_map().value().extrapolate(OscillatorTime{now}).error_ns.get_magnitude();
  };
  EXPECT_NEAR(retract_maps(held_clock, 105s), 400 + 50 * 35, 50 * 5);
  EXPECT_NEAR(retract_maps(held_clock, 125s), 400 + 50 * 45, 50 * 5);
  EXPECT_NEAR(retract_maps(held_clock, 175s), 400 + 50 * 70, 1);
  held_clock.accept_map(make_growing_map(175s, 0ns, 400));
  EXPECT_NEAR(retract_maps(held_clock, 176s), 400 + 50 * 71, 1);
}

/// Returns a clock that has followed a frequency ramp for 200 s, with a declared drift of 0.4
/// ppb/s. Its phase error moves from one end of a 400 ns bound to the other.
HeldClock follow_ramp(double ramp_ppb_per_s) {
  HeldClock held_clock({.max_drift_ppb_per_s = 0.4});
  for (int time_s = 0; time_s <= 200; ++time_s) {
    const double error_ns = std::copysign(399, time_s < 200 ? ramp_ppb_per_s : -ramp_ppb_per_s);
    const Duration offset = round_to_duration(ramp_ppb_per_s * time_s * time_s / 2 + error_ns);
    TimeMap map = make_growing_map(time_s * 1s, offset, 400);
    map.rate_ppb = ramp_ppb_per_s * time_s;
    map.slow_rate_ppb = map.slow_rate_ppb.shift(map.rate_ppb);
    map.max_drift_ppb_per_s = 0.4;
    held_clock.accept_map(map);
  }
  return held_clock;
}

Interval compute_holdover_rate(HeldClock held_clock) {
  held_clock.narrow_rate();
  return held_clock.get_map().value().slow_rate_ppb;
}

TEST(HeldClockTest, NarrowedRateContainsTheTruthAtTheDeclaredLimits) {
  for (const double ramp_ppb_per_s : {-0.4, 0.0, 0.4}) {
    const Interval rate_ppb = compute_holdover_rate(follow_ramp(ramp_ppb_per_s));
    EXPECT_TRUE(rate_ppb.contains(200 * ramp_ppb_per_s));
    EXPECT_LT(rate_ppb.get_width(), 52);
  }
}

TEST(HeldClockTest, RateIsNotNarrowedAfterAFaultOrARetraction) {
  EXPECT_EQ(compute_holdover_rate(follow_ramp(0.6)).get_width(), 100);
  HeldClock held_clock = follow_ramp(0);
  held_clock.retract_recent_maps(OscillatorTime{200s});
  EXPECT_GE(compute_holdover_rate(held_clock).get_width(), 100);
}

}  // namespace
}  // namespace synctree
