#include "lab/oracle/detectability.hpp"

#include <gmock/gmock.h>

#include "lab/oracle/false_edit_excuses.hpp"
#include "lab/oracle/liveness_oracle.hpp"
#include "lab/oracle/ramp_excuses.hpp"
#include "lab/sweep/generator.hpp"
#include "tests/oracle/chain_scenario.hpp"

namespace synctree::lab {
namespace {

using enum Detectability;

constexpr const char* kRelayStep =
    R"({ at_s = 100, action = "phase_step", nodes = ["relay"], step_ns = 1e6 })";

/// Returns the verdict on a read of `node` that is outside its bound at `time`.
DetectabilityVerdict judge_read(const Scenario& scenario, NodeIndex node, ScenarioTime time,
                                double max_work = kMaxSolverWork) {
  const CheckResult result{.wrong_reads = {{Promise::kBound, node, time}}};
  return judge_detectability(scenario, {}, result, max_work).at(0);
}

auto is_detectable_from(ScenarioTime time) {
  return testing::AllOf(testing::Field(&DetectabilityVerdict::detectability, kDetectable),
                        testing::Field(&DetectabilityVerdict::contradiction_time,
                                       testing::AllOf(testing::Ge(time), testing::Le(time + 2s))));
}

TEST(DetectabilityTest, StepIsDetectableOnlyBeyondTheWidthOfTheLink) {
  // The link's set is 404 ns wide, and both clocks wander by 100 ns in a second.
  Scenario scenario =
      make_chain(R"({ at_s = 100, action = "phase_step", nodes = ["radio*"], step_ns = 400 })");
  EXPECT_EQ(judge_read(scenario, kRadio, 240s).detectability, kUndetectable);
  scenario.events.front().step_ns = 520;
  EXPECT_THAT(judge_read(scenario, kRadio, 240s), is_detectable_from(100s));
  EXPECT_EQ(judge_read(scenario, kRadio, 99s).detectability, kUndetectable);
}

TEST(DetectabilityTest, SlowFaultIsDetectableOnceItHasUsedUpEveryLimit) {
  // The link and the grandmaster hide 484 ns, and the relay's limits 10 of the 20 ns a second.
  const Scenario scenario =
      make_chain(R"({ at_s = 100, action = "frequency_step", nodes = ["relay"], step_ppb = 20 })");
  EXPECT_THAT(judge_read(scenario, kRelay, 240s), is_detectable_from(148s));
}

TEST(DetectabilityTest, RampExcusesADescendantOnlyUntilPacketsShowIt) {
  const Scenario scenario =
      make_chain(R"({ at_s = 50, action = "frequency_ramp", nodes = ["relay"], ppb_per_s = 2 })");
  const ScenarioTime contradiction_time = judge_read(scenario, kRadio, 240s).contradiction_time;
  ASSERT_GT(contradiction_time, 60s);
  const auto count_violations = [&](Duration delay) {
    CheckResult result{
        .reads_below_ramps = {{Promise::kBound, kRadio, contradiction_time + delay}}};
    judge_ramp_excuses(scenario, {}, result);
    return result.get_promise(Promise::kBound).violation_count;
  };
  EXPECT_EQ(count_violations(8s), 0);
  EXPECT_EQ(count_violations(12s), 1);
}

TEST(DetectabilityTest, FalseEditIsExcusedOnlyUntilPacketsContradictIt) {
  Scenario scenario = make_chain(
      R"({ at_s = 50, action = "reconfigure", nodes = ["relay"], add.delay_asymmetry_ns = 9000 },
         { at_s = 230, action = "pause", nodes = ["radio*"] })");
  const auto count_violations = [&](ScenarioTime time) {
    CheckResult result{.reads_after_false_edits = {{Promise::kAccuracy, kRadio, time}}};
    judge_false_edit_excuses(scenario, {}, result);
    return result.get_promise(Promise::kAccuracy).violation_count;
  };
  EXPECT_EQ(count_violations(200s), 0);
  scenario.nodes[kRadio].gnss_error_ns = 100;
  EXPECT_EQ(count_violations(60s), 0);
  EXPECT_EQ(count_violations(63s), 1);
  scenario.events.back().span = {49s, 60s};
  EXPECT_EQ(count_violations(69s), 0);
}

TEST(DetectabilityTest, FalseEditOfASilentParentIsContradictedByALaterSource) {
  Scenario scenario = make_chain(R"(
{ at_s = 0, duration_s = 60, action = "reconfigure", nodes = ["relay"], add.delay_asymmetry_ns = 9000 },
{ at_s = 0, duration_s = 70, action = "pause", nodes = ["radio*"] },
{ at_s = 50, action = "partition", nodes = ["radio*"] })");
  scenario.nodes[kRadio].gnss_error_ns = 100;
  scenario.events[1].action = EventAction::kReferenceLoss;  // The parser needs a receiver for it.
  for (const auto& [time, expected_count] : {std::pair{79s, 0}, {85s, 1}}) {
    CheckResult result{.reads_after_false_edits = {{Promise::kBound, kRadio, time}}};
    judge_false_edit_excuses(scenario, {}, result);
    EXPECT_EQ(result.get_promise(Promise::kBound).violation_count, expected_count);
  }
}

TEST(DetectabilityTest, PeersDeclarationOfAMutualLinkContradictsNoEdit) {
  // The same false asymmetry for a grandmaster and for a relay of a ring.
  const CheckResult result = simulate_with_oracle(parse_scenario(R"(
duration_s = 60
node = [
  { name = "gm", role = "grandmaster", oscillator = "exact" },
  { name = "a", role = "relay", oscillator = "exact", link = "fibre", parents = ["gm", "b"] },
  { name = "b", role = "relay", oscillator = "exact", link = "fibre", parents = ["gm", "a"] },
  { name = "radio", role = "radio", oscillator = "exact", link = "fibre", parents = ["a"] },
]
event = [{ at_s = 0, action = "reconfigure", nodes = ["a"], add.delay_asymmetry_ns = 9000 }]
oscillator.exact.declared = { max_offset_ppb = 10, max_drift_ppb_per_s = 0, max_wander_ppb = 1, max_error_ns = 40 }
link.fibre = { floor_ns = 50000, declared = { max_asymmetry_ns = 200, min_round_trip_ns = 100000 } }
)"),
                                                  {});
  EXPECT_GT(result.get_promise(Promise::kAccuracy).excused_count, 0);
  EXPECT_EQ(result.get_promise(Promise::kAccuracy).violation_count, 0);
}

TEST(LivenessOracleTest, LimitThatWidensAfterAMissDoesNotExcuseIt) {
  const Scenario scenario = make_chain(R"(
{ at_s = 150, action = "crash", nodes = ["radio*"] },
{ at_s = 200, action = "reconfigure", nodes = ["relay"], add.max_asymmetry_ns = 9000 })");
  const auto create_process = [](NodeIndex node, NodeConfig config, const NodeStartup& startup,
                                 NodeOutput& output) {
    if (node == kRadio) config.phase_budget_ns = 100;
    return std::make_unique<NodeProcess>(config, startup, output);
  };
  const CheckResult result = simulate_with_oracle(scenario, {.process_factory = create_process});
  EXPECT_EQ(result.get_promise(Promise::kAvailability).violation_count, 1);
}

TEST(DetectabilityTest, FalseAsymmetryNeedsASecondSource) {
  Scenario scenario = make_chain("");
  scenario.link_classes.front().asymmetry_ns = {1000, 1000};
  EXPECT_EQ(judge_read(scenario, kRelay, 240s).detectability, kUndetectable);
  scenario.nodes[kRelay].gnss_error_ns = 100;
  EXPECT_THAT(judge_read(scenario, kRelay, 240s), is_detectable_from(0s));
}

TEST(DetectabilityTest, ContradictionMustReachTheNode) {
  const Scenario scenario = make_chain(
      std::string(kRelayStep) + R"(, { at_s = 99, action = "partition", nodes = ["radio*"] })");
  EXPECT_THAT(judge_read(scenario, kRelay, 240s), is_detectable_from(100s));
  EXPECT_EQ(judge_read(scenario, kRadio, 240s).detectability, kUndetectable);
}

TEST(DetectabilityTest, QueueBeyondTheWindowIsDetectableWhenItEnds) {
  Scenario scenario = make_chain(R"({ at_s = 0, duration_s = 100, action = "set_burst", )"
                                 R"(nodes = ["gm"], burst_down = "queue" })");
  scenario.link_classes.front().declared = {.max_asymmetry_ns = 200, .floor_window_s = 30};
  EXPECT_THAT(judge_read(scenario, kRelay, 240s), is_detectable_from(100s));
}

TEST(DetectabilityTest, SolverFailureIsUndecided) {
  Scenario scenario = make_chain(kRelayStep);
  scenario.oscillator_classes[scenario.nodes[kRadio].oscillator_class].constant_offset_ppb = 50;
  EXPECT_EQ(judge_read(scenario, kRadio, 99s).detectability, kUndetectable);
  EXPECT_EQ(judge_read(scenario, kRadio, 99s, 0).detectability, kUndecided);
}

TEST(DetectabilityTest, MissingLockIsNeverUndetectable) {
  CheckResult result{.liveness_misses = {{{Promise::kRecovery, kRelay, 50s}, {0s, 60s}}}};
  const Scenario scenario = make_chain(kRelayStep);
  EXPECT_EQ(judge_detectability(scenario, {}, result).at(0).detectability, kNoLock);
  result.liveness_misses.front().exceeds_bound = true;
  EXPECT_EQ(judge_detectability(scenario, {}, result).at(0).detectability, kUndetectable);
}

TEST(DetectabilityTest, VerdictCoversEveryWrongReadAndLeavesItAViolation) {
  const CheckResult result = simulate_with_oracle(
      make_chain(R"({ at_s = 0, action = "phase_step", nodes = ["gm"], step_ns = 4e10 })"));
  EXPECT_TRUE(result.has_violations());
  EXPECT_EQ(result.find_detectability(Promise::kAccuracy), kUndetectable);
  EXPECT_THAT(result.detectability_verdicts,
              testing::Each(testing::Field(&DetectabilityVerdict::last_time, testing::Gt(239s))));
}

TEST(DetectabilityTest, SchedulesWithinLimitsHaveNoContradiction) {
  for (std::uint64_t index = 0; index < 12; ++index) {
    Scenario scenario =
        parse_scenario(generate_scenario(5, index, {.omits_operations = true}).text);
    // Only a scenario with a fault is judged. This one names no node.
    scenario.events.push_back({.action = EventAction::kPhaseStep, .span = {scenario.duration}});
    const NodeIndex radio = scenario.nodes.size() - 1;
    EXPECT_EQ(judge_read(scenario, radio, scenario.duration).detectability, kUndetectable) << index;
  }
}

}  // namespace
}  // namespace synctree::lab
