// monotonic, slew, bound and accuracy, at samples and at clock updates.
#include <gtest/gtest.h>

#include "lab/checker/clock_monitor.hpp"
#include "tests/checker/scripted_network.hpp"

namespace synctree::lab {
namespace {

Counts check_radio_from(ScenarioTime start, const Script& script) {
  return count_violations(run_script(make_test_scenario(), [&](ScriptedRead& read) {
    if (read.matches(kRadio, start)) script(read);
  }));
}

Counts check_holdover_error(const std::function<Duration(Duration)>& compute_error) {
  return check_radio_from(100s, [&](ScriptedRead& read) {
    if (read.time < 190s) return;
    read.state = ClockState::kHoldover;
    read.bound_ns = 1e12;
    read.error = compute_error(read.time - 190s);
  });
}

TEST(Bound, AllowsEqualityAndCountsEachExcess) {
  EXPECT_EQ(check_radio_from(199s, [](auto& read) { read.error = -1000ns; }), Counts{});
  EXPECT_EQ(check_radio_from(199s, [](auto& read) { read.error = -1001ns; }),
            (Counts{{"bound", 21}}));
}

TEST(Slew, AppliesFromAStartInHoldover) {
  const Counts counts = count_violations(run_script(make_test_scenario(), [](ScriptedRead& read) {
    if (!read.matches(kRadio, 0s, 2s)) return;
    read.state = ClockState::kHoldover;
    read.bound_ns = 1e9;
    read.error = 60ms;
  }));
  EXPECT_EQ(counts, (Counts{{"monotonic", 1}, {"slew", 1}}));
}

TEST(Bound, MustBeFiniteUnlessFreeRunning) {
  for (const double bound_ns : {INFINITY, NAN}) {
    EXPECT_EQ(check_radio_from(200s, [&](auto& read) { read.bound_ns = bound_ns; }),
              (Counts{{"bound", 1}}));
  }
}

TEST(Bound, HoldsWhileFreeRunningIfItIsFinite) {
  const auto check_bound = [](double bound_ns) {
    return count_violations(run_script(make_test_scenario(), [&](ScriptedRead& read) {
      if (read.matches(kRadio, 0s, 2s)) read.state = ClockState::kFreeRunning;
      if (!read.matches(kRadio, 1s, 2s)) return;
      read.error = 1ms;
      read.bound_ns = bound_ns;
    }));
  };
  EXPECT_EQ(check_bound(INFINITY), Counts{});
  EXPECT_EQ(check_bound(1000), (Counts{{"bound", 20}}));
}

TEST(Bound, HoldsForARejectedReadingAlthoughItsTimeMayStep) {
  const auto check_error = [](Duration error, double bound_ns, ClockState state) {
    return check_radio_from(200s, [&](ScriptedRead& read) {
      read.is_rejected = true;
      read.error = error;
      read.bound_ns = bound_ns;
      read.state = state;
    });
  };
  EXPECT_EQ(check_error(-1s, 1e9, ClockState::kHoldover), Counts{});
  EXPECT_EQ(check_error(1001ns, 1000, ClockState::kLocked), (Counts{{"bound", 1}}));
  EXPECT_EQ(check_error(5001ns, 6000, ClockState::kLocked), (Counts{{"accuracy", 1}}));
}

TEST(Accuracy, AppliesAboveFiveMicrosecondsWhileLocked) {
  const auto check_error = [](Duration error, ClockState state) {
    return check_radio_from(200s, [&](ScriptedRead& read) {
      read.error = error;
      read.bound_ns = 6000;
      read.state = state;
    });
  };
  EXPECT_EQ(check_error(5000ns, ClockState::kLocked), Counts{});
  EXPECT_EQ(check_error(5001ns, ClockState::kHoldover), Counts{});
  EXPECT_EQ(check_error(5001ns, ClockState::kLocked), (Counts{{"accuracy", 1}}));
}

TEST(Slew, AllowsOneHundredPpmPlusEightNanoseconds) {
  EXPECT_EQ(check_holdover_error([](Duration elapsed) { return elapsed / 10'000; }), Counts{});
  EXPECT_EQ(check_holdover_error([](Duration) { return 5008ns; }), Counts{});
  EXPECT_EQ(check_holdover_error([](Duration) { return -5009ns; }), (Counts{{"slew", 1}}));
}

TEST(Slew, GrantsTheToleranceOncePerIntervalAndNotPerSample) {
  const Counts counts =
      check_holdover_error([](Duration elapsed) { return elapsed / kScriptPeriod * 5001ns; });
  EXPECT_EQ(counts, (Counts{{"slew", 200 / 9}}));
}

TEST(Slew, ForbidsFreeRunningUntilAPowerCycle) {
  for (const std::uint32_t power_cycle_count : {0, 1}) {
    const Counts counts = check_radio_from(200s, [&](ScriptedRead& read) {
      read.state = ClockState::kFreeRunning;
      read.power_cycle_count = power_cycle_count;
    });
    EXPECT_EQ(counts, power_cycle_count == 0 ? (Counts{{"slew", 1}}) : Counts{});
  }
}

TEST(Monotonic, ComparesWithTheLatestTimeEverRead) {
  EXPECT_EQ(check_holdover_error([](Duration) { return -160ms; }),
            (Counts{{"monotonic", 3}, {"slew", 1}}));
}

TEST(Monotonic, HoldsAcrossAPowerCycle) {
  const Counts counts = check_radio_from(200s, [](ScriptedRead& read) {
    read.state = ClockState::kHoldover;
    read.error = -1s;
    read.bound_ns = 2e9;
    read.power_cycle_count = 1;
  });
  EXPECT_EQ(counts, (Counts{{"monotonic", 1}}));
}

TEST(Monotonic, AllowsAStepOfTheLastBoundAfterAPowerCycle) {
  const auto check_last_bound = [](double bound_ns) {
    return check_radio_from(199s, [&](ScriptedRead& read) {
      read.state = ClockState::kHoldover;
      read.bound_ns = bound_ns;
      if (read.time < 200s) return;
      read.error = -1s - kScriptPeriod;
      read.bound_ns = 2e9;
      read.power_cycle_count = 1;
    });
  };
  EXPECT_EQ(check_last_bound(1e9), Counts{});
  EXPECT_EQ(check_last_bound(1e9 - 1), (Counts{{"monotonic", 1}}));
}

/// Publishes records between two samples, where no read sees them.
class ClockUpdateTest : public testing::Test {
 protected:
  static ClockRecord make_record(ScenarioTime time, NodeIndex parent, NodeIndex grandmaster) {
    return {.activation_time = OscillatorTime{time},
            .base_time = to_reference_time(time),
            .error_ns = {-1000, 1000},
            .slow_rate_ppb = {-10'000, 10'000},
            .lock_expiry = OscillatorTime{kNever},
            .phase_budget_ns = 5000,
            .parent_expiry = OscillatorTime{kNever},
            .parent = to_clock_identity(parent),
            .grandmaster = to_clock_identity(grandmaster),
            .has_locked = true};
  }

  /// Makes `relay` follow the other relay from `start` until the edge expires at `expiry`.
  void publish_brief_edge(NodeIndex relay, ScenarioTime start, ScenarioTime expiry) {
    const NodeIndex grandmaster = relay % 2;
    ClockRecord record = make_record(start, relay == kRelayA ? kRelayB : kRelayA, grandmaster);
    record.parent_expiry = OscillatorTime{expiry};
    checker.observe_record(relay, record);
    checker.observe_record(relay, make_record(100s + 40ms, grandmaster, grandmaster));
  }

  Counts finish_run() {
    return count_violations(run_script(
        scenario, [](auto&) {}, checker));
  }

  Scenario scenario = make_test_scenario();
  Checker checker{scenario, {}};
};

TEST_F(ClockUpdateTest, FindsAStepThatIsUndoneBeforeTheNextSample) {
  ClockRecord stepped = make_record(100s + 10ms, kRelayA, kGrandmasterA);
  stepped.base_time += 20ns;
  checker.observe_record(kRadio, make_record(1s, kRelayA, kGrandmasterA));
  checker.observe_record(kRadio, stepped);
  checker.observe_record(kRadio, make_record(100s + 20ms, kRelayA, kGrandmasterA));
  EXPECT_EQ(finish_run(), (Counts{{"monotonic", 1}, {"slew", 2}}));
}

TEST_F(ClockUpdateTest, KnowsTheTrueTimeOfARecordAtAFrequencyStepBetweenSamples) {
  for (OscillatorClass& oscillator_class : scenario.oscillator_classes) {
    oscillator_class.square_wander_ppb = 1000;
    oscillator_class.square_wander_period_s = {4, 4};
  }
  Oscillator oscillator(describe_oscillator(scenario, kRadio));
  ClockMonitor monitor(scenario, kRadio);
  ClockRecord record = make_record(2s, kRelayA, kGrandmasterA);
  record.activation_time = oscillator.read_time(2s);
  monitor.observe_sample({1950ms, oscillator.read_time(1950ms)});
  monitor.observe_record(record, false);
  monitor.observe_sample({2050ms, oscillator.read_time(2050ms)});
  EXPECT_NEAR(monitor.get_min_bound_slack_ns().value().value,
              record.compute_bound_ns(record.activation_time), 1);
}

TEST_F(ClockUpdateTest, DoesNotExtrapolateARecordOverAMissedOne) {
  ClockRecord drifting = make_record(1s, kRelayA, kGrandmasterA);
  drifting.rate_ppb = 100;
  checker.observe_record(kRadio, drifting);
  checker.observe_record(kRadio, make_record(100s + 20ms, kRelayA, kGrandmasterA), false);
  EXPECT_EQ(finish_run(), Counts{});
}

TEST_F(ClockUpdateTest, DiscardsARecordThatAPowerCycleRemovesBeforeItsActivation) {
  checker.observe_record(kRadio, make_record(190s + 10ms, kRelayA, kGrandmasterA));
  const Script power_cycle = [](ScriptedRead& read) {
    if (!read.matches(kRadio, 190s)) return;
    read.power_cycle_count = 1;
    read.state = ClockState::kFreeRunning;
  };
  EXPECT_EQ(count_violations(run_script(scenario, power_cycle, checker)), Counts{});
}

TEST_F(ClockUpdateTest, FindsALoopOfOneNanosecond) {
  publish_brief_edge(kRelayA, 100s + 10ms, 100s + 20ms + 1ns);
  publish_brief_edge(kRelayB, 100s + 20ms, 100s + 30ms);
  EXPECT_EQ(finish_run(), (Counts{{"loop", 1}}));
}

TEST_F(ClockUpdateTest, AcceptsAnEdgeThatReversesAsTheOldOneExpires) {
  publish_brief_edge(kRelayA, 100s + 10ms, 100s + 20ms);
  publish_brief_edge(kRelayB, 100s + 20ms, 100s + 30ms);
  EXPECT_EQ(finish_run(), Counts{});
}

TEST_F(ClockUpdateTest, FindsAFalseFrequencyBoundInARejectedReading) {
  ClockRecord record = make_record(1s, kRelayA, kGrandmasterA);
  record.slow_rate_ppb = {};
  ClockMonitor monitor(scenario, kRadio);
  monitor.observe_sample({.time = 1s,
                          .oscillator_time = record.activation_time,
                          .rejected_reading = record.compute_reading(record.activation_time)});
  EXPECT_EQ(monitor.get_failure_log().get_failures().at(0).promise, Promise::kFrequency);
}

TEST_F(ClockUpdateTest, FindsAFalseFrequencyBoundBetweenTwoSamples) {
  ClockRecord overconfident = make_record(100s + 10ms, kRelayA, kGrandmasterA);
  overconfident.slow_rate_ppb = {};
  checker.observe_record(kRadio, overconfident);
  checker.observe_record(kRadio, make_record(100s + 20ms, kRelayA, kGrandmasterA));
  EXPECT_EQ(finish_run(), (Counts{{"frequency", 1}}));
}

}  // namespace
}  // namespace synctree::lab
