// Relays and radios with a local reference, and the links that they calibrate.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "tests/gnss/observed_run.hpp"

namespace synctree::lab {
namespace {

constexpr const char* kLeasedLink = R"(
link.leased = { floor_ns = 50000, asymmetry_ns = 8000, jitter_down = { model = "exponential", mean_ns = 300 }, declared = { max_asymmetry_change_ns = 20, floor_window_s = 10 } }
)";
constexpr const char* kLossAt150 =
    R"({ at_s = 150, action = "reference_loss", nodes = ["site"] },)";

ObservedRun simulate_site(const std::string& events, bool is_route_stable = false) {
  std::string link = kLeasedLink;
  if (is_route_stable) link.insert(link.find("floor_window_s"), "max_round_trip_change_ns = 500, ");
  return ObservedRun{fmt::format(R"(
duration_s = 500
warmup_s = 100
node = [
  {{ name = "gm", role = "grandmaster", oscillator = "rubidium" }},
  {{ name = "site", role = "relay", oscillator = "tcxo", link = "leased", parents = ["gm"], gnss_error_ns = 100 }},
  {{ name = "radio", role = "radio", oscillator = "tcxo", link = "fibre", parents = ["site"] }},
]
event = [{}]{})",
                                 events, link)};
}

void expect_lock(const ObservedRun& run, int time_s, const char* grandmaster) {
  SCOPED_TRACE(time_s);
  const ClockReading& clock = run.get_status("radio", time_s).clock;
  EXPECT_EQ(clock.state, ClockState::kLocked);
  EXPECT_EQ(clock.grandmaster, run.get_status(grandmaster, 1).identity);
  EXPECT_LT(clock.bound_ns, 700);
}

TEST(AssistanceTest, RelayContinuesOnTheCalibratedLinkAndReturnsToItsReference) {
  const ObservedRun run = simulate_site(
      R"({ at_s = 150, duration_s = 300, action = "reference_loss", nodes = ["site"] })");
  run.expect_no_violation();
  expect_lock(run, 140, "site");
  expect_lock(run, 440, "gm");
  expect_lock(run, 460, "site");
  const Interval asymmetry_ns = run.get_status("site", 140).parents.at(0).asymmetry_ns.value();
  EXPECT_TRUE(asymmetry_ns.contains(8000));
  EXPECT_LT(asymmetry_ns.get_width(), 500);
}

TEST(AssistanceTest, ReferenceThatFailsAsItIsSelectedIsTraceable) {
  for (int step = 0; step < 20; ++step) {
    SCOPED_TRACE(step);
    simulate_site(
        fmt::format(
            R"({{ at_s = 120, duration_s = 10, action = "reference_loss", nodes = ["site"] }},
{{ at_s = {}, action = "reference_loss", nodes = ["site"] }})",
            134 + 0.01 * step))
        .expect_no_violation();
  }
}

TEST(AssistanceTest, ReferenceAloneLocksTheRelayAndItsClients) {
  const ObservedRun run = simulate_site(R"({ at_s = 0, action = "partition", nodes = ["gm"] })");
  run.expect_no_violation();
  expect_lock(run, 30, "site");
}

TEST(AssistanceTest, StoredSurveyDoesNotSelectTheCalibrationOnASlightlyLongerRoute) {
  const ObservedRun run = simulate_site(std::string{kLossAt150} + R"(
{ at_s = 0, duration_s = 202, action = "shift_delay", nodes = ["site"], up_ns = 6000 },
{ at_s = 200, duration_s = 5, action = "crash", nodes = ["site"], power_cycle = true },
{ at_s = 202, action = "shift_delay", nodes = ["site"], down_ns = 7500 })");
  EXPECT_TRUE(run.get_status("site", 190).parents.at(0).asymmetry_ns);
  for (const int time_s : {210, 400})
    EXPECT_FALSE(run.get_status("site", time_s).parents.at(0).asymmetry_ns) << time_s;
}

TEST(AssistanceTest, RouteWithOneShorterDirectionEndsTheCalibration) {
  for (const char* partition :
       {"", R"({ at_s = 160, duration_s = 240, action = "partition", nodes = ["gm"] },)"}) {
    const ObservedRun run = simulate_site(std::string{kLossAt150} + partition + R"(
{ at_s = 0, duration_s = 200, action = "shift_delay", nodes = ["site"], up_ns = 3000 },
{ at_s = 200, action = "shift_delay", nodes = ["site"], down_ns = 5500 })");
    EXPECT_GT(run.result.metrics.min_bound_slack_ns.value().value, 0) << partition;
    EXPECT_FALSE(run.get_status("site", *partition == 0 ? 205 : 405).parents.at(0).asymmetry_ns);
  }
}

TEST(AssistanceTest, StableRouteKeepsItsCalibrationAfterAStepOrAPartition) {
  for (const char* event :
       {R"({ at_s = 200, action = "phase_step", nodes = ["site"], step_ns = 9000 })",
        R"({ at_s = 160, duration_s = 40, action = "partition", nodes = ["gm"] })"}) {
    const ObservedRun run = simulate_site(std::string{kLossAt150} + event, true);
    EXPECT_TRUE(run.get_status("site", 210).parents.at(0).asymmetry_ns) << event;
  }
}

TEST(AssistanceTest, CalibrationSurvivesAPowerCycleWithTheDisk) {
  for (const std::string_view disk : {"kept", "empty"}) {
    const ObservedRun run = simulate_site(
        fmt::format(
            R"({}{{ at_s = 200, duration_s = 5, action = "crash", nodes = ["site"], power_cycle = true, disk = "{}" }})",
            kLossAt150, disk),
        true);
    if (disk == "kept") run.expect_no_violation();
    EXPECT_GT(run.result.metrics.min_bound_slack_ns.value().value, 0);
    EXPECT_EQ(run.get_status("site", 230).clock.state == ClockState::kLocked, disk == "kept");
    EXPECT_EQ(run.get_status("site", 490).parents.at(0).asymmetry_ns.has_value(), disk == "kept");
  }
}

TEST(AssistanceTest, EarlierRouteReturnsDuringTheOutage) {
  const ObservedRun run = simulate_site(R"(
{ at_s = 120, duration_s = 220, action = "shift_delay", nodes = ["site"], down_ns = 5000, up_ns = 40000 },
{ at_s = 280, action = "reference_loss", nodes = ["site"] })");
  EXPECT_FALSE(run.result.has_violations());
  expect_lock(run, 330, "gm");
  EXPECT_TRUE(run.get_status("site", 330).parents.at(0).asymmetry_ns.value().contains(-9500));
  // The node's own holdover calibrates the earlier route again.
  EXPECT_EQ(run.get_status("radio", 490).clock.state, ClockState::kLocked);
  EXPECT_EQ(run.get_status("radio", 490).clock.grandmaster, run.get_status("gm", 1).identity);
  EXPECT_LT(run.get_status("radio", 490).clock.bound_ns, 1500);
}

ObservedRun simulate_start(const std::string& declared, const std::string& events = "") {
  return ObservedRun{fmt::format(R"(
duration_s = 20
node = [
  {{ name = "gm", role = "grandmaster", oscillator = "rubidium" }},
  {{ name = "site", role = "relay", oscillator = "tcxo", link = "leased", parents = ["gm"], gnss_error_ns = 100 }},
]
event = [{}]
link.leased = {{ floor_ns = 50000, declared = {{ max_asymmetry_change_ns = 20, {} }} }})",
                                 events, declared)};
}

TEST(AssistanceTest, FirstLockDoesNotWaitForALinkThatCannotBeWithinTheBudget) {
  const ObservedRun run = simulate_start("min_round_trip_ns = 99950");
  EXPECT_EQ(run.get_status("site", 6).clock.state, ClockState::kLocked);
  run.expect_no_violation();
}

TEST(AssistanceTest, FirstLockWaitsForALinkThatMayStillBeWithinTheBudget) {
  for (const char* declared :
       {"floor_window_s = 60", "floor_window_s = 60, max_asymmetry_ns = 30"}) {
    const ObservedRun run = simulate_start(declared);
    EXPECT_EQ(run.get_status("site", 13).clock.state, ClockState::kFreeRunning) << declared;
    EXPECT_EQ(run.get_status("site", 17).clock.state, ClockState::kLocked) << declared;
  }
}

TEST(AssistanceTest, WideLinkPreventsAFirstLockToASpoofedReference) {
  const ObservedRun run = simulate_start(
      "min_round_trip_ns = 99950",
      R"({ at_s = 0, action = "phase_step", nodes = ["site"], gnss = true, step_ns = 70000 })");
  EXPECT_EQ(run.get_status("site", 19).clock.state, ClockState::kFreeRunning);
}

TEST(AssistanceTest, SpoofedReferenceIsAFalseticker) {
  for (const char* fault :
       {R"("phase_step", step_ns = 3000)", R"("frequency_step", step_ppb = -500)"}) {
    const ObservedRun run = simulate_site(fmt::format(
        R"({{ at_s = 150, duration_s = 200, nodes = ["site"], gnss = true, action = {} }})",
        fault));
    run.expect_no_violation();
    EXPECT_GT(run.result.metrics.min_bound_slack_ns.value().value, 0);
    EXPECT_EQ(run.get_status("site", 340).local_reference.value().condition,
              SourceCondition::kDisputed);
    expect_lock(run, 340, "gm");
    expect_lock(run, 390, "site");
  }
}

TEST(AssistanceTest, WrongParentIsAFalsetickerAndIsNotCalibratedAway) {
  const ObservedRun run = simulate_site(
      R"({ at_s = 150, action = "phase_step", nodes = ["gm"], step_ns = 3000 })", true);
  expect_lock(run, 490, "site");
  const ParentStatus& parent = run.get_status("site", 490).parents.at(0);
  EXPECT_EQ(parent.condition, SourceCondition::kDisputed);
  EXPECT_TRUE(parent.asymmetry_ns.value().contains(8000));
}

TEST(AssistanceTest, ParentCalibratesTheLinkToAnother) {
  // The first node of the file gives a mutual link its class, so that of `a` and `b` is fibre.
  const ObservedRun run{std::string(R"(
duration_s = 400
node = [
  { name = "gm", count = 2, role = "grandmaster", oscillator = "rubidium" },
  { name = "a", role = "relay", oscillator = "tcxo", link = "fibre", parents = ["gm-0", "b"] },
  { name = "b", role = "relay", oscillator = "tcxo", link = "leased", parents = ["a", "gm-1"] },
  { name = "radio", role = "radio", oscillator = "tcxo", link = "fibre", parents = ["b"] },
]
event = [{ at_s = 150, action = "crash", nodes = ["a"] }])") +
                        kLeasedLink};
  run.expect_no_violation();
  expect_lock(run, 390, "gm-1");
}

TEST(AssistanceTest, KnownFailureRemovalOfAHealthyParentDiscardsTheCalibrationOfAClient) {
  const ObservedRun run{std::string(R"(
duration_s = 300
node = [
  { name = "gm", count = 2, role = "grandmaster", oscillator = "rubidium" },
  { name = "relay", role = "relay", oscillator = "tcxo", link = "fibre", parents = ["gm-0", "gm-1"] },
  { name = "radio", role = "radio", oscillator = "tcxo", link = "leased", parents = ["relay"], gnss_error_ns = 100 },
]
event = [
  { at_s = 40, duration_s = 20, action = "crash", nodes = ["gm-1"] },
  { at_s = 150, duration_s = 100, action = "reference_loss", nodes = ["radio"] },
  { at_s = 160, action = "reconfigure", nodes = ["relay"], peers = ["gm-0"], remove = true },
])") + kLeasedLink};
  ASSERT_TRUE(run.get_status("radio", 155).parents.at(0).asymmetry_ns);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run.get_status("radio", 245).parents.at(0).asymmetry_ns),
                          "asymmetry_ns");
  EXPECT_GT(run.result.metrics.min_bound_slack_ns.value().value, 0);
  EXPECT_EQ(run.get_status("radio", 280).clock.state, ClockState::kLocked);
}

TEST(AssistanceTest, GrandmastersBackEachOtherUpWithoutALoop) {
  const ObservedRun run{std::string(R"(
duration_s = 400
node = [
  { name = "a", role = "grandmaster", oscillator = "tcxo", link = "leased", parents = ["b"] },
  { name = "b", role = "grandmaster", oscillator = "tcxo", link = "leased", parents = ["a"] },
  { name = "radio", role = "radio", oscillator = "tcxo", link = "fibre", parents = ["a"] },
]
event = [
  { at_s = 150, action = "reference_loss", nodes = ["a"] },
  { at_s = 350, action = "reference_loss", nodes = ["b"] },
])") + kLeasedLink};
  run.expect_no_violation();
  expect_lock(run, 140, "a");
  expect_lock(run, 340, "b");
  EXPECT_EQ(run.get_status("radio", 355).clock.state, ClockState::kHoldover);
}

}  // namespace
}  // namespace synctree::lab
