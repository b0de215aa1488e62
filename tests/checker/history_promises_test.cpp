// traceability, availability, relock, early_service and the excuses.
#include <gmock/gmock.h>

#include "tests/checker/scripted_network.hpp"

namespace synctree::lab {
namespace {

std::string format_event(std::string_view action, std::string_view pattern, double duration_s,
                         std::string_view keys = "") {
  return fmt::format(R"({{ at_s = 50, action = "{}", nodes = ["{}"], duration_s = {}{} }})", action,
                     pattern, duration_s, keys);
}

Counts check_script(
    std::string_view events, const Script& script = [](auto&) {}) {
  return count_violations(run_script(make_test_scenario(events), script));
}

Script set_radio_holdover(ScenarioTime end) {
  return set_radio_state(ClockState::kHoldover, 50s, end);
}

TEST(Traceability, AllowsTwoSecondsAfterTheGrandmasterFails) {
  for (const char* action : {"crash", "pause", "reference_loss"}) {
    EXPECT_EQ(check_script(format_event(action, "gm-a", 2)), Counts{}) << action;
    EXPECT_EQ(check_script(format_event(action, "gm-a", 2.001)), (Counts{{"traceability", 2}}))
        << action;
  }
}

TEST(Traceability, EndsAHealthyHoldoverAtItsDeclaredLimitAPowerCycleOrAReset) {
  // The bound grows from 40 ns by 12.5 ns a second, for 20 s from the loss at 50 s.
  const auto count_failures = [](const std::string& events, ScenarioTime lock_end) {
    Scenario scenario = make_test_scenario(format_event("reference_loss", "gm-a", 140) + events);
    scenario.oscillator_classes[scenario.nodes[kGrandmasterA].oscillator_class]
        .declared_healthy_holdover_ns = 290;
    return count_violations(run_script(scenario, [&](ScriptedRead& read) {
      if (read.grandmaster != kGrandmasterA || !read.matches(read.node, 50s, 190s)) return;
      read.state = read.time < lock_end ? ClockState::kLocked : ClockState::kHoldover;
    }))["traceability"];
  };
  EXPECT_EQ(count_failures("", 72s), 0);
  EXPECT_EQ(count_failures("", 72100ms), 3);
  const std::string power_cycle =
      R"(, { at_s = 55, action = "crash", nodes = ["gm-a"], duration_s = 1, power_cycle = true })";
  EXPECT_EQ(count_failures(power_cycle, 60s), 3);
  const std::string reset =
      R"(, { at_s = 55, action = "link_flap", nodes = ["gm-a"], duration_s = 1, step_ns = 1e9 })";
  EXPECT_EQ(count_failures(reset, 60s), 3);
}

TEST(Traceability, EndsAHealthyHoldoverAtItsPublishedBound) {
  const auto count_failures = [](double bound_ns) {
    Scenario scenario = make_test_scenario(format_event("reference_loss", "gm-a", 10));
    scenario.oscillator_classes[scenario.nodes[kGrandmasterA].oscillator_class]
        .declared_healthy_holdover_ns = 290;
    return count_violations(run_script(scenario, [&](ScriptedRead& read) {
      if (!read.matches(kGrandmasterA, 50s, 60s)) return;
      read.has_healthy_holdover = true;
      read.bound_ns = bound_ns;
    }))["traceability"];
  };
  // A page activates after 15 ms at the steering limit of 2,000 ppb, and adds 2 ns for rounding.
  EXPECT_EQ(count_failures(321), 0);
  EXPECT_GT(count_failures(323), 0);
}

TEST(Traceability, CountsTheTwoSecondsOfAJoinedChainFromItsBreak) {
  const auto check_lock_until = [](ScenarioTime end) {
    return check_script(format_event("crash", "gm-b", 10), [&](ScriptedRead& read) {
      if (read.matches(kRelayB, 51s, 60s)) read.state = ClockState::kHoldover;
      if (read.matches(kRadio, 45s, 50500ms)) {
        read.state = ClockState::kHoldover;
        read.parent = kNoNode;
      }
      if (!read.matches(kRadio, 50500ms, end)) return;
      read.parent = kRelayB;
      read.grandmaster = kGrandmasterB;
    });
  };
  EXPECT_EQ(check_lock_until(52s), Counts{});
  EXPECT_EQ(check_lock_until(52050ms), (Counts{{"traceability", 1}}));
}

TEST(Traceability, CountsTheTwoSecondsOfAJoinedReferenceFromItsLoss) {
  Scenario scenario = make_test_scenario();
  scenario.nodes[kRadio].gnss_error_ns = 100;
  scenario.nodes[kRadio].events = {0};
  scenario.events = {{.action = EventAction::kReferenceLoss, .span = {50s}, .nodes = {kRadio}}};
  const auto check_lock = [&](NodeIndex parent, ScenarioTime end) {
    return count_violations(run_script(scenario, [&](ScriptedRead& read) {
      read.state = ClockState::kLocked;
      if (!read.matches(kRadio, 50500ms, end)) return;
      read.parent = parent;
      read.grandmaster = kRadio;
    }));
  };
  EXPECT_EQ(check_lock(kNoNode, 52s), Counts{});
  EXPECT_EQ(check_lock(kNoNode, 52050ms), (Counts{{"traceability", 1}}));
  // This chain has never ended at the reference.
  EXPECT_EQ(check_lock(kRelayA, 51s), (Counts{{"traceability", 1}}));
}

TEST(Traceability, CountsFromABreakDuringTheNodesOwnPause) {
  const std::string events =
      format_event("pause", "relay-a", 1.9) +
      R"(, { at_s = 49, action = "pause", nodes = ["radio"], duration_s = 1.2 })";
  EXPECT_EQ(check_script(events), Counts{});
}

TEST(Traceability, EndsAtAStoppedRelay) {
  EXPECT_EQ(check_script(format_event("pause", "relay-a", 3)), (Counts{{"traceability", 1}}));
}

TEST(Traceability, NamesTheChainThatMissesThePublishedGrandmaster) {
  const CheckResult result = run_script(make_test_scenario(), [](ScriptedRead& read) {
    if (read.matches(kRadio, 50s)) read.parent = kRelayB;
  });
  ASSERT_EQ(count_violations(result), (Counts{{"traceability", 1}}));
  const Failure& failure = result.get_promise(Promise::kTraceability).first_violations.at(0);
  EXPECT_EQ(failure.time, 52s);
  EXPECT_THAT(failure.detail, testing::HasSubstr("radio -> relay-b -> gm-b"));
}

TEST(Traceability, RequiresChainAndPublishedGrandmasterToAgreeAtOneInstant) {
  // The radio moves to gm-b at 49 s, but publishes it only after its crash at 50 s.
  const auto check_lock_until = [](ScenarioTime end) {
    return check_script(format_event("crash", "gm-b", 10), [&](ScriptedRead& read) {
      if (read.matches(kRadio, 49s)) read.parent = kRelayB;
      if (read.matches(kRadio, 50500ms)) read.grandmaster = kGrandmasterB;
      if (read.matches(kRelayB, 51s, 60s) || read.matches(kRadio, end, 60s)) {
        read.state = ClockState::kHoldover;
      }
    });
  };
  EXPECT_EQ(check_lock_until(51s), Counts{});
  EXPECT_EQ(check_lock_until(51050ms), (Counts{{"traceability", 1}}));
}

TEST(Traceability, RequiresThePublishedParentOnTheWire) {
  const Counts counts = check_script("", [](ScriptedRead& read) {
    if (read.matches(kRadio, 50s, 53s)) read.exchange_count = 0;
  });
  EXPECT_EQ(counts, (Counts{{"traceability", 20}}));
}

TEST(Availability, AllowsTheWarmupOrNinetySeconds) {
  const Script late_lock = set_radio_state(ClockState::kFreeRunning, 0s, 91s);
  EXPECT_EQ(check_script("", set_radio_state(ClockState::kFreeRunning, 0s, 90s)), Counts{});
  EXPECT_EQ(check_script("", late_lock), (Counts{{"availability", 1}}));
  EXPECT_FALSE(run_script(make_test_scenario("", {"warmup_s=91"}), late_lock).has_violations());
}

TEST(Availability, CountsAPathOnlyThroughRelaysThatHaveLocked) {
  const Counts counts = check_script("", [](ScriptedRead& read) {
    const bool is_relay = read.node == kRelayA || read.node == kRelayB;
    if ((is_relay && read.time < 80s) || read.matches(kRadio, 0s, 170s)) {
      read.state = ClockState::kFreeRunning;
    }
  });
  EXPECT_EQ(counts, Counts{});
}

TEST(Relock, AllowsThirtySeconds) {
  EXPECT_EQ(check_script("", set_radio_holdover(80s)), Counts{});
  EXPECT_EQ(check_script("", set_radio_holdover(80s + 50ms)), (Counts{{"relock", 1}}));
}

TEST(Relock, SkipsANodeWithoutLockRequired) {
  Scenario scenario = make_test_scenario();
  scenario.nodes[kRadio].lock_required = false;
  EXPECT_FALSE(run_script(scenario, set_radio_holdover(kNever)).has_violations());
  EXPECT_FALSE(
      run_script(scenario, set_radio_state(ClockState::kFreeRunning, 0s, kNever)).has_violations());
}

TEST(Relock, CountsFromTheReturnOfAWorkingPath) {
  for (const std::string& event :
       {format_event("partition", "radio", 60, R"(, direction = "in")"),
        format_event("pause", "relay-?", 60), format_event("crash", "radio", 60),
        format_event("set_link", "radio", 60, R"(, link = "dead")")}) {
    EXPECT_EQ(check_script(event, set_radio_holdover(140s)), Counts{}) << event;
    EXPECT_EQ(check_script(event, set_radio_holdover(141s)), (Counts{{"relock", 1}})) << event;
  }
}

TEST(Relock, OnlySuspendsItsTimeoutDuringAShortGapInThePath) {
  const std::string gap =
      R"({ at_s = 70, action = "partition", nodes = ["radio"], duration_s = 0.5 })";
  EXPECT_EQ(check_script(gap, set_radio_holdover(80500ms)), Counts{});
  EXPECT_EQ(check_script(gap, set_radio_holdover(81s)), (Counts{{"relock", 1}}));
}

TEST(Relock, CountsAPathThroughAnUnusedCandidate) {
  EXPECT_EQ(check_script(format_event("crash", "relay-a", 150), set_radio_holdover(kNever)),
            (Counts{{"relock", 1}, {"recovery", 1}}));
}

TEST(Relock, AddsTheTimeToSlewTheErrorAway) {
  const auto check_peak_error = [](Duration peak) {
    return check_script("", [&](ScriptedRead& read) {
      if (!read.matches(kRadio, 50s, 90s)) return;
      read.state = ClockState::kHoldover;
      read.error = peak - peak * (std::chrono::abs(read.time - 70s) / 1ms) / 20'000;
      read.bound_ns = 1e7;
    });
  };
  EXPECT_EQ(check_peak_error(1001us), Counts{});
  EXPECT_EQ(check_peak_error(999us), (Counts{{"relock", 1}}));
}

TEST(Relock, IgnoresAShortLockUnlessAnEventOnItsChainEndsIt) {
  const Script short_lock = [](ScriptedRead& read) {
    if (read.matches(kRadio, 25s, 45s) || read.matches(kRadio, 51s, 70s)) {
      read.state = ClockState::kHoldover;
    }
  };
  EXPECT_EQ(check_script("", short_lock), (Counts{{"relock", 1}}));
  EXPECT_EQ(check_script(format_event("pause", "relay-a", 1), short_lock), Counts{});
  EXPECT_EQ(check_script(format_event("pause", "relay-b", 1), short_lock), (Counts{{"relock", 1}}));
  for (const char* keys :
       {R"("reconfigure", add.local_priority = 1)", R"("delete_files", files = ["state"])"}) {
    const std::string event =
        fmt::format(R"({{ at_s = 50, nodes = ["relay-a"], action = {} }})", keys);
    EXPECT_EQ(check_script(event, short_lock), (Counts{{"relock", 1}})) << keys;
  }
}

Counts check_service_after_restart(ScenarioTime service_time) {
  const Scenario scenario = make_test_scenario(format_event("crash", "relay-b", 0.2));
  Checker checker(scenario, {});
  checker.record_lifecycle_event(kRelayB, service_time, LifecycleEvent::kFirstService);
  const Script script = [](ScriptedRead& read) {
    if (read.matches(kRelayB, 50s, 51s)) read.state = ClockState::kLocked;
    if (read.matches(kRelayB, 51s, 55s)) read.state = ClockState::kHoldover;
  };
  return count_violations(run_script(scenario, script, checker));
}

TEST(EarlyService, RequiresALockOfTheRestartedProcess) {
  EXPECT_EQ(check_service_after_restart(55s), Counts{});
  EXPECT_EQ(check_service_after_restart(55s - 1ms), (Counts{{"early_service", 1}}));
  EXPECT_EQ(check_service_after_restart(50s + 500ms), (Counts{{"early_service", 1}}));
}

/// `node` exceeds its bound from 40 s to 120 s, around a fault from 50 s to 90 s. Returns the
/// number of those seconds that are excused.
std::uint64_t count_excused_seconds(const std::string& fault, NodeIndex node) {
  const CheckResult result = run_script(make_test_scenario(fault), [&](ScriptedRead& read) {
    if (read.matches(node, 40s, 120s)) read.error = 2us;
  });
  const PromiseResult& bound = result.get_promise(Promise::kBound);
  EXPECT_EQ(bound.excused_count + bound.violation_count, 80s / kScriptPeriod);
  return bound.excused_count / (1s / kScriptPeriod);
}

TEST(Excuses, CoverTheFaultedNodeAndItsDescendantsForTheirOwnWindows) {
  const std::string step = format_event("phase_step", "relay-a", 40, ", step_ns = 1e5");
  const std::string ramp = format_event("frequency_ramp", "relay-a", 40, ", ppb_per_s = 9");
  EXPECT_EQ(count_excused_seconds(step, kRelayA), 20);
  EXPECT_EQ(count_excused_seconds(ramp, kRelayA), 50);
  EXPECT_EQ(count_excused_seconds(step, kRadio), 20);
  EXPECT_EQ(count_excused_seconds(ramp, kRadio), 50);
  EXPECT_EQ(count_excused_seconds(step, kRelayB), 0);
  EXPECT_EQ(count_excused_seconds(format_event("pause", "relay-a", 40), kRelayA), 0);
}

TEST(Excuses, LeaveTheMiddleOfARampToTheOracle) {
  const std::string ramp = format_event("frequency_ramp", "relay-a", 40, ", ppb_per_s = 9");
  const CheckResult result = run_script(make_test_scenario(ramp), [](ScriptedRead& read) {
    if (read.matches(kRadio, 50s, 100s) || read.matches(kRelayA, 50s, 100s)) read.error = 5001ns;
  });
  std::map<std::pair<NodeIndex, Promise>, std::uint64_t> counts;
  for (const Failure& read : result.reads_below_ramps)
    counts[{read.node, read.promise}] += read.count;
  constexpr std::uint64_t kExpectedCount = 30s / kScriptPeriod;
  EXPECT_EQ(counts, (decltype(counts){{{kRelayA, Promise::kBound}, kExpectedCount},
                                      {{kRelayA, Promise::kAccuracy}, kExpectedCount},
                                      {{kRadio, Promise::kBound}, kExpectedCount}}));
}

TEST(Excuses, CoverOnlyTheUndoOfARampWithinTheDeclaredLimits) {
  const std::string ramp = format_event("frequency_ramp", "relay-a", 40, ", ppb_per_s = 0.09");
  EXPECT_EQ(count_excused_seconds(ramp, kRelayA), 10);
  EXPECT_EQ(count_excused_seconds(ramp, kRadio), 10);
  EXPECT_EQ(count_excused_seconds(ramp + "," + ramp, kRadio), 50);
}

TEST(Excuses, DoNotSuspendTheRelockTimeoutDuringARampWithinTheDeclaredLimits) {
  Scenario scenario =
      make_test_scenario(format_event("frequency_ramp", "radio", 100, ", ppb_per_s = 0.05"));
  scenario.nodes[kRadio].parents.pop_back();
  EXPECT_EQ(count_violations(run_script(scenario, set_radio_holdover(81s))),
            (Counts{{"relock", 1}}));
}

TEST(Excuses, LeaveARampDuringAFalseEditToTheOracle) {
  const Scenario scenario = make_test_scenario(
      format_event("frequency_ramp", "relay-a", 40, ", ppb_per_s = 9") + "," +
      format_event("reconfigure", "relay-a", 40, ", add.delay_asymmetry_ns = 100"));
  const CheckResult result = run_script(scenario, [](ScriptedRead& read) {
    if (read.matches(kRadio, 70s, 71s) || read.matches(kRelayA, 70s, 71s)) read.error = 5001ns;
  });
  std::uint64_t read_count = 0;
  for (const Failure& read : result.reads_after_false_edits) read_count += read.count;
  EXPECT_EQ(read_count, 4s / kScriptPeriod);
}

TEST(Excuses, CoverNoBackwardStepInTheMiddleOfARamp) {
  const Script step_back = [](ScriptedRead& read) {
    if (read.matches(kRadio, 70s, 71s)) read.error = -1s;
  };
  EXPECT_TRUE(
      check_script(format_event("frequency_ramp", "radio", 40, ", ppb_per_s = 9"), step_back)
          .contains("monotonic"));
}

TEST(Excuses, DoNotSuspendTheRelockTimeoutBelowAnOutvotedRamp) {
  Scenario scenario =
      make_test_scenario(format_event("frequency_ramp", "relay-a", 100, ", ppb_per_s = 9"));
  EXPECT_EQ(count_violations(run_script(scenario, set_radio_holdover(90s))), Counts{});
  scenario.nodes[kRadio].parents.push_back(scenario.nodes[kRelayA].parents.front());
  EXPECT_EQ(count_violations(run_script(scenario, set_radio_holdover(90s))),
            (Counts{{"relock", 1}}));
}

TEST(Excuses, NeverCoverADescendantsAccuracyOrALoop) {
  const std::string step = format_event("phase_step", "relay-?", 40, ", step_ns = 1e5");
  const CheckResult result = run_script(make_test_scenario(step), [](ScriptedRead& read) {
    if (read.matches(kRadio, 51s, 52s)) read.error = 5001ns;
    if (read.matches(kRelayA, 51s, 52s)) read.parent = kRelayB;
    if (read.matches(kRelayB, 51s, 52s)) read.parent = kRelayA;
  });
  EXPECT_EQ(count_violations(result), (Counts{{"accuracy", 20}, {"loop", 1}}));
  EXPECT_EQ(count_excused(result), (Counts{{"bound", 20}}));
}

TEST(Excuses, GiveDescendantsTenSecondsToLeaveAFaultyGrandmaster) {
  EXPECT_EQ(check_script(format_event("phase_step", "gm-a", 10, ", step_ns = 1e5")), Counts{});
  EXPECT_EQ(check_script(format_event("phase_step", "gm-a", 11, ", step_ns = 1e5")),
            (Counts{{"traceability", 2}}));
}

TEST(Excuses, CoverABackwardStepLongerThanTheExcuseButNoLaterStep) {
  const auto check_step_back_at = [](ScenarioTime time) {
    return check_script(format_event("phase_step", "radio", 40, ", step_ns = 37e9"),
                        [&](ScriptedRead& read) {
                          if (read.matches(kRadio, 50s, time)) read.error = 37s;
                        });
  };
  EXPECT_EQ(check_step_back_at(59s), Counts{});
  EXPECT_TRUE(check_step_back_at(60s).contains("monotonic"));
}

TEST(Excuses, KeepTheReadsFromBeforeTheFault) {
  const auto check_error = [](Duration error) {
    return check_script(format_event("phase_step", "radio", 5, ", step_ns = -37e9"),
                        [&](ScriptedRead& read) {
                          if (read.matches(kRadio, 50s)) read.error = error;
                        });
  };
  EXPECT_FALSE(check_error(-15s).contains("monotonic"));
  EXPECT_TRUE(check_error(-16s).contains("monotonic"));
}

TEST(Excuses, SuspendTheRelockTimeoutOnlyUntilTheUndo) {
  for (const char* node : {"radio", "relay-a"}) {
    for (const Duration duration : {5s, 40s}) {
      const Scenario scenario = make_test_scenario(
          format_event("frequency_ramp", node, to_seconds(duration), ", ppb_per_s = 9"));
      const CheckResult result = run_script(scenario, set_radio_holdover(80s + duration));
      EXPECT_EQ(count_violations(result), Counts{}) << node;
      EXPECT_EQ(count_excused(result), (Counts{{"relock", 1}})) << node;
      EXPECT_EQ(count_violations(run_script(scenario, set_radio_holdover(81s + duration))),
                (Counts{{"relock", 1}}))
          << node;
    }
  }
}

TEST(Excuses, DoNotSuspendTheRelockTimeoutBelowAStep) {
  const std::string step = format_event("phase_step", "relay-a", 60, ", step_ns = 1e5");
  EXPECT_EQ(check_script(step, set_radio_holdover(80s)), Counts{});
  EXPECT_EQ(check_script(step, set_radio_holdover(81s)), (Counts{{"relock", 1}}));
}

TEST(Excuses, DeferARelockTimeoutOnlyToTheirEnd) {
  const std::string step = format_event("phase_step", "relay-a", 25, ", step_ns = 1e5");
  EXPECT_EQ(check_script(step, set_radio_holdover(85s)), Counts{});
  EXPECT_EQ(check_script(step, set_radio_holdover(86s)), (Counts{{"relock", 1}}));
}

}  // namespace
}  // namespace synctree::lab
