// The parts of the report that explain a failure: causes, outages, context and conformance.
#include <gtest/gtest.h>

#include "lab/checker/wander_monitor.hpp"
#include "lab/report/json_report.hpp"
#include "tests/checker/scripted_network.hpp"

namespace synctree::lab {
namespace {

Json report_script(const Script& script, std::string_view events = "",
                   const std::vector<std::string>& overrides = {}) {
  const Scenario scenario = make_test_scenario(events, overrides);
  return build_report(scenario, {}, run_script(scenario, script));
}

TEST(Attribution, SkipsEventsThatAreNotOnTheChain) {
  Json events = report_script(set_radio_state(ClockState::kHoldover, 51s, 58s), R"(
      { at_s = 50, action = "pause", nodes = ["relay-b"], duration_s = 0.5 },
      { at_s = 50, action = "partition", nodes = ["relay-a"], peers = ["relay-b"] },
      { at_s = 50, action = "set_burst", nodes = ["relay-a"], burst_down = "cross" },
      { at_s = 50.7, action = "crash", nodes = ["gm-b"] })")["events"];
  for (std::size_t index = 0; index < 4; ++index) {
    EXPECT_EQ(events[index]["relock_count"], index == 2 ? 1 : 0) << index;
    EXPECT_EQ(events[index]["outages"]["radio_count"], index == 2 ? 1 : 0) << index;
  }
  EXPECT_EQ(events[2]["max_relock_s"], 8);
}

TEST(Attribution, FallsBackToAnEventOnAStandby) {
  Json report =
      report_script(set_radio_state(ClockState::kHoldover, 51s, 58s),
                    R"({ at_s = 50, action = "phase_step", nodes = ["relay-b"], step_ns = 1e5 })");
  EXPECT_EQ(report["events"][0]["outages"]["max_s"], 7);
}

TEST(Attribution, ListsAnOutageWithoutARecentEventAsUnexplained) {
  Json report =
      report_script(set_radio_state(ClockState::kHoldover, 190s, kNever),
                    R"({ at_s = 50, action = "pause", nodes = ["gm-a"], duration_s = 1 })");
  EXPECT_EQ(report["events"][0]["relock_count"], 1);
  EXPECT_EQ(report["events"][0]["outages"]["radio_count"], 0);
  EXPECT_EQ(report["unexplained_outages"]["longest"][0], (Json{"radio", 10, true}));
}

TEST(Outages, IncludeTheTimeWithoutAPath) {
  Json event = report_script(
      set_radio_state(ClockState::kHoldover, 51s, 144s),
      R"({ at_s = 50, action = "crash", nodes = ["gm-?"], duration_s = 90 })")["events"][0];
  EXPECT_EQ(event["max_relock_s"], 4);
  EXPECT_EQ(event["outages"]["max_s"], 93);
  EXPECT_EQ(event["outages"]["longest"][0], (Json{"radio", 93, false}));
}

TEST(Relock, CountsInFullIfItEndsAfterTheWarmup) {
  const auto measure_relock = [](ScenarioTime lock_time) -> Json {
    return report_script(
        set_radio_state(ClockState::kHoldover, 5s, lock_time),
        R"({ at_s = 5, action = "crash", nodes = ["radio"], duration_s = 1 })")["max_relock_s"];
  };
  EXPECT_EQ(measure_relock(27s), 21);
  EXPECT_EQ(measure_relock(19s), 0);
}

TEST(Context, ExplainsAViolationOfARelayWithinTheWarmup) {
  const Scenario scenario = make_test_scenario(R"(
      { at_s = 8, action = "pause", nodes = ["relay-b"], duration_s = 5 },
      { at_s = 90, action = "pause", nodes = ["radio"], duration_s = 5 })");
  const CheckResult result = run_script(scenario, [](ScriptedRead& read) {
    if (read.matches(kRelayB, 9s, 13s)) read.parent = kNoNode;
    if (read.matches(kRelayB, 10s, 10s + kScriptPeriod)) read.error = -2us;
  });
  Json report = build_report(scenario, {}, result);
  EXPECT_EQ(report["max_node_error_ns"], 0);
  EXPECT_EQ(report["max_any_node_error_ns"], 2000);
  EXPECT_EQ(report["first_violations"][0]["active_events"], Json::array({0}));
  EXPECT_EQ(report["first_violations"][0]["chain"], Json::parse(R"([
      {"node": "relay-b", "state": "holdover", "parent_lost": true},
      {"node": "gm-b", "state": "locked", "parent_lost": false}])"));
  const Json points = build_chart_data(scenario, result)["nodes"]["histories"]["relay-b"]["points"];
  EXPECT_EQ(std::count(points.begin(), points.end(), Json{10, -2000, 1000}), 1);
}

TEST(Depths, HaveTheBoundWhileLocked) {
  const Json depth = report_script([](ScriptedRead& read) {
                       if (read.matches(kRadio, 110s)) read.bound_ns = 2000;
                     })["depths"]
                         .back();
  EXPECT_NEAR(depth.at("median_bound_ns"), 1500, 1);
  EXPECT_EQ(depth.at("max_bound_ns"), 2000);
}

TEST(Conformance, JudgesTheFilteredError) {
  Json checks = report_script([](ScriptedRead& read) {
    if (read.matches(kRadio, 100s, 101s)) read.error = 2us;
  })["conformance"]["checks"];
  EXPECT_EQ(checks["time_error"]["verdict"], "fail");
  // The step response after 1 s is 1 - exp(-2 pi 0.1).
  EXPECT_NEAR(checks["filtered_time_error"]["value_ns"], 933, 10);
  EXPECT_EQ(checks["filtered_time_error"]["verdict"], "pass");
  EXPECT_EQ(checks["mtie"]["verdict"], "fail");
  EXPECT_EQ(checks["mtie"]["limit_ns"], 250);
  EXPECT_EQ(checks["packet_selected_time_error"]["verdict"], "unmeasured");
}

TEST(Conformance, AddsTheErrorOfTheParentToTheAsymmetryOfTheLink) {
  const auto measure_error = [](Duration parent_error) -> Json {
    const Script script = [=](ScriptedRead& read) {
      if (read.node == kRelayA) read.error = parent_error;
    };
    return report_script(
        script, R"({ at_s = 0, action = "shift_delay", nodes = ["radio"], down_ns = 2000 })",
        {"duration_s=220"})["conformance"]["checks"]["packet_selected_time_error"];
  };
  EXPECT_NEAR(measure_error(300ns)["value_ns"], 700, 2);
  EXPECT_NEAR(measure_error(-300ns)["value_ns"], 1300, 2);
  EXPECT_EQ(measure_error(-300ns)["verdict"], "fail");
}

TEST(Wander, CoversIntervalsAcrossTheEndOfItsBuffer) {
  WanderMonitor monitor(kRadio);
  for (ScenarioTime time = 0s; time < 9000s; time += kGridPeriod) {
    monitor.observe_error(time, std::clamp(to_seconds(time) - 2500, 0.0, 1100.0));
  }
  const std::vector<StabilityPoint> points = monitor.compute_wander();
  EXPECT_EQ(points.back().interval_s, 1024);
  for (const StabilityPoint& point : points) EXPECT_NEAR(point.mtie_ns, point.interval_s, 0.01);
}

}  // namespace
}  // namespace synctree::lab
