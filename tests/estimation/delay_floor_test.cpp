#include <gtest/gtest.h>

#include <vector>

#include "estimation/round_trip_floor.hpp"
#include "lab/model/random_stream.hpp"

namespace synctree::estimation {
namespace {

constexpr double kNoiseNs = 40;
constexpr double kFloorNs = 50'000;

std::vector<Sample> make_samples(double least_ns, double spacing_ns, double slope_ppb = 0) {
  constexpr int kCount = 64;
  std::vector<Sample> samples;
  for (int index = 0; index < kCount; ++index) {
    const double time_s = index / 16.0;
    samples.push_back({time_s, least_ns + (index * 37 % kCount) * spacing_ns + slope_ppb * time_s});
  }
  return samples;
}

TEST(LowestDelays, MarginIsInfiniteWithTooFewDelays) {
  LowestDelays lowest;
  for (std::size_t count = 1; count < LowestDelays::kMinCount; ++count) lowest.add_delay(kFloorNs);
  EXPECT_TRUE(std::isinf(lowest.compute_margin(TailShape::kQuartic, kNoiseNs)));
}

TEST(LowestDelays, MarginCoversGammaFloorsUpToItsShape) {
  lab::RandomStream random(1);
  for (const auto& [shape, exponent] :
       {std::pair{TailShape::kLinear, 1}, {TailShape::kQuadratic, 2}, {TailShape::kQuartic, 4}}) {
    for (int trial = 0; trial < 3000; ++trial) {
      LowestDelays lowest;
      for (int count = 0; count < 6 + trial % 200; ++count) {
        lowest.add_delay(random.draw_gamma(exponent, 1e4));
      }
      ASSERT_LE(lowest.get_delays().front(), lowest.compute_margin(shape, 0))
          << "exponent " << exponent;
    }
  }
}

TEST(EnvelopeFit, RecoversRateAndRoundTrip) {
  const auto downstream = make_samples(kFloorNs, 0.1, -3000);
  const auto upstream = make_samples(kFloorNs, 0.1, 3000);
  const EnvelopeFit fit = fit_widest_envelopes({downstream, upstream}, 4, kNoiseNs);
  EXPECT_NEAR(fit.trend.rate_ppb, 3000, 1);
  EXPECT_NEAR(fit.get_round_trip_ns(), 2 * kFloorNs, 2);
  EXPECT_NEAR(fit.get_center_ns(), 4 * 3000, 4);
}

TEST(RoundTripFloor, AlternatingBurstsDoNotLookLikeASharpFloor) {
  const auto idle = make_samples(kFloorNs, 0.1);
  const auto burst = make_samples(kFloorNs + 20'000, 30'000);
  RoundTripFloor floor({1000, 0.1, 0.1}, kNoiseNs);
  floor.add_window(fit_envelopes({idle, burst}, {4}, kNoiseNs));
  floor.add_window(fit_envelopes({burst, idle}, {4}, kNoiseNs));
  EXPECT_TRUE(floor.get_range_ns().value_or(Interval{}).contains(2 * kFloorNs));
}

TailShape classify_gamma_tail(double shape, double envelope_error_ns) {
  lab::RandomStream random(1);
  TailHistogram histogram;
  for (int count = 0; count < 4000; ++count) {
    histogram.add_residual(random.draw_gamma(shape, 5000) - envelope_error_ns);
  }
  return histogram.compute_shape(400);
}

TEST(TailHistogram, AcceptsOnlyAFlatDensity) {
  EXPECT_EQ(classify_gamma_tail(1, 0), TailShape::kQuadratic);
  EXPECT_EQ(classify_gamma_tail(3, 0), TailShape::kQuartic);
  EXPECT_EQ(classify_gamma_tail(3, 4000), TailShape::kQuartic);
}

}  // namespace
}  // namespace synctree::estimation
