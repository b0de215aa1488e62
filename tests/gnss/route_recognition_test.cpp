// A radio's calibrated link across reroutes, with and without its local reference.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "tests/gnss/observed_run.hpp"

namespace synctree::lab {
namespace {

constexpr const char* kDeclaredFloor = "min_round_trip_ns = 105950";
constexpr const char* kLoadedSwitches =
    R"({ model = "fifo", switches = 4, frame_ns = 1200, load = 0.7 })";
constexpr const char* kSaturatedSwitches =
    R"({ model = "fifo", switches = 5, frame_ns = 1200, load = 0.95 })";
constexpr const char* kFloorWithSlack = "min_round_trip_ns = 99700";

struct RouteScenario {
  std::string floor = kDeclaredFloor;
  std::string jitter = R"({ model = "exponential", mean_ns = 20 })";
  std::string oscillator = "tcxo";
  int seed = 1;
  std::string top_level_keys;
  std::string events;

  void add_event(double time_s, const std::string& action, const std::string& keys = "") {
    events += fmt::format(R"({{ at_s = {}, {} action = "{}", nodes = ["radio"] }},)", time_s, keys,
                          action);
  }
  void add_route(double start_s, double end_s, int down_ns, int up_ns) {
    add_event(
        start_s, "shift_delay",
        fmt::format("duration_s = {}, down_ns = {}, up_ns = {},", end_s - start_s, down_ns, up_ns));
  }
  void add_load(double start_s, double end_s) {
    add_event(start_s, "set_link",
              fmt::format(R"(duration_s = {}, link = "saturated",)", end_s - start_s));
  }
  [[nodiscard]] ObservedRun simulate() const {
    return ObservedRun{fmt::format(R"(
duration_s = 400
warmup_s = 100
seed = {4}
{6}
node = [
  {{ name = "gm", role = "grandmaster", oscillator = "rubidium" }},
  {{ name = "relay", role = "relay", oscillator = "tcxo", link = "fibre", parents = ["gm"] }},
  {{ name = "radio", role = "radio", oscillator = "{3}", link = "leased", parents = ["relay"], gnss_error_ns = 100 }},
]
event = [{0}]
oscillator.crystal = {{ offset_ppb = 4600, declared = {{ max_offset_ppb = 100000, max_drift_ppb_per_s = 20, max_wander_ppb = 100 }} }}
link.leased = {{ floor_ns = 50000, jitter_down = {1}, jitter_up = {1}, declared = {{ max_asymmetry_change_ns = 20, {2} }} }}
link.saturated = {{ floor_ns = 50000, jitter_down = {5}, jitter_up = {5}, declared = {{ max_asymmetry_change_ns = 20, {2} }} }}
)",
                                   events, jitter, floor, oscillator, seed, kSaturatedSwitches,
                                   top_level_keys)};
  }
};

std::optional<Interval> get_asymmetry_ns(const ObservedRun& run, int time_s) {
  return run.get_status("radio", time_s).parents.at(0).asymmetry_ns;
}

double get_min_slack_ns(const ObservedRun& run) {
  return run.result.metrics.min_bound_slack_ns.value().value;
}

TEST(RouteRecognitionTest, FlapDoesNotStoreACalibrationUnderTheShorterRoute) {
  RouteScenario scenario;
  scenario.add_route(0, 60, 0, 12'000);
  scenario.add_route(60, 62, 6000, 0);
  scenario.add_route(62, 210, 0, 12'000);
  scenario.add_event(200, "reference_loss");
  scenario.add_route(210, 500, 6000, 0);
  const ObservedRun run = scenario.simulate();
  EXPECT_TRUE(get_asymmetry_ns(run, 199));
  EXPECT_FALSE(get_asymmetry_ns(run, 390));
  EXPECT_GT(get_min_slack_ns(run), 0);
}

TEST(RouteRecognitionTest, RouteWithinTheJitterOfALoadedLinkIsAnotherRoute) {
  for (int seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    RouteScenario scenario{.jitter = kLoadedSwitches, .seed = seed};
    scenario.add_route(0, 160, 0, 6000);
    scenario.add_event(150, "reference_loss");
    scenario.add_route(160, 500, 7500, 0);
    const ObservedRun run = scenario.simulate();
    EXPECT_TRUE(get_asymmetry_ns(run, 155));
    EXPECT_GT(get_min_slack_ns(run), 0);
  }
}

TEST(RouteRecognitionTest, RouteThatIsShorterByASmallFallIsAnotherRoute) {
  RouteScenario scenario{.floor = "floor_window_s = 30", .oscillator = "crystal"};
  scenario.add_route(0, 160, 0, 8000);
  scenario.add_event(150, "reference_loss");
  scenario.add_route(160, 500, 7600, 0);
  const ObservedRun run = scenario.simulate();
  EXPECT_TRUE(get_asymmetry_ns(run, 155));
  EXPECT_FALSE(get_asymmetry_ns(run, 390));
  EXPECT_GT(get_min_slack_ns(run), 0);
}

TEST(RouteRecognitionTest, LoadedLinkRecognizesItsRouteSoonAfterAPowerCycle) {
  for (int seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    RouteScenario scenario{.floor = seed % 2 == 0 ? kDeclaredFloor : "floor_window_s = 30",
                           .jitter = kLoadedSwitches,
                           .seed = seed};
    scenario.add_route(0, 500, 0, 6000);
    scenario.add_event(290, "reference_loss");
    scenario.add_event(300, "crash", "duration_s = 5, power_cycle = true,");
    EXPECT_TRUE(get_asymmetry_ns(scenario.simulate(), 330));
  }
}

TEST(RouteRecognitionTest, ReferenceEndsTheCalibrationAfterARerouteThatTheLinkAbsorbed) {
  for (const auto& [floor, loss_s] :
       {std::pair{kDeclaredFloor, 300}, {"floor_window_s = 60", 173}}) {
    SCOPED_TRACE(floor);
    RouteScenario scenario{.floor = floor, .oscillator = "crystal"};
    scenario.add_route(0, 155, 2000, 4000);
    scenario.add_event(150, "partition", "duration_s = 12,");
    scenario.add_route(155, 500, 9000, 0);
    scenario.add_event(loss_s, "reference_loss", "duration_s = 40,");
    const ObservedRun run = scenario.simulate();
    EXPECT_TRUE(get_asymmetry_ns(run, 149));
    EXPECT_GT(get_min_slack_ns(run), 0);
    EXPECT_EQ(run.get_status("radio", 395).clock.state, ClockState::kLocked);
  }
}

TEST(RouteRecognitionTest, LongerRouteWithinTheSurveyMarginSuspendsTheCalibration) {
  RouteScenario scenario{.floor = "floor_window_s = 25", .oscillator = "crystal"};
  scenario.add_event(110, "reference_loss");
  scenario.add_load(115, 205);
  scenario.add_route(205, 330, -8000, 8300);
  const ObservedRun run = scenario.simulate();
  EXPECT_TRUE(get_asymmetry_ns(run, 204));
  EXPECT_FALSE(get_asymmetry_ns(run, 250));
  EXPECT_EQ(run.get_status("radio", 320).clock.state, ClockState::kHoldover);
  EXPECT_GT(get_min_slack_ns(run), 0);
  EXPECT_EQ(run.get_status("radio", 395).clock.state, ClockState::kLocked);
}

TEST(RouteRecognitionTest, CalibrationResumesAfterAGradualQueueEnds) {
  RouteScenario scenario{.floor = kFloorWithSlack, .oscillator = "crystal"};
  scenario.add_event(110, "reference_loss");
  scenario.add_event(120, "shift_delay", "down_ns = 400, up_ns = 0, ramp_s = 100,");
  scenario.add_event(240, "shift_delay", "down_ns = -400, up_ns = 0,");
  const ObservedRun run = scenario.simulate();
  EXPECT_EQ(run.get_status("radio", 270).clock.state, ClockState::kLocked);
  EXPECT_GT(get_min_slack_ns(run), 0);
}

TEST(RouteRecognitionTest, ReferenceCalibratesAgainAfterWarmingUnderLoad) {
  RouteScenario scenario{.floor = kFloorWithSlack, .oscillator = "crystal"};
  scenario.add_load(100, 160);
  scenario.add_event(100, "shift_delay", "down_ns = 100, up_ns = 100, ramp_s = 60,");
  scenario.add_event(240, "reference_loss");
  scenario.add_event(245, "partition", "duration_s = 20,");
  scenario.add_event(330, "shift_delay", "down_ns = -100, up_ns = -100,");
  const ObservedRun run = scenario.simulate();
  for (const int time_s : {300, 395})
    EXPECT_EQ(run.get_status("radio", time_s).clock.state, ClockState::kLocked) << time_s;
  EXPECT_GT(get_min_slack_ns(run), 0);
}

TEST(RouteRecognitionTest, KnownFailureCoolingUnderLoadSuspendsTheCalibration) {
  RouteScenario scenario{.floor = kFloorWithSlack, .oscillator = "crystal"};
  scenario.add_event(110, "reference_loss");
  scenario.add_load(120, 180);
  scenario.add_event(120, "shift_delay", "down_ns = -80, up_ns = -80, ramp_s = 60,");
  const ObservedRun run = scenario.simulate();
  ASSERT_TRUE(get_asymmetry_ns(run, 119));
  EXPECT_GT(get_min_slack_ns(run), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_asymmetry_ns(run, 395)), "get_asymmetry_ns");
}

TEST(RouteRecognitionTest, WarmingWithinTheScatterIsCalibratedAgain) {
  RouteScenario scenario{
      .floor = kFloorWithSlack,
      .jitter = R"({ model = "fifo", switches = 2, frame_ns = 1200, load = 0.6 })",
      .oscillator = "crystal"};
  scenario.add_load(100, 160);
  scenario.add_event(100, "shift_delay", "down_ns = 100, up_ns = 100, ramp_s = 60,");
  scenario.add_event(300, "reference_loss");
  scenario.add_event(305, "partition", "duration_s = 20,");
  int uncalibrated_count = 0;
  for (; scenario.seed <= 6; ++scenario.seed)
    uncalibrated_count += get_asymmetry_ns(scenario.simulate(), 395) ? 0 : 1;
  EXPECT_EQ(uncalibrated_count, 0);
}

TEST(RouteRecognitionTest, BoundHoldsIfLoadHidesALongerRoute) {
  for (const char* oscillator : {"tcxo", "crystal"}) {
    for (const int shortening_ns : {800, 3000, 8000}) {
      for (const int load_end_s : {205, 260}) {
        SCOPED_TRACE(fmt::format("{} {} {}", oscillator, shortening_ns, load_end_s));
        RouteScenario scenario{.floor = kFloorWithSlack, .oscillator = oscillator};
        scenario.add_event(110, "reference_loss");
        scenario.add_load(115, load_end_s);
        scenario.add_route(205, 500, -shortening_ns, shortening_ns + 300);
        const ObservedRun run = scenario.simulate();
        ASSERT_TRUE(get_asymmetry_ns(run, 204));
        EXPECT_GT(get_min_slack_ns(run), 0);
        EXPECT_EQ(run.get_status("radio", 395).clock.state, ClockState::kHoldover);
      }
    }
  }
}

TEST(RouteRecognitionTest, LockReturnsAfterLoadOnTheSameRoute) {
  RouteScenario scenario{.floor = kFloorWithSlack, .oscillator = "crystal"};
  scenario.add_event(110, "reference_loss");
  scenario.add_load(115, 205);
  const ObservedRun run = scenario.simulate();
  EXPECT_EQ(run.get_status("radio", 208).clock.state, ClockState::kLocked);
  EXPECT_GT(get_min_slack_ns(run), 0);
}

TEST(RouteRecognitionTest, KnownFailureLockReturnsLateAfterLoadAtOneHertz) {
  RouteScenario scenario{.floor = "floor_window_s = 60",
                         .jitter = R"({ model = "exponential", mean_ns = 300 })",
                         .oscillator = "crystal",
                         .top_level_keys = "radio_rate_hz = 1"};
  scenario.add_event(150, "reference_loss");
  scenario.add_load(160, 190);
  int late_count = 0;
  for (; scenario.seed <= 6; ++scenario.seed) {
    SCOPED_TRACE(scenario.seed);
    const ObservedRun run = scenario.simulate();
    late_count += run.get_status("radio", 220).clock.state == ClockState::kLocked ? 0 : 1;
    EXPECT_EQ(run.get_status("radio", 395).clock.state, ClockState::kLocked);
    EXPECT_GT(get_min_slack_ns(run), 0);
  }
  EXPECT_LE(late_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_count, 0), "late_count");
}

TEST(RouteRecognitionTest, ReferenceCalibratesTheRouteThatFollowsALoad) {
  for (const auto& [down_ns, up_ns] : {std::pair{-8000, 8300}, {400, 400}, {1500, 1500}}) {
    SCOPED_TRACE(down_ns);
    RouteScenario scenario{.floor = kFloorWithSlack, .oscillator = "crystal"};
    scenario.add_event(110, "reference_loss", "duration_s = 120,");
    scenario.add_load(115, 205);
    scenario.add_route(205, 500, down_ns, up_ns);
    scenario.add_event(310, "reference_loss");
    const ObservedRun run = scenario.simulate();
    EXPECT_EQ(run.get_status("radio", 395).clock.state, ClockState::kLocked);
    EXPECT_GT(get_min_slack_ns(run), 0);
  }
}

TEST(RouteRecognitionTest, BoundHoldsIfTheEndOfAStandingQueueHidesALongerRoute) {
  RouteScenario scenario{.floor = kFloorWithSlack, .oscillator = "crystal"};
  scenario.add_route(100, 250, 3000, 3000);
  scenario.add_event(200, "reference_loss");
  scenario.add_route(250, 500, -2500, 2800);
  const ObservedRun run = scenario.simulate();
  EXPECT_EQ(run.get_status("radio", 245).clock.state, ClockState::kLocked);
  EXPECT_GT(get_min_slack_ns(run), 0);
}

TEST(RouteRecognitionTest, KnownFailureEndOfASlowlyGrowingQueueSuspendsTheCalibration) {
  RouteScenario scenario{.floor = kFloorWithSlack, .oscillator = "crystal"};
  scenario.add_event(60, "shift_delay", "down_ns = 200, up_ns = 0, ramp_s = 290,");
  scenario.add_event(110, "reference_loss");
  scenario.add_event(355, "shift_delay", "down_ns = -200, up_ns = 0,");
  const ObservedRun run = scenario.simulate();
  ASSERT_TRUE(get_asymmetry_ns(run, 354));
  EXPECT_GT(get_min_slack_ns(run), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_asymmetry_ns(run, 395)), "get_asymmetry_ns");
}

TEST(RouteRecognitionTest, KnownFailureLoadedSurveyedHopHasNoLockInAnOutage) {
  RouteScenario scenario{
      .floor = "floor_window_s = 100", .jitter = kLoadedSwitches, .oscillator = "crystal"};
  scenario.add_event(200, "reference_loss");
  int unlocked_count = 0;
  for (; scenario.seed <= 6; ++scenario.seed) {
    const ObservedRun run = scenario.simulate();
    ASSERT_TRUE(get_asymmetry_ns(run, 199));
    unlocked_count += run.get_status("radio", 395).clock.state == ClockState::kLocked ? 0 : 1;
  }
  EXPECT_LE(unlocked_count, 4);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unlocked_count, 0), "unlocked_count");
}

TEST(RouteRecognitionTest, KnownFailureGammaJitterHidesALongerRouteAtARestart) {
  int false_bound_count = 0;
  for (int seed = 1; seed <= 20; ++seed) {
    const ObservedRun run{fmt::format(R"(
duration_s = 200
warmup_s = 75
seed = {0}
node = [
  {{ name = "gm", role = "grandmaster", oscillator = "reference" }},
  {{ name = "radio", role = "radio", oscillator = "crystal", link = "leased", parents = ["gm"], gnss_error_ns = 100 }},
]
event = [
  {{ at_s = 79, action = "reference_loss", nodes = ["radio"] }},
  {{ at_s = 83, duration_s = 0.5, action = "crash", nodes = ["radio"] }},
  {{ at_s = 83.2, action = "shift_delay", down_ns = -8000, up_ns = 8300, nodes = ["radio"] }},
]
oscillator.reference.declared = {{ max_offset_ppb = 10, max_drift_ppb_per_s = 0, max_wander_ppb = 2.5, max_error_ns = 40 }}
oscillator.crystal = {{ offset_ppb = 20000, random_walk_ppb = 0.1 }}
link.leased = {{ floor_ns = 500000, asymmetry_ns = 8000, jitter_down = {1}, jitter_up = {1}, declared = {{ min_round_trip_ns = 999950, max_asymmetry_change_ns = 20 }} }}
)",
                                      seed, R"({ model = "gamma", shape = 2, scale_ns = 1500 })")};
    false_bound_count += get_min_slack_ns(run) < 0 ? 1 : 0;
  }
  EXPECT_LE(false_bound_count, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(false_bound_count, 0), "false_bound_count");
}

}  // namespace
}  // namespace synctree::lab
