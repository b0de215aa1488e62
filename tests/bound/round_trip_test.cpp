// The gap of a block whose phase bends as far as the oscillator's limits allow.
#include "path/round_trip.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <vector>

namespace synctree {
namespace {

TEST(RoundTripTest, GapEqualsTheFloorWithDriftAndWanderAtTheirLimits) {
  constexpr OscillatorLimits kLimits{
      .max_offset_ppb = 5000, .max_drift_ppb_per_s = 20, .max_wander_ppb = 100};
  constexpr double kDelayNs = 50'000;
  for (const int sign : {-1, 1}) {
    std::vector<Exchange> block;
    for (int index = -8; index <= 8; ++index) {
      const double time_s = index;
      const double phase_ns = sign * (kLimits.max_drift_ppb_per_s * time_s * time_s / 2 +
                                      kLimits.max_wander_ppb * std::abs(time_s));
      Exchange& exchange = block.emplace_back();
      for (const Direction direction : kDirections)
        exchange[direction] = {time_s, kDelayNs + get_sign(direction) * phase_ns};
    }
    const RoundTrip round_trip = fit_round_trip(block, kLimits);
    EXPECT_NEAR(round_trip.gap_ns, 2 * kDelayNs, 0.1);
    EXPECT_NEAR(round_trip.max_curvature_ns, 20 * 8 * 8 / 2.0 + 100 * 8, 0.1);
  }
}

}  // namespace
}  // namespace synctree
