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

}  // namespace
}  // namespace synctree
