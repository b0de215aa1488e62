// recovery, and how surveys, power cycles, majorities and the oracle change the timeouts.
#include <gtest/gtest.h>

#include "lab/checker/liveness_miss.hpp"
#include "tests/checker/scripted_network.hpp"

namespace synctree::lab {
namespace {

constexpr const char* kShortPause =
    R"({ at_s = 50, action = "pause", nodes = ["radio"], duration_s = 1 })";

Counts check_holdover(const Scenario& scenario, ScenarioTime start, ScenarioTime end) {
  return count_violations(run_script(scenario, set_radio_state(ClockState::kHoldover, start, end)));
}

Scenario make_surveyed_scenario(std::string_view events, double floor_window_s) {
  Scenario scenario = make_test_scenario(events);
  for (LinkClass& link : scenario.link_classes) {
    link.declared = {.max_asymmetry_ns = 30, .floor_window_s = floor_window_s};
  }
  return scenario;
}

TEST(Recovery, RequiresALockTwoMinutesAfterTheLastEvent) {
  const Scenario scenario = make_test_scenario(kShortPause);
  EXPECT_FALSE(check_holdover(scenario, 50s, 171s).contains("recovery"));
  EXPECT_TRUE(check_holdover(scenario, 50s, 172s).contains("recovery"));
  EXPECT_EQ(check_holdover(scenario, 165s, 180s), Counts{});
}

TEST(Recovery, RequiresTheBoundFromItsDeadlineOn) {
  const auto check_error_until = [](ScenarioTime end) {
    return count_violations(run_script(make_test_scenario(kShortPause), [&](ScriptedRead& read) {
      if (read.matches(kRadio, 60s, end)) read.error = 2us;
    }));
  };
  EXPECT_FALSE(check_error_until(171s).contains("recovery"));
  EXPECT_TRUE(check_error_until(172s).contains("recovery"));
}

TEST(Recovery, AllowsHoldoverUntilAdoptionOnlyWithoutAnIndependentSource) {
  const std::string step = R"({ at_s = 50, action = "phase_step", nodes = ["radio"], )"
                           "step_ns = 1e5, duration_s = 1 }";
  const std::string isolated =
      step + R"(, { at_s = 40, action = "partition", nodes = ["radio"], peers = ["relay-b"] })";
  const Scenario scenario = make_test_scenario(isolated, {"duration_s=3800"});
  EXPECT_TRUE(check_holdover(make_test_scenario(step), 50s, kNever).contains("recovery"));
  EXPECT_FALSE(check_holdover(scenario, 50s, 3771s).contains("recovery"));
  EXPECT_TRUE(check_holdover(scenario, 50s, 3772s).contains("recovery"));
}

TEST(Relock, AppliesDuringAnOwnFaultOnlyWithTwoGrandmasters) {
  const std::string step =
      R"({ at_s = 50, action = "phase_step", nodes = ["radio"], step_ns = 1e5 })";
  const std::string isolated =
      step + R"(, { at_s = 40, action = "partition", nodes = ["radio"], peers = ["relay-b"] })";
  EXPECT_TRUE(check_holdover(make_test_scenario(step), 50s, 90s).contains("relock"));
  const std::string later_shift =
      step +
      R"(, { at_s = 95, action = "shift_delay", nodes = ["radio"], down_ns = 1, up_ns = 1 })";
  EXPECT_TRUE(check_holdover(make_test_scenario(later_shift), 50s, 90s).contains("relock"));
  EXPECT_FALSE(check_holdover(make_test_scenario(isolated), 50s, 90s).contains("relock"));
}

TEST(Recovery, DoesNotApplyWhileALimitStaysBroken) {
  const Scenario scenario = make_test_scenario(
      R"({ at_s = 50, action = "shift_delay", nodes = ["relay-b"], down_ns = -9000 })");
  EXPECT_FALSE(check_holdover(scenario, 50s, kNever).contains("recovery"));
}

TEST(Recovery, IgnoresAFaultThatCannotReachTheNode) {
  const Script hold_over = [](ScriptedRead& read) {
    if (read.node >= kRelayA && read.time >= 50s) read.state = ClockState::kHoldover;
  };
  for (const char* duration : {"", ", duration_s = 1"}) {
    const Scenario scenario = make_test_scenario(fmt::format(
        R"({{ at_s = 50, action = "frequency_step", nodes = ["radio"], step_ppb = 900{} }})",
        duration));
    EXPECT_EQ(count_violations(run_script(scenario, hold_over))["recovery"], 2) << duration;
  }
}

TEST(Surveys, AddTheLongerOfTheWindowAnd1600ExchangesToTheFirstLock) {
  for (const auto& [window_s, timeout] : {std::pair{10, 115s}, std::pair{60, 150s}}) {
    const Scenario scenario = make_surveyed_scenario("", window_s);
    const auto check_lock_at = [&](ScenarioTime time) {
      return count_violations(
          run_script(scenario, set_radio_state(ClockState::kFreeRunning, 0s, time)));
    };
    EXPECT_EQ(check_lock_at(timeout), Counts{});
    EXPECT_EQ(check_lock_at(timeout + 1s), (Counts{{"availability", 1}}));
  }
}

TEST(Surveys, AreRepeatedAfterARouteChangeOrALostDiskOnly) {
  const std::initializer_list<std::pair<const char*, ScenarioTime>> cases{
      {R"("shift_delay", nodes = ["relay-?"], down_ns = 9000, up_ns = 9000)", 105s},
      {R"("crash", nodes = ["radio"], duration_s = 1, disk = "empty")", 106s},
      {R"("reconfigure", nodes = ["radio"], add.local_priority = 1)", 80s},
      {R"("crash", nodes = ["radio"], duration_s = 1)", 81s}};
  for (const auto& [keys, deadline] : cases) {
    const Scenario scenario =
        make_surveyed_scenario(fmt::format("{{ at_s = 50, action = {} }}", keys), 10);
    EXPECT_EQ(check_holdover(scenario, 50s, deadline), Counts{}) << keys;
    EXPECT_EQ(check_holdover(scenario, 50s, deadline + 1s), (Counts{{"relock", 1}})) << keys;
  }
}

TEST(Surveys, MayUse64HzUntilTheyEnd) {
  const auto measure_share = [](ScenarioTime end) {
    Scenario scenario = make_surveyed_scenario("", 40);
    scenario.radio_rate_hz = 20;
    const CheckResult result = run_script(scenario, [&](ScriptedRead& read) {
      if (read.matches(kRadio, 0s, end)) read.exchange_count = 3;
    });
    return result.metrics.max_radio_rate_share.value_or(Extremum{}).value;
  };
  EXPECT_LE(measure_share(45s), 1.25);
  EXPECT_NEAR(measure_share(150s), 3, 1e-9);
}

TEST(Relock, CoversAPowerCycle) {
  constexpr const char* kEvent =
      R"({ at_s = 50, action = "crash", nodes = ["radio"], duration_s = 1, power_cycle = true })";
  EXPECT_EQ(check_holdover(make_test_scenario(kEvent), 50s, 81s), Counts{});
  EXPECT_EQ(check_holdover(make_test_scenario(kEvent), 50s, 82s), (Counts{{"relock", 1}}));
  EXPECT_EQ(check_holdover(make_surveyed_scenario(kEvent, 10), 50s, 82s), (Counts{{"relock", 1}}));
}

TEST(Availability, DoesNotApplyWhileTheSourcesHaveNoMajority) {
  const auto check_wrong_relay_until = [](ScenarioTime end) {
    return count_violations(run_script(make_test_scenario(), [&](ScriptedRead& read) {
      if (read.matches(kRelayB, 0s, end)) read.error = 2us;
      if (read.node == kRadio) read.state = ClockState::kFreeRunning;
    }));
  };
  EXPECT_TRUE(check_wrong_relay_until(109s).contains("availability"));
  EXPECT_FALSE(check_wrong_relay_until(111s).contains("availability"));
}

TEST(LivenessMiss, IsAViolationOnlyIfTheOracleStaysWithinTheBudgetForTheTimeout) {
  const auto judge_over_budget_at = [](ScenarioTime time) {
    CheckResult result =
        run_script(make_test_scenario(), set_radio_state(ClockState::kHoldover, 50s, 100s));
    for (LivenessMiss& miss : result.liveness_misses) {
      EXPECT_EQ(miss.wait, (TimeSpan{50s, 100s}));
      miss.is_avoidable = is_avoidable(miss, {{time, time + 1s}});
    }
    count_avoidable_misses(result);
    EXPECT_EQ(result.liveness_misses.size(), 1);
    return count_violations(result);
  };
  EXPECT_EQ(judge_over_budget_at(80s), Counts{});
  EXPECT_EQ(judge_over_budget_at(81s), (Counts{{"relock", 1}}));
}

}  // namespace
}  // namespace synctree::lab
