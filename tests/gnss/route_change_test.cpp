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
constexpr const char* kStableRoute = "min_round_trip_ns = 99700, max_round_trip_change_ns = 500";
constexpr const char* kGammaJitter = R"({ model = "gamma", shape = 2, scale_ns = 1500 })";
constexpr const char* kLargeFrames =
    R"({ model = "fifo", switches = 4, frame_ns = 12000, load = 0.6 })";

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

TEST(RouteChangeTest, FlapDoesNotStoreACalibrationUnderTheShorterRoute) {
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

TEST(RouteChangeTest, RouteWithinTheJitterOfALoadedLinkIsAnotherRoute) {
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

TEST(RouteChangeTest, RouteThatIsShorterByASmallFallIsAnotherRoute) {
  RouteScenario scenario{.floor = "floor_window_s = 30", .oscillator = "crystal"};
  scenario.add_route(0, 160, 0, 8000);
  scenario.add_event(150, "reference_loss");
  scenario.add_route(160, 500, 7600, 0);
  const ObservedRun run = scenario.simulate();
  EXPECT_TRUE(get_asymmetry_ns(run, 155));
  EXPECT_FALSE(get_asymmetry_ns(run, 390));
  EXPECT_GT(get_min_slack_ns(run), 0);
}

TEST(RouteChangeTest, StableRouteLocksSoonAfterAPowerCycle) {
  for (const char* floor : {kStableRoute, "floor_window_s = 30, max_round_trip_change_ns = 500"}) {
    for (const char* jitter : {kLoadedSwitches, kGammaJitter, kLargeFrames}) {
      SCOPED_TRACE(fmt::format("{} {}", floor, jitter));
      RouteScenario scenario{.floor = floor, .jitter = jitter};
      scenario.add_event(290, "reference_loss");
      scenario.add_event(300, "crash", "duration_s = 5, power_cycle = true,");
      const ObservedRun run = scenario.simulate();
      EXPECT_EQ(run.get_status("radio", 335).clock.state, ClockState::kLocked);
      EXPECT_GT(get_min_slack_ns(run), 0);
    }
  }
}

TEST(RouteChangeTest, StableRouteKeepsACrystalLockedUnderSteadyJitter) {
  for (const char* jitter : {kLoadedSwitches, kGammaJitter, kLargeFrames}) {
    RouteScenario scenario{.floor = kStableRoute, .jitter = jitter, .oscillator = "crystal"};
    scenario.add_event(110, "reference_loss");
    const ObservedRun run = scenario.simulate();
    EXPECT_GT(run.result.metrics.locked_ratio.value(), 0.85) << jitter;
    EXPECT_GT(get_min_slack_ns(run), 0) << jitter;
  }
}

TEST(RouteChangeTest, ReferenceEndsTheCalibrationAfterARerouteThatTheLinkAbsorbed) {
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

TEST(RouteChangeTest, CalibrationResumesAfterAGradualQueueEnds) {
  RouteScenario scenario{.floor = kFloorWithSlack, .oscillator = "crystal"};
  scenario.add_event(110, "reference_loss");
  scenario.add_event(120, "shift_delay", "down_ns = 400, up_ns = 0, ramp_s = 100,");
  scenario.add_event(240, "shift_delay", "down_ns = -400, up_ns = 0,");
  const ObservedRun run = scenario.simulate();
  EXPECT_EQ(run.get_status("radio", 270).clock.state, ClockState::kLocked);
  EXPECT_GT(get_min_slack_ns(run), 0);
}

TEST(RouteChangeTest, StableRouteLocksAfterDriftThatALoadHid) {
  for (const int drift_ns : {-80, 100}) {
    RouteScenario scenario{.floor = kStableRoute, .oscillator = "crystal"};
    scenario.add_event(110, "reference_loss");
    scenario.add_load(120, 180);
    scenario.add_event(120, "shift_delay",
                       fmt::format("down_ns = {0}, up_ns = {0}, ramp_s = 60,", drift_ns));
    const ObservedRun run = scenario.simulate();
    EXPECT_EQ(run.get_status("radio", 183).clock.state, ClockState::kLocked) << drift_ns;
    EXPECT_GT(get_min_slack_ns(run), 0) << drift_ns;
  }
}

TEST(RouteChangeTest, BoundHoldsIfALoadHidesAReroute) {
  for (const char* oscillator : {"tcxo", "crystal"}) {
    for (const int shortening_ns : {800, 3000, 8000}) {
      for (const auto& [load_end_s, change_ns] :
           {std::pair{205, 300}, {260, 300}, {205, 0}, {260, -300}}) {
        SCOPED_TRACE(fmt::format("{} {} {} {}", oscillator, shortening_ns, load_end_s, change_ns));
        RouteScenario scenario{.floor = kFloorWithSlack, .oscillator = oscillator};
        scenario.add_event(110, "reference_loss");
        scenario.add_load(115, load_end_s);
        scenario.add_route(205, 500, -shortening_ns, shortening_ns + change_ns);
        const ObservedRun run = scenario.simulate();
        ASSERT_TRUE(get_asymmetry_ns(run, 114));
        if (shortening_ns > 800) {
          EXPECT_FALSE(get_asymmetry_ns(run, 395));
        }
        EXPECT_GT(get_min_slack_ns(run), 0);
      }
    }
  }
}

TEST(RouteChangeTest, BoundHoldsIfALoadOnALockedJitteryLinkHidesAShorterRoute) {
  for (int seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    RouteScenario scenario{.floor = kFloorWithSlack, .jitter = kLoadedSwitches, .seed = seed};
    scenario.add_event(110, "reference_loss");
    scenario.add_load(170, 260);
    scenario.add_route(233, 500, -8000, 7400);
    const ObservedRun run = scenario.simulate();
    ASSERT_EQ(run.get_status("radio", 169).clock.state, ClockState::kLocked);
    EXPECT_GT(get_min_slack_ns(run), 0);
  }
}

TEST(RouteChangeTest, ChangeableRouteKeepsTheBoundOfItsHoldoverAfterAPartition) {
  for (const int shortening_ns : {0, 8000}) {
    RouteScenario scenario{.floor = kFloorWithSlack};
    scenario.add_event(110, "reference_loss");
    scenario.add_event(150, "partition", "duration_s = 50,");
    scenario.add_route(170, 500, -shortening_ns, shortening_ns);
    const ObservedRun run = scenario.simulate();
    const ClockReading& clock = run.get_status("radio", 395).clock;
    EXPECT_EQ(clock.state, ClockState::kLocked) << shortening_ns;
    EXPECT_LT(clock.bound_ns, run.get_status("radio", 199).clock.bound_ns + 1000) << shortening_ns;
    EXPECT_GT(get_min_slack_ns(run), 0) << shortening_ns;
  }
}

TEST(RouteChangeTest, ReferenceCalibratesTheRouteThatFollowsALoad) {
  for (const auto& [down_ns, up_ns] : {std::pair{-8000, 8300}, {400, 400}}) {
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

TEST(RouteChangeTest, BoundHoldsIfTheEndOfAStandingQueueHidesALongerRoute) {
  RouteScenario scenario{.floor = kFloorWithSlack, .oscillator = "crystal"};
  scenario.add_route(100, 250, 3000, 3000);
  scenario.add_event(200, "reference_loss");
  scenario.add_route(250, 500, -2500, 2800);
  const ObservedRun run = scenario.simulate();
  EXPECT_GT(get_min_slack_ns(run), 0);
}

TEST(RouteChangeTest, StableRouteStaysLockedInAStandingQueueThatPrecedesTheOutage) {
  RouteScenario scenario{.floor = kStableRoute, .oscillator = "crystal"};
  scenario.add_route(100, 250, 3000, 3000);
  scenario.add_event(200, "reference_loss");
  const ObservedRun run = scenario.simulate();
  for (const int time_s : {245, 253, 395})
    EXPECT_EQ(run.get_status("radio", time_s).clock.state, ClockState::kLocked) << time_s;
  EXPECT_GT(get_min_slack_ns(run), 0);
}

TEST(RouteChangeTest, StableRouteLocksWithinALargeDeclaredChangeOfItsRoundTrip) {
  RouteScenario scenario{.floor = "min_round_trip_ns = 99700, max_round_trip_change_ns = 3000",
                         .oscillator = "crystal"};
  scenario.add_event(110, "reference_loss", "duration_s = 120,");
  scenario.add_load(115, 205);
  scenario.add_route(205, 500, 1500, 1500);
  scenario.add_event(310, "reference_loss");
  const ObservedRun run = scenario.simulate();
  EXPECT_EQ(run.get_status("radio", 395).clock.state, ClockState::kLocked);
  EXPECT_GT(get_min_slack_ns(run), 0);
}

TEST(RouteChangeTest, KnownFailureLoadedSurveyedHopHasNoLockInAnOutage) {
  RouteScenario scenario{.floor = "floor_window_s = 100, max_round_trip_change_ns = 500",
                         .jitter = kLoadedSwitches,
                         .oscillator = "crystal"};
  scenario.add_event(200, "reference_loss");
  int unlocked_count = 0;
  for (; scenario.seed <= 18; ++scenario.seed) {
    const ObservedRun run = scenario.simulate();
    ASSERT_TRUE(get_asymmetry_ns(run, 199));
    unlocked_count += run.get_status("radio", 395).clock.state == ClockState::kLocked ? 0 : 1;
  }
  EXPECT_LE(unlocked_count, 5);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unlocked_count, 0), "unlocked_count");
}

TEST(RouteChangeTest, BoundHoldsIfARestartOnAJitteryLinkHidesAReroute) {
  for (const char* jitter : {kGammaJitter, kLargeFrames}) {
    for (int seed = 1; seed <= 12; ++seed) {
      RouteScenario scenario{.floor = seed % 3 == 0 ? "floor_window_s = 30" : kFloorWithSlack,
                             .jitter = jitter,
                             .oscillator = seed % 2 == 0 ? "crystal" : "tcxo",
                             .seed = seed};
      scenario.add_event(200, "reference_loss");
      scenario.add_event(204, "crash", "duration_s = 0.5,");
      scenario.add_route(204.2, 500, -8000, seed % 4 < 2 ? 8300 : 7700);
      const ObservedRun run = scenario.simulate();
      // A crystal can lose its lock on these links within 3 s of the outage.
      if (scenario.oscillator == "tcxo") {
        ASSERT_EQ(run.get_status("radio", 203).clock.state, ClockState::kLocked) << jitter << seed;
      }
      EXPECT_GT(get_min_slack_ns(run), 0) << jitter << seed;
    }
  }
}

}  // namespace
}  // namespace synctree::lab
