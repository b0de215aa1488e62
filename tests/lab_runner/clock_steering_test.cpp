#include "lab/shared_state/clock_steering.hpp"

#include <gtest/gtest.h>

namespace synctree::lab {
namespace {

/// The oscillator of these tests reads scenario time.
Duration compute_offset(const ClockSteering& steering, ScenarioTime time) {
  return steering.compute_clock_value(time, OscillatorTime{time}) - time;
}

TEST(ClockSteering, PastTimesUseTheAdjustmentsOfTheirOwnTime) {
  ClockSteering steering;
  steering.adjust_clock(10s, OscillatorTime{10s}, 5us, 100);
  steering.adjust_clock(20s, OscillatorTime{20s}, {}, -300);
  steering.reset_clock(30s);
  EXPECT_EQ(compute_offset(steering, 9s), 0ns);
  EXPECT_EQ(compute_offset(steering, 15s), 5500ns);
  EXPECT_EQ(compute_offset(steering, 25s), 4500ns);
  EXPECT_EQ(compute_offset(steering, 31s), 0ns);
}

TEST(ClockSteering, RoundingDoesNotAccumulate) {
  ClockSteering steering;
  for (ScenarioTime time{}; time < 100s; time += 100ms) {
    steering.adjust_clock(time, OscillatorTime{time}, {}, 3);
  }
  EXPECT_EQ(compute_offset(steering, 100s), 300ns);
}

}  // namespace
}  // namespace synctree::lab
