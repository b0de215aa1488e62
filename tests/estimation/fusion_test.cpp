#include "estimation/fusion.hpp"

#include <gtest/gtest.h>

#include <array>
#include <utility>

namespace synctree {
namespace {

SourceEstimate make_source(Duration anchor, Duration offset, double sigma_ns, double rate_ppb = 0) {
  const TimeSet set{
      OscillatorTime{anchor}, ReferenceTime{anchor}, {-1000, 1000}, {-40, 40}, {5000, 0.3, 2}};
  return {
      {OscillatorTime{anchor}, ReferenceTime{anchor + offset}, rate_ppb}, set, {sigma_ns, 1}, 900};
}

/// Fuses `standby` with a source that has no offset and a total deviation of 50 ns.
Duration compute_fused_offset(const SourceEstimate& standby) {
  return fuse_estimates(make_source(100s, 0ns, 40), std::array{&standby}).estimate.time -
         ReferenceTime{100s};
}

TEST(Fusion, WeightsSourcesByInverseVariance) {
  EXPECT_EQ(compute_fused_offset(make_source(100s, 100ns, 40)), 50ns);
  EXPECT_EQ(compute_fused_offset(make_source(100s, 100ns, 147)), 10ns);
  EXPECT_EQ(compute_fused_offset(make_source(100s, 100ns, INFINITY)), 0ns);
}

TEST(Fusion, EstimatesAreCloseOnlyIfTheirVariancesExplainTheOffset) {
  const SourceEstimate active = make_source(100s, 0ns, 40);
  EXPECT_TRUE(are_estimates_close(active, make_source(100s, -100ns, 40)));
  EXPECT_FALSE(are_estimates_close(active, make_source(100s, -200ns, 40)));
  EXPECT_TRUE(are_estimates_close(active, make_source(100s, 600ns, 600)));
}

TEST(Fusion, ExtrapolatesAnOlderStandbyEstimate) {
  EXPECT_EQ(compute_fused_offset(make_source(99s, 0ns, 40, 20)), 10ns);
}

TEST(Fusion, AveragesOnlyPreciseRatesAndClipsAFaultyOne) {
  const auto compute_fused_rate = [](double rate_ppb, double sigma_ppb) {
    SourceEstimate standby = make_source(100s, 0ns, 40, rate_ppb);
    standby.deviations.rate_ppb = sigma_ppb;
    return fuse_estimates(make_source(100s, 0ns, 40), std::array{&std::as_const(standby)})
        .estimate.rate_ppb;
  };
  EXPECT_DOUBLE_EQ(compute_fused_rate(4, 1), 2);
  EXPECT_NEAR(compute_fused_rate(100, 100), 0, 0.1);
  EXPECT_DOUBLE_EQ(compute_fused_rate(1e5, 1), 4);
}

TEST(FusionOffset, LearnsFromAPreciseSourceUpToTheClippingLimit) {
  const auto compute_correction = [](Duration offset, double sigma_ns) {
    FusionOffset fusion_offset;
    for (Duration time = 100s; time < 300s; time += 125ms)
      fusion_offset.update_mean(make_source(time, offset, sigma_ns), make_source(time, 0ns, 5));
    return fusion_offset.correct_estimate(make_source(300s, 0ns, 5)).estimate.time -
           ReferenceTime{300s};
  };
  EXPECT_EQ(compute_correction(70ns, 5), -70ns);
  EXPECT_EQ(compute_correction(70ns, 200), 0ns);
  EXPECT_EQ(compute_correction(1s, 5), -120ns);
}

TEST(Fusion, ClipsTheOffsetOfAFaultyStandby) {
  EXPECT_EQ(compute_fused_offset(make_source(100s, -1s, 40)), -141ns);
}

}  // namespace
}  // namespace synctree
