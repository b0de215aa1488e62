// A survey that may only take back the cooling allowance of a commissioned link.
#include <gtest/gtest.h>

#include "tests/bound/surveyed_link.hpp"

namespace synctree {
namespace {

constexpr double kRoundTripNs = SurveyedLink::kRoundTripNs;
constexpr double kAllowanceNs = 400;

/// The link was commissioned while its round trip was `cap_ns`.
PathLimits make_capped_limits(double cap_ns) {
  return {.max_asymmetry_ns = 0,
          .min_round_trip_ns = cap_ns - kAllowanceNs,
          .floor_window_s = 100,
          .cooling_allowance_ns = kAllowanceNs};
}

struct CappedLink : SurveyedLink {
  explicit CappedLink(double cap_ns) : SurveyedLink(100) {
    link.declare_path(make_capped_limits(cap_ns));
  }
};

TEST(CappedSurveyTest, TakesBackTheAllowanceAndThenNeedsNoHigherRate) {
  CappedLink path(kRoundTripNs - 80);
  path.run_exchanges(90);
  EXPECT_EQ(path.link.get_floor_ns(), kRoundTripNs - 80 - kAllowanceNs);
  path.run_exchanges(20);
  EXPECT_NEAR(path.link.get_floor_ns(), kRoundTripNs - 80, 1e-6);
  EXPECT_EQ(path.compute_covered_set().value().get_assurance(), Assurance::kSurveyed);
  EXPECT_EQ(path.link.get_survey()->compute_useful_rate_hz(), 0);
}

TEST(CappedSurveyTest, QueueThatOutlastsTheWindowChangesNothingOnAWarmLink) {
  for (const double start_s : {0, 200}) {
    SCOPED_TRACE(start_s);
    CappedLink path(kRoundTripNs - 40);
    path.run_exchanges(start_s);
    path.run_exchanges(1000, 1500);
    EXPECT_NEAR(path.link.get_floor_ns(), kRoundTripNs - 40, 1e-6);
    path.run_exchanges(100);
    EXPECT_NEAR(path.link.get_floor_ns(), kRoundTripNs - 40, 1e-6);
    EXPECT_EQ(path.miss_count, 0);
    EXPECT_EQ(path.link.get_floor_change_count(), 0);
  }
}

TEST(CappedSurveyTest, FollowsALinkThatCoolsAndWarms) {
  CappedLink path(kRoundTripNs);
  path.run_exchanges(200);
  for (int step = 1; step <= kAllowanceNs / 2; ++step) {
    path.run_exchanges(20, -step, -step);
    ASSERT_LE(path.link.get_floor_ns(), kRoundTripNs - 2 * step) << step;
  }
  path.run_exchanges(600, 100, 100);
  EXPECT_NEAR(path.link.get_floor_ns(), kRoundTripNs, 1e-6);
  EXPECT_EQ(path.miss_count, 0);
  EXPECT_EQ(path.link.get_refutation_count(), 0);
}

TEST(CappedSurveyTest, QueueOnACooledLinkRaisesTheFloorByAtMostTheCooling) {
  CappedLink path(kRoundTripNs + 300);
  path.run_exchanges(1000, 1500);
  EXPECT_NEAR(path.link.get_floor_ns(), kRoundTripNs + 300, 1e-6);
  path.run_exchanges(5);
  EXPECT_LE(path.link.get_floor_ns(), kRoundTripNs);
}

TEST(CappedSurveyTest, ReloadAppliesAndRemovesTheCapWithoutANewSurvey) {
  SurveyedLink path(100);
  path.run_exchanges(110);
  PathLimits limits = make_capped_limits(kRoundTripNs - 500);
  ASSERT_TRUE(path.link.can_declare_path(limits));
  path.link.declare_path(limits);
  EXPECT_NEAR(path.link.get_floor_ns(), kRoundTripNs - 500, 1e-6);
  limits.cooling_allowance_ns.reset();
  ASSERT_TRUE(path.link.can_declare_path(limits));
  path.link.declare_path(limits);
  path.run_exchanges(1);
  EXPECT_GT(path.link.get_floor_ns(), kRoundTripNs - 100);
}

}  // namespace
}  // namespace synctree
