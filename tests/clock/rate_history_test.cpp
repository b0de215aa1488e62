#include "clock/rate_history.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace synctree {
namespace {

constexpr OscillatorLimits kLimits;
constexpr double kBoundNs = 5e6;

/// An uncompensated crystal whose targets say nothing about its rate.
struct Crystal {
  /// Advances by 1 s and returns the history's interval. `error_ns` is truth minus estimate.
  Interval advance_time(double error_ns = 0, double drift_ppb = 0, double wander_ppb = 0) {
    elapsed += 1s;
    gain_ns += rate_ppb + drift_ppb / 2 + wander_ppb;
    rate_ppb += drift_ppb;
    return history.add_target(
        {.anchor = OscillatorTime{elapsed},
         .estimate = ReferenceTime{elapsed + round_to_duration(gain_ns - error_ns)},
         .error_ns = Interval{}.widen(kBoundNs + 1),
         .slow_rate_ppb = Interval{}.widen(kLimits.max_offset_ppb),
         .max_drift_ppb_per_s = kLimits.max_drift_ppb_per_s,
         .max_wander_ppb = kLimits.max_wander_ppb});
  }

  double rate_ppb = 60'000;
  double gain_ns = 0;
  Duration elapsed{};
  RateHistory history;
};

RC_GTEST_PROP(RateHistoryTest, ContainsTheTrueRateAtTheDeclaredLimits, ()) {
  const auto draw_extreme = [](double limit) { return *rc::gen::element(-limit, 0.0, limit); };
  Crystal crystal;
  for (int segment_index = 0; segment_index < 4; ++segment_index) {
    const double drift_ppb = draw_extreme(kLimits.max_drift_ppb_per_s);
    const double wander_ppb = draw_extreme(kLimits.max_wander_ppb);
    const double error_ns = draw_extreme(kBoundNs);
    for (int count = *rc::gen::resize(100, rc::gen::inRange(1, 500)); count > 0; --count) {
      const Interval rate_ppb = crystal.advance_time(error_ns, drift_ppb, wander_ppb);
      RC_ASSERT(rate_ppb.contains(crystal.rate_ppb));
    }
  }
}

TEST(RateHistoryTest, StaysWithin30PpmAcrossCheckpoints) {
  Crystal crystal;
  while (crystal.elapsed < 400s) crystal.advance_time();
  while (crystal.elapsed < 2h) ASSERT_LE(crystal.advance_time().get_width() / 2, 30'000);
}

TEST(RateHistoryTest, RestartsAfterAStepOfTheTarget) {
  Crystal crystal;
  while (crystal.elapsed < 400s) crystal.advance_time();
  crystal.gain_ns += 3 * kBoundNs;
  EXPECT_EQ(crystal.advance_time(), Interval{}.widen(kLimits.max_offset_ppb));
}

}  // namespace
}  // namespace synctree
