#include "estimation/phase_polygon.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "lab/model/random_stream.hpp"

namespace synctree::estimation {
namespace {

constexpr PhaseBox kWideBox{0, {-1e6, 1e6}, {-1e4, 1e4}};

// Drift and wander stay at their limits and samples are exact, so the truth is on the boundary.
RC_GTEST_PROP(PhasePolygon, ContainsExtremeTrajectories, (std::uint64_t seed)) {
  lab::RandomStream random(seed);
  const OscillatorLimits limits{1e4, random.draw_bernoulli(0.2) ? 0 : random.draw_uniform({0, 20}),
                                random.draw_bernoulli(0.2) ? 0 : random.draw_uniform({0, 100})};
  PhasePolygon polygon(limits, kWideBox);
  double time_s = 0;
  double phase_ns = 0;
  double rate_ppb = random.draw_symmetric(1e4);
  double drift_ppb_per_s = limits.max_drift_ppb_per_s;
  double wander_ppb = limits.max_wander_ppb;
  for (int step = 0; step < 2000; ++step) {
    const Direction direction = random.draw_bernoulli(0.5) ? kUpstream : kDownstream;
    const Sample late_sample{time_s, get_sign(direction) * phase_ns};
    if (random.draw_bernoulli(0.02)) drift_ppb_per_s *= -1;
    if (random.draw_bernoulli(0.02)) wander_ppb *= -1;
    const double step_s = random.draw_exponential(random.draw_bernoulli(0.01) ? 60 : 0.2);
    time_s += step_s;
    phase_ns += (rate_ppb + wander_ppb + drift_ppb_per_s * step_s / 2) * step_s;
    rate_ppb += drift_ppb_per_s * step_s;
    const Sample sample{time_s, get_sign(direction) * phase_ns};
    if (random.draw_bernoulli(0.5)) {
      RC_ASSERT(
          polygon.apply_sample(direction, random.draw_bernoulli(0.2) ? late_sample : sample, -1));
    }
    const PhaseBox box = polygon.compute_box(time_s);
    RC_ASSERT(box.phase_ns.contains(phase_ns));
    RC_ASSERT(box.rate_ppb.widen(1e-6).contains(rate_ppb));
  }
}

class TrackedPolygon : public testing::Test {
 protected:
  static constexpr double kHalfWidthNs = 50;
  static constexpr double kDriftPpbPerS = 0.5;
  static constexpr int kDurationS = 200;

  TrackedPolygon() {
    for (int second = 0; second <= kDurationS; ++second) {
      for (const Direction direction : kDirections) {
        polygon.apply_sample(direction, {1.0 * second, 0}, -kHalfWidthNs);
      }
    }
  }

  PhasePolygon polygon{{1e4, kDriftPpbPerS, 0}, kWideBox};
};

TEST_F(TrackedPolygon, RateIntervalIsNearTheTheoreticalWidth) {
  const double expected_ppb = std::sqrt(2 * kDriftPpbPerS * 2 * kHalfWidthNs);
  const PhaseBox box = polygon.compute_box(kDurationS);
  EXPECT_NEAR(box.phase_ns.high, kHalfWidthNs, 0.5);
  EXPECT_GE(box.rate_ppb.high, expected_ppb - 1e-6);
  EXPECT_LT(box.rate_ppb.high, 1.15 * expected_ppb);
}

TEST_F(TrackedPolygon, ContradictingSampleIsLeftOut) {
  const PhaseBox before = polygon.compute_box(kDurationS + 1);
  EXPECT_FALSE(polygon.apply_sample(kUpstream, {kDurationS + 1, -200}, -kHalfWidthNs));
  EXPECT_EQ(polygon.compute_box(kDurationS + 1).phase_ns, before.phase_ns);
}

}  // namespace
}  // namespace synctree::estimation
