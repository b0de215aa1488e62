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
  Steering steering{TimeEstimate{OscillatorTime{now}, ReferenceTime{now}}};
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

TEST_F(SteeringTest, FollowsASetThatJumps) {
  EXPECT_EQ(offer_source(125ms, 1s + 100ns, 400, {1e9 - 500, 1e9 + 500}), 1s + 100ns);
}

}  // namespace
}  // namespace synctree
