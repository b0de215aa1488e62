#include "lab/model/timeline.hpp"

#include <gmock/gmock.h>

#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using enum TransitionType;

auto match_transition(ScenarioTime time, TransitionType type, DiskState disk = DiskState::kKept) {
  return FieldsAre(time, kGrandmasterNode, type, disk, false, 0);
}

std::vector<Transition> list_grandmaster_transitions(const std::string& events) {
  return list_transitions(TestScenario{.events = events}.parse_text(), kGrandmasterNode);
}

TEST(Timeline, OverlappingCrashesRestartOnceWithTheMostDestructiveDiskState) {
  EXPECT_THAT(
      list_grandmaster_transitions(R"(
    { at_s = 10, action = "crash", nodes = ["gm"], duration_s = 10, disk = "empty" },
    { at_s = 15, action = "crash", nodes = ["gm"], duration_s = 10, disk = "stale", power_cycle = true },
    { at_s = 40, action = "crash", nodes = ["gm"] })"),
      ElementsAre(match_transition(0s, kStart), match_transition(10s, kCrash),
                  match_transition(15s, kPowerCycle),
                  match_transition(25s, kStart, DiskState::kEmpty), match_transition(40s, kCrash)));
}

TEST(Timeline, CrashWithZeroDurationRestartsAtOnce) {
  EXPECT_THAT(list_grandmaster_transitions(
                  R"({ at_s = 10, action = "crash", nodes = ["gm"], duration_s = 0 })"),
              ElementsAre(match_transition(0s, kStart), match_transition(10s, kCrash),
                          match_transition(10s, kStart)));
}

TEST(Timeline, CrashEndsAPauseAndACrashedNodeCannotBePaused) {
  EXPECT_THAT(list_grandmaster_transitions(R"(
    { at_s = 10, action = "pause", nodes = ["gm"], duration_s = 30 },
    { at_s = 15, action = "crash", nodes = ["gm"], duration_s = 5 },
    { at_s = 16, action = "pause", nodes = ["gm"], duration_s = 30 },
    { at_s = 60, action = "pause", nodes = ["gm"], duration_s = 10 },
    { at_s = 65, action = "pause", nodes = ["gm"], duration_s = 10 })"),
              ElementsAre(match_transition(0s, kStart), match_transition(10s, kPause),
                          match_transition(15s, kCrash), match_transition(20s, kStart),
                          match_transition(60s, kPause), match_transition(75s, kResume)));
}

TEST(Timeline, BootWaitsForTheEndOfAnEarlierCrash) {
  const Scenario scenario =
      TestScenario{
          .events = R"({ at_s = 1, action = "crash", nodes = ["first"], duration_s = 29 })",
          .first_relay = ", start_s = [5, 9]",
          .second_relay = ", start_s = [5, 9]"}
          .parse_text();
  EXPECT_THAT(build_node_timeline(scenario, kFirstRelayNode).runs, ElementsAre(TimeSpan{30s}));
  const NodeTimeline timeline = build_node_timeline(scenario, kSecondRelayNode);
  EXPECT_FALSE(timeline.is_running(5s));
  EXPECT_TRUE(timeline.is_running(9s));
}

TEST(Timeline, GrandmasterIsUnhealthyDuringEachFaultAndItsRecoverySlew) {
  const Scenario scenario = TestScenario{.events = R"(
    { at_s = 1, action = "crash", nodes = ["gm"], duration_s = 1 },
    { at_s = 3, action = "pause", nodes = ["gm"], duration_s = 1 },
    { at_s = 5, action = "phase_step", nodes = ["gm"], step_ns = 1, duration_s = 1 },
    { at_s = 7, action = "reference_loss", nodes = ["gm"], step_ppb = 2000, duration_s = 1 })"}
                                .parse_text();
  const NodeTimeline timeline = build_node_timeline(scenario, kGrandmasterNode);
  std::vector<int> unhealthy_seconds;
  for (int second = 0; second < 12; ++second) {
    if (!timeline.is_healthy(second * 1s)) unhealthy_seconds.push_back(second);
  }
  EXPECT_THAT(unhealthy_seconds, ElementsAre(1, 3, 5, 7, 8, 9));
}

}  // namespace
}  // namespace synctree::lab
