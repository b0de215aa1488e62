#include "clock/transmit_centering.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

/// Returns how far the clock's target moves from an estimate whose error lies in `error_ns`.
double compute_move_ns(Interval error_ns, double sigma_ns = 10) {
  const TimeSet set{OscillatorTime{}, ReferenceTime{1s}, error_ns, {}, {}};
  const TimeEstimate estimate{set.get_anchor(), set.get_origin(), 0};
  return to_nanoseconds(center_for_transmission(set, estimate, sigma_ns).time - estimate.time);
}

TEST(TransmitCentering, KeepsAnEstimateThatLetsTheRadioTransmit) {
  EXPECT_EQ(compute_move_ns({-100, 1440}), 0);
  EXPECT_EQ(compute_move_ns({-1440, 1440}), 0);
}

TEST(TransmitCentering, MovesOnlyAsFarAsTransmissionNeeds) {
  EXPECT_EQ(compute_move_ns({-300, 2000}), 560);
  EXPECT_EQ(compute_move_ns({-2000, 300}), -560);
  EXPECT_EQ(compute_move_ns({-1000, 1980}), 490);
  EXPECT_EQ(compute_move_ns({-300, 2300}), 800);
}

TEST(TransmitCentering, LeavesRoomForTheErrorOfAnUncertainEstimate) {
  EXPECT_EQ(compute_move_ns({-300, 2000}, 150), 500);
  EXPECT_EQ(compute_move_ns({-300, 2300}, 150), 0);
  EXPECT_EQ(compute_move_ns({-300, 2000}, HUGE_VAL), 0);
}

TEST(TransmitCentering, ReturnsToTheEstimateWhenNoTimeLetsTheRadioTransmit) {
  EXPECT_EQ(compute_move_ns({-300, 2315}), 400);
  EXPECT_EQ(compute_move_ns({-300, 2330}), 0);
  EXPECT_EQ(compute_move_ns({-1400, 1700}), 0);
  EXPECT_EQ(compute_move_ns({-300, 2e6}), 0);
}

}  // namespace
}  // namespace synctree
