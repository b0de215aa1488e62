#include <gtest/gtest.h>

#include <thread>

#include "lab/checker/stability.hpp"
#include "lab/model/random_stream.hpp"
#include "lab/report/json_report.hpp"
#include "tests/checker/scripted_network.hpp"

namespace synctree::lab {
namespace {

Json measure_script(const Script& script, std::string_view events = "") {
  const Scenario scenario = make_test_scenario(events, {"radio_rate_hz=20"});
  return build_report(scenario, {}, run_script(scenario, script));
}

TEST(Metrics, RateShareOmitsOnlyAnActiveRateThatWasRaisedForNeed) {
  const auto measure_share = [](NodeIndex node_in_need, ScenarioTime raised_until,
                                std::uint32_t standby_exchange_count = 0) {
    return measure_script([=](ScriptedRead& read) {
             if (read.matches(node_in_need, 30s, 40s)) read.frequency_bound_ppb = 90;
             if (!read.matches(kRadio, 45s, raised_until)) return;
             read.exchange_count = 4;
             read.weighted_standbys = 0b10;
             read.standby_exchange_count = standby_exchange_count;
           })["max_radio_rate_share"]
        .get<double>();
  };
  EXPECT_NEAR(measure_share(kRadio, 140s), 1, 0.02);
  EXPECT_NEAR(measure_share(kRadio, 140s, 1), 2, 0.02);
  EXPECT_NEAR(measure_share(kRadio, 170s), 4, 0.01);
  EXPECT_NEAR(measure_share(kRelayA, 140s), 4, 0.01);
}

TEST(Metrics, RelayRateShareOmitsOnlyARateThatWasRaisedForItsSubtree) {
  const auto measure_share = [](NodeIndex node_in_need, NodeIndex raised_relay) {
    return measure_script([=](ScriptedRead& read) {
             if (read.matches(node_in_need, 30s, 40s)) read.frequency_bound_ppb = 90;
             if (read.matches(raised_relay, 45s, 140s)) read.exchange_count = 8;
           })["max_relay_rate_share"]
        .get<double>();
  };
  EXPECT_LE(measure_share(kRelayA, kRelayA), 2);
  EXPECT_LE(measure_share(kRadio, kRelayA), 2);
  EXPECT_NEAR(measure_share(kRadio, kRelayB), 5, 0.02);
  EXPECT_NEAR(measure_share(kRelayB, kRelayA), 5, 0.02);
}

TEST(Metrics, CoverOnlyRadiosAfterTheWarmup) {
  Json report = measure_script([](ScriptedRead& read) {
    if (read.matches(kRadio, 0s, 5s)) read.state = ClockState::kFreeRunning;
    if (read.matches(kRadio, 10s, 11s) || read.matches(kRelayA, 50s)) read.error = 900ns;
    if (read.matches(kRadio, 60s)) {
      read.error = -std::min<Duration>(read.time - 60s, 10s) / 50'000'000;
    }
  });
  EXPECT_EQ(report["max_abs_error_ns"], 200);
  EXPECT_EQ(report["worst"]["max_abs_error_ns"], (Json{{"node", "radio"}, {"time_s", 70}}));
  EXPECT_NEAR(report["max_frequency_error_ppb"], 20, 0.01);
  EXPECT_EQ(report["max_node_error_ns"], 900);
  EXPECT_EQ(report["min_bound_slack_ns"], 100);
  EXPECT_EQ(report["all_locked_s"], 5);
  EXPECT_EQ(report["locked_ratio"], 1);
  for (const char* key : {"max_relock_s", "max_restart_lock_s", "max_failover_shift_ns"}) {
    EXPECT_TRUE(report.at(key).is_null()) << key;
  }
  EXPECT_TRUE(report.at("warnings").empty());
}

TEST(Metrics, CountFailedReadsAsNeitherLockedNorUsable) {
  Json report = measure_script([](ScriptedRead& read) {
    if (read.matches(kRadio, 30s, 48s)) read.state.reset();
    if (read.matches(kRadio, 70s, 88s)) read.state = ClockState::kHoldover;
    if (read.matches(kRadio, 100s, 136s)) read.bound_ns = 4000;
  });
  EXPECT_EQ(report["verdict"], "pass");
  EXPECT_NEAR(report["locked_ratio"], 0.8, 0.001);
  EXPECT_NEAR(report["usable_ratio"], 0.7, 0.001);
  EXPECT_EQ(report["bound_p50_ns"], 1000);
  EXPECT_NEAR(report["bound_p99_ns"], 4002, 2);
  EXPECT_EQ(report["max_bound_ns"], 4000);
}

TEST(Metrics, AreNullIfNoRadioLocks) {
  Json report = measure_script([](ScriptedRead& read) { read.state = ClockState::kFreeRunning; });
  for (const char* key : {"all_locked_s", "all_stably_locked_s", "all_transmitting_s",
                          "max_abs_error_ns", "bound_p99_ns", "max_bound_ns"}) {
    EXPECT_TRUE(report.at(key).is_null()) << key;
  }
  EXPECT_EQ(report["locked_ratio"], 0);
}

TEST(Metrics, TimeTheFirstStableLockAndTransmissionAfterTheLastPowerOn) {
  Json report = measure_script(
      [](ScriptedRead& read) {
        if (read.matches(kRadio, 50s)) read.power_cycle_count = 1;
        if (read.matches(kRadio, 50s, 62s)) read.state = ClockState::kFreeRunning;
        if (read.matches(kRadio, 71s, 72s)) read.state = ClockState::kHoldover;
        if (read.matches(kRadio, 70s, 75s)) read.bound_ns = 1501;
        read.frequency_bound_ppb = read.matches(kRadio, 84s, 90s) ? 101 : 100;
      },
      R"({ at_s = 50, action = "crash", nodes = ["radio"], duration_s = 10, power_cycle = true },
         { at_s = 150, action = "crash", nodes = ["radio"], duration_s = 1 })");
  EXPECT_EQ(report["all_locked_s"], 0);
  EXPECT_EQ(report["all_stably_locked_s"], 12);
  EXPECT_NEAR(report["all_transmitting_s"], 30, 1e-9);
}

TEST(Metrics, MeasureExchangeRatesFromTheWire) {
  Json report = measure_script([](ScriptedRead& read) {
    if (read.matches(kRadio, 50s, 86s)) read.exchange_count = read.time / kScriptPeriod % 2;
  });
  EXPECT_NEAR(report["exchange_ratio"], 0.9, 0.001);
  EXPECT_NEAR(report["min_rate_share"], 0.5, 1e-9);
  EXPECT_NEAR(report["max_radio_rate_share"], 1, 1e-9);
}

TEST(Metrics, MeasureRelockFromTheFaultEvenIfTheRadioStaysLocked) {
  for (const char* action : {"crash", "partition"}) {
    Json report = measure_script(
        [](ScriptedRead& read) {
          if (read.matches(kRadio, 50s + 1ns, 51500ms)) read.exchange_count = 0;
          if (!read.matches(kRadio, 51500ms)) return;
          read.parent = kRelayB;
          if (read.time >= 51800ms) read.grandmaster = kGrandmasterB;
        },
        fmt::format(R"({{ at_s = 50, action = "{}", nodes = ["relay-a"] }})", action));
    EXPECT_NEAR(report["max_relock_s"], 1.5, 1e-9) << action;
    EXPECT_EQ(report["events"][0]["relock_count"], 1) << action;
    EXPECT_EQ(report["max_parent_changes"], 1) << action;
    EXPECT_NEAR(report["min_rate_share"], 1, 1e-9) << action;
  }
}

TEST(Metrics, MeasureARestartUntilTheNodesThatNeedTheRelayLock) {
  const Script script = [](ScriptedRead& read) {
    if (read.matches(kRelayA, 50s, 64s) || read.matches(kRadio, 50s, 67s)) {
      read.state = ClockState::kHoldover;
    }
  };
  const std::string restart =
      R"({ at_s = 50, action = "crash", nodes = ["relay-a"], duration_s = 10 })";
  const std::string standby_crash = R"(, { at_s = 40, action = "crash", nodes = ["relay-b"] })";
  EXPECT_EQ(measure_script(script, restart)["max_restart_lock_s"], 4);
  EXPECT_EQ(measure_script(script, restart + standby_crash)["max_restart_lock_s"], 7);
}

TEST(Metrics, MeasureTheFailoverShiftOnlyWhenTheActiveParentCrashes) {
  const auto measure_shift = [](const char* relay) -> Json {
    const Script script = [](ScriptedRead& read) {
      if (read.matches(kRadio, 70s, 130s)) read.error = read.time < 100s ? 30ns : -50ns;
    };
    return measure_script(script,
                          fmt::format(R"({{ at_s = 100, action = "crash", nodes = ["{}"] }})",
                                      relay))["max_failover_shift_ns"];
  };
  EXPECT_EQ(measure_shift("relay-a"), 80);
  EXPECT_TRUE(measure_shift("relay-b").is_null());
}

TEST(Metrics, MeasureNoFrequencyErrorAcrossAPowerCycle) {
  Json report = measure_script([](ScriptedRead& read) {
    if (!read.matches(kRadio, 50s)) return;
    read.power_cycle_count = 1;
    read.error = 200ns;
    if (read.time < 60s) read.state = ClockState::kFreeRunning;
  });
  EXPECT_EQ(report["max_frequency_error_ppb"], 0);
}

TEST(Metrics, CountTheParentChangesOfRelaysToo) {
  Json report = measure_script([](ScriptedRead& read) {
    if (read.matches(kRelayB, 50s, 60s)) read.parent = kRelayA;
  });
  EXPECT_EQ(report["max_parent_changes"], 2);
  EXPECT_EQ(report["max_radio_parent_changes"], 0);
}

TEST(Metrics, DoNotDependOnThreadsOrNodeOrder) {
  const Scenario scenario = make_test_scenario();
  const Script script = [](ScriptedRead& read) {
    RandomStream random(derive_seed(read.node, read.time.count()));
    read.error = round_to_duration(random.draw_symmetric(1100));
    if (random.draw_bernoulli(0.01)) read.state = ClockState::kHoldover;
  };
  Checker checker(scenario, {});
  {
    std::vector<std::jthread> threads;
    for (const NodeIndex node : {kRadio, kRelayB, kRelayA, kGrandmasterB, kGrandmasterA}) {
      threads.emplace_back([&, node] { feed_node(scenario, node, script, checker); });
    }
  }
  const CheckResult parallel = checker.finish_checks(scenario.duration);
  const CheckResult serial = run_script(scenario, script);
  EXPECT_TRUE(serial.has_violations());
  EXPECT_EQ(build_report(scenario, {}, parallel), build_report(scenario, {}, serial));
  EXPECT_EQ(build_chart_data(scenario, parallel), build_chart_data(scenario, serial));
  EXPECT_EQ(checker.get_progress().failure_count,
            serial.get_promise(Promise::kBound).violation_count);
}

TEST(Verdict, IsNeverAPassForAVoidRun) {
  CheckResult result;
  EXPECT_EQ(get_exit_status({}, result), 0);
  EXPECT_EQ(get_exit_status({.void_reason = "overloaded"}, result), 3);
  EXPECT_STREQ(get_verdict({.void_reason = "overloaded"}, result), "void");
  result.promises[0].violation_count = 1;
  EXPECT_EQ(get_exit_status({}, result), 1);
}

TEST(Verdict, NamesSkippedEventsAndRadiosThatNeverLocked) {
  const Scenario scenario =
      make_test_scenario(R"({ at_s = 60, action = "crash", nodes = ["gm-a"] })", {"duration_s=60"});
  const CheckResult result =
      run_script(scenario, set_radio_state(ClockState::kFreeRunning, 0s, kNever));
  EXPECT_TRUE(format_summary(scenario, {}, result)
                  .ends_with("PASS: every promise held, but the run ended before 1 of 1 events, "
                             "and 1 of 1 radios never locked\n"));
}

TEST(Stability, MatchesTheClosedFormsOfAConstantDrift) {
  std::vector<double> errors_ns(100);
  for (std::size_t index = 0; index < errors_ns.size(); ++index) errors_ns[index] = index * index;
  const std::vector<StabilityPoint> points = compute_stability(errors_ns, 1s);
  ASSERT_EQ(points.size(), 6);
  for (const auto& [interval_s, mtie_ns, tdev_ns, node] : points) {
    EXPECT_NEAR(mtie_ns, 99 * 99 - std::pow(99 - interval_s, 2), 1e-6);
    EXPECT_NEAR(tdev_ns, 2 * interval_s * interval_s / std::sqrt(6), 1e-6);
  }
}

}  // namespace
}  // namespace synctree::lab
