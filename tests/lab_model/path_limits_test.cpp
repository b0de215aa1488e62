#include "lab/model/path_limits.hpp"

#include <gtest/gtest.h>

#include "ptp/wire/event_format.hpp"
#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

constexpr const char* kSurveyedLink =
    "floor_ns = 5000\nns_per_byte = 8\ndeclared = { max_asymmetry_ns = 30, floor_window_s = 60 }";

PathLimits get_limits(const TestScenario& text, NodeIndex node, NodeIndex peer) {
  const Scenario scenario = text.parse_text();
  return compute_path_limits(scenario, scenario.find_link(node, peer).value());
}

TEST(PathLimits, CommissioningDeclaresTheShortestRouteOfTheRun) {
  const TestScenario scenario{.settings = "commissioned = true\nround_trip_slack_ns = 7",
                              .events = R"(
    { at_s = 5, action = "shift_delay", nodes = ["radio-0"], down_ns = -300, duration_s = 1 },
    { at_s = 1000, action = "shift_delay", nodes = ["radio-0"], up_ns = -900 })",
                              .link = kSurveyedLink};
  const double expected_ns = 2 * (5000 + 8 * (kEventMessageSize - 44)) - 7;
  EXPECT_EQ(get_limits(scenario, kFirstRelayNode, kGrandmasterNode), (PathLimits{30, expected_ns}));
  EXPECT_EQ(get_limits(scenario, kRadioNode, kFirstRelayNode), (PathLimits{30, expected_ns - 300}));
}

TEST(PathLimits, ProportionalSlackScalesWithTheRoundTrip) {
  const TestScenario scenario{.settings = "commissioned = true\nround_trip_slack_ppm = 100000",
                              .link = kSurveyedLink};
  EXPECT_NEAR(get_limits(scenario, kRadioNode, kFirstRelayNode).min_round_trip_ns.value(),
              0.9 * 2 * (5000 + 8 * (kEventMessageSize - 44)) - 50, 1e-6);
}

TEST(PathLimits, CappedSurveyMayTakeBackOnlyTheProportionalSlack) {
  const PathLimits limits = get_limits(
      {.settings = "commissioned = true\nround_trip_slack_ns = 81\nround_trip_slack_ppm = 160",
       .link = std::string(kSurveyedLink) + "\ncommissioning = 'capped_survey'"},
      kRadioNode, kFirstRelayNode);
  const double round_trip_ns = 2 * (5000 + 8 * (kEventMessageSize - 44));
  EXPECT_EQ(limits.floor_window_s, 60);
  EXPECT_NEAR(limits.cooling_allowance_ns.value(), 160e-6 * round_trip_ns, 1e-6);
  EXPECT_NEAR(limits.get_survey_cap_ns(), round_trip_ns - 81, 1e-6);
}

TEST(PathLimits, CommissioningSkipsALinkWithoutAnAsymmetryLimit) {
  EXPECT_EQ(get_limits({.settings = "commissioned = true"}, kRadioNode, kFirstRelayNode),
            PathLimits{});
}

TEST(PathLimits, PeerWindowAppliesOnlyToMutualLinks) {
  const TestScenario scenario{.settings = "peer_floor_window_s = 180", .link = kSurveyedLink};
  EXPECT_EQ(get_limits(scenario, kFirstRelayNode, kSecondRelayNode).floor_window_s, 180);
  EXPECT_EQ(get_limits(scenario, kRadioNode, kSecondRelayNode).floor_window_s, 60);
}

}  // namespace
}  // namespace synctree::lab
