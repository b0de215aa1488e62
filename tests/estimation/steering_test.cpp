#include "estimation/steering.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

class SteeringTest : public testing::Test {
 protected:
  /// Offers a source that is `offset` from true time for `duration`. Returns the steered offset.
  Duration offer_source(Duration duration, Duration offset, double sigma_ns,
                        Interval error_ns = {-1000, 1400}) {
    Duration result{};
    for (const Duration end = now + duration; now < end; now += 125ms) {
      const TimeSet set{
          OscillatorTime{now}, ReferenceTime{now}, error_ns, {-40, 40}, {5000, 0.3, 2}};
      const SourceEstimate source{
          {OscillatorTime{now}, ReferenceTime{now + offset}}, set, {sigma_ns, 1}};
      result = steering.update_estimate(set, source).time - ReferenceTime{now};
    }
    return result;
  }

  Duration now = 100s;
  Steering steering{TimeEstimate{OscillatorTime{now}, ReferenceTime{now}}, 1200};
};

TEST_F(SteeringTest, FollowsAPreciseSourceAtOnceAndAnOutlierOnceItPersists) {
  EXPECT_EQ(offer_source(125ms, 50ns, 10), 50ns);
  for (int index = 0; index < 15; ++index) EXPECT_EQ(offer_source(125ms, 300ns, 10), 50ns);
  EXPECT_EQ(offer_source(125ms, 300ns, 10), 300ns);
}

TEST_F(SteeringTest, FollowsANoisySourceOnceHoldoverIsNoBetter) {
  EXPECT_EQ(offer_source(10s, 300ns, 400), 0ns);
  EXPECT_EQ(offer_source(100s, 300ns, 400), 300ns);
}

TEST_F(SteeringTest, IgnoresAConfidentSourceFarOutsideTheSet) {
  EXPECT_EQ(offer_source(100s, 50us, 10), 0ns);
  EXPECT_EQ(offer_source(1000s, 50us, 10), 200ns) << "the midpoint replaces an old estimate";
}

TEST_F(SteeringTest, FollowsASourceWhoseWiderRadiusIsAllowed) {
  const auto offer_wide_source = [&] {
    now += 125ms;
    const TimeSet set{OscillatorTime{now}, ReferenceTime{now}, {-9000, 9000}, {-40, 40}, {}};
    const SourceEstimate source{
        {OscillatorTime{now}, ReferenceTime{now + 40ns}}, set, {10, 1}, 0, 9000};
    return steering.update_estimate(set, source).time - ReferenceTime{now};
  };
  for (int index = 0; index < 80; ++index) ASSERT_EQ(offer_wide_source(), 0ns);
  steering.allow_radius(9000);
  for (int index = 0; index < 80; ++index) offer_wide_source();
  EXPECT_EQ(offer_wide_source(), 40ns);
}

TEST_F(SteeringTest, HoldoverUsesTheMeanOfANoisyRate) {
  const auto offer_rate = [&](std::optional<double> rate_ppb) {
    now += 125ms;
    const TimeSet set{
        OscillatorTime{now}, ReferenceTime{now}, {-1000, 1000}, {-40, 40}, {1000, 0.07, 0.1}};
    std::optional<SourceEstimate> source;
    if (rate_ppb) source = {{OscillatorTime{now}, ReferenceTime{now}, *rate_ppb}, set, {5, 1}};
    return steering.update_estimate(set, source).rate_ppb;
  };
  for (int index = 0; index < 500; ++index) {
    for (const double rate_ppb : {19, 21}) ASSERT_EQ(offer_rate(rate_ppb), rate_ppb);
  }
  EXPECT_NEAR(offer_rate(std::nullopt), 20, 0.1);
}

TEST_F(SteeringTest, HoldoverAccumulatesNoRoundingError) {
  for (const double rate_ppb : {3.0, 10.0, -1000.3}) {
    const TimeEstimate truth{OscillatorTime{now}, ReferenceTime{now}, rate_ppb};
    steering = {truth, 100};
    TimeEstimate estimate;
    for (int index = 0; index < 10'000; ++index) {
      const OscillatorTime time{now += 31'250us};
      const TimeSet set{time, truth.extrapolate(time).time, {-1e5, 1e5}, {-2000, 2000}, {0, 0, 0}};
      estimate = steering.update_estimate(set, std::nullopt);
    }
    EXPECT_LE(abs(estimate.time - truth.extrapolate(estimate.anchor).time), 1ns) << rate_ppb;
  }
}

TEST_F(SteeringTest, HoldsItsTimeAgainstAQueuedSourceInAVoidSet) {
  for (int index = 0; index < 800; ++index) {
    const OscillatorTime time{now += 125ms};
    const TimeSet set{time, ReferenceTime{now}, {-1e11, 1e11}, {-4000, 6000}, {5000, 0.3, 2}};
    const SourceEstimate source{{time, ReferenceTime{now + 20us}, 300}, set, {10, 1}, 0, 20'500};
    const TimeEstimate estimate = steering.update_estimate(set, source);
    ASSERT_LT(abs(estimate.time - ReferenceTime{now}), 100ns) << index;
  }
}

TEST_F(SteeringTest, YoungFilterGivesItsRateOnlyAsFarAsThePhaseAcrossTheGapAllows) {
  const auto offer_rate = [&](Duration offset, double rate_ppb, double sigma_ppb) {
    const TimeSet set{
        OscillatorTime{now}, ReferenceTime{now}, {-2e4, 2e4}, {-300, 300}, {5000, 1, 1}};
    const SourceEstimate source{
        {OscillatorTime{now}, ReferenceTime{now + offset}, rate_ppb}, set, {100, sigma_ppb}};
    return Steering{steering}.update_estimate(set, source).rate_ppb;
  };
  now += 170s;
  EXPECT_NEAR(offer_rate(200ns, 100, 50), 0, 5);
  EXPECT_GT(offer_rate(10us, 100, 50), 75);
}

TEST_F(SteeringTest, FollowsASetThatJumps) {
  EXPECT_EQ(offer_source(125ms, 1s + 100ns, 400, {1e9 - 500, 1e9 + 500}), 1s + 100ns);
}

}  // namespace
}  // namespace synctree
