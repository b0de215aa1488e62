#include "lab/oracle/network_oracle.hpp"

#include <gmock/gmock.h>

#include "lab/oracle/liveness_oracle.hpp"
#include "tests/oracle/chain_scenario.hpp"

namespace synctree::lab {
namespace {

/// Covers the timestamp errors.
constexpr double kToleranceNs = 10;

constexpr const char* kTwoWayQueue =
    R"({ at_s = 100, action = "set_burst", nodes = ["relay"], burst_down = "queue", burst_up = "queue" })";

NetworkOracle make_oracle(const Scenario& scenario, NodeIndex node,
                          double max_work = kMaxSolverWork) {
  DelayRecord record(scenario, {node});
  std::ignore = simulate_scenario(
      scenario, {.observe_delay = std::bind_front(&DelayRecord::record_delay, &record)});
  return {scenario, record, node, max_work};
}

auto is_range(double low_ns, double high_ns) {
  return testing::FieldsAre(testing::DoubleNear(low_ns, kToleranceNs),
                            testing::DoubleNear(high_ns, kToleranceNs));
}

auto has_radius(double radius_ns) { return is_range(-radius_ns, radius_ns); }

TEST(NetworkOracleTest, HopsAdd) {
  const Scenario scenario = make_chain("");
  EXPECT_THAT(make_oracle(scenario, kRelay).compute_error_ns(100), has_radius(240));
  EXPECT_THAT(make_oracle(scenario, kRadio).compute_error_ns(100), has_radius(440));
}

TEST(NetworkOracleTest, TwoWayQueueLeavesHoldover) {
  NetworkOracle oracle = make_oracle(make_chain(kTwoWayQueue), kRadio);
  EXPECT_THAT(oracle.compute_error_ns(200), has_radius(440 + 100 * 100));
  EXPECT_FALSE(oracle.find_over_budget_time(145, 145, SteeredTo::kTrueTime));
  EXPECT_TRUE(oracle.find_over_budget_time(146, 146, SteeredTo::kTrueTime));
}

TEST(NetworkOracleTest, OneWayQueueOpensOneEnd) {
  const Scenario scenario =
      make_chain(R"({ at_s = 100, action = "set_burst", nodes = ["relay"], burst_up = "queue" })");
  NetworkOracle oracle = make_oracle(scenario, kRadio);
  EXPECT_THAT(oracle.compute_error_ns(200), is_range(-440 - 100 * 100, 440));
  EXPECT_TRUE(oracle.find_over_budget_time(170, 170, SteeredTo::kTrueTime));
  EXPECT_FALSE(oracle.find_over_budget_time(170, 170, SteeredTo::kMidpoint));
}

TEST(NetworkOracleTest, RadioSharesTheHoldoverOfItsRelay) {
  const Scenario scenario = make_chain(R"({ at_s = 100, action = "partition", nodes = ["gm"] })");
  EXPECT_THAT(make_oracle(scenario, kRadio).compute_error_ns(200), has_radius(440 + 10 * 100));
}

TEST(NetworkOracleTest, PowerCycleDiscardsTheHistory) {
  const Scenario scenario = make_chain(
      std::string(kTwoWayQueue) +
      R"(, { at_s = 101, duration_s = 1, action = "crash", nodes = ["radio*"], power_cycle = true })");
  EXPECT_THAT(make_oracle(scenario, kRadio).compute_error_ns(120), has_radius(100'440));
}

TEST(NetworkOracleTest, SilentFaultDoesNotWidenTheBound) {
  const Scenario scenario =
      make_chain(R"({ at_s = 100, action = "phase_step", nodes = ["radio*"], step_ns = 1e6 })");
  EXPECT_THAT(make_oracle(scenario, kRadio).compute_error_ns(120), has_radius(440));
}

TEST(NetworkOracleTest, SurveyedFloorTakesOneWindowAtBootAndOnALongerRoute) {
  Scenario scenario = make_chain(
      R"({ at_s = 100, action = "shift_delay", nodes = ["relay"], down_ns = 9000, up_ns = 9000 })");
  scenario.link_classes.front().declared = {.max_asymmetry_ns = 200, .floor_window_s = 60};
  const NetworkOracle oracle = make_oracle(scenario, kRelay);
  EXPECT_THAT(oracle.compute_error_ns(55), has_radius(50'040));
  EXPECT_THAT(oracle.compute_error_ns(65), has_radius(240));
  EXPECT_THAT(oracle.compute_error_ns(155), has_radius(240 + 10 * 55));
  EXPECT_THAT(oracle.compute_error_ns(165), has_radius(240));
}

TEST(NetworkOracleTest, DeclaredAsymmetryMayBeATimestampLatency) {
  const Scenario scenario = make_chain(
      R"({ at_s = 0, action = "reconfigure", nodes = ["relay"], add = { max_asymmetry_ns = 80000, delay_asymmetry_ns = -20000 } })");
  EXPECT_THAT(make_oracle(scenario, kRelay).compute_error_ns(200), is_range(-50'040, 70'040));
}

TEST(NetworkOracleTest, SolverFailureLeavesABoundThatExcusesNothing) {
  const NetworkOracle oracle = make_oracle(make_chain(kTwoWayQueue), kRadio, 0);
  EXPECT_THAT(oracle.compute_error_ns(200), has_radius(440));
}

TEST(NetworkOracleTest, FindsABriefExcessWithinASpan) {
  Scenario scenario = make_chain(kTwoWayQueue);
  scenario.events.front().span.end = 150s;
  OscillatorClass& oscillator =
      scenario.oscillator_classes[scenario.nodes[kRelay].oscillator_class];
  oscillator.constant_offset_ppb = oscillator.declared.max_offset_ppb = 4000;
  NetworkOracle oracle = make_oracle(scenario, kRadio);
  EXPECT_THAT(oracle.find_over_budget_time(120, 170, SteeredTo::kTrueTime),
              testing::Optional(testing::AllOf(testing::Gt(145), testing::Le(150))));
  EXPECT_FALSE(oracle.find_over_budget_time(100, 145, SteeredTo::kTrueTime));
  EXPECT_FALSE(oracle.find_over_budget_time(151, 200, SteeredTo::kTrueTime));
}

TEST(NetworkOracleTest, LocalReferenceNarrowsTheBoundAndCalibratesALink) {
  Scenario scenario = make_chain("");
  scenario.events.push_back(
      {.action = EventAction::kReferenceLoss, .span = {100001ms}, .nodes = {kRelay}});
  scenario.nodes[kRelay].events = {0};
  scenario.nodes[kRelay].gnss_error_ns = 0;
  PathLimits& declared = scenario.link_classes.front().declared;
  declared.max_asymmetry_ns.reset();
  EXPECT_THAT(make_oracle(scenario, kRelay).compute_error_ns(200), has_radius(10 * 100));
  declared.max_asymmetry_change_ns = 100;
  // The grandmaster's error counts when calibrating and in use.
  EXPECT_THAT(make_oracle(scenario, kRelay).compute_error_ns(200), has_radius(100 + 2 * 40));
}

TEST(NetworkOracleTest, OnlyAStableRouteKeepsItsCalibrationAcrossAPartition) {
  Scenario scenario = make_chain("");
  scenario.events = {{.action = EventAction::kReferenceLoss, .span = {100001ms}, .nodes = {kRelay}},
                     {.action = EventAction::kPartition, .span = {110s, 170s}, .nodes = {kRelay}}};
  scenario.nodes[kRelay].events = {0, 1};
  scenario.nodes[kRelay].gnss_error_ns = 0;
  PathLimits& declared = scenario.link_classes.front().declared;
  declared.max_asymmetry_ns.reset();
  declared.max_asymmetry_change_ns = 100;
  EXPECT_GT(make_oracle(scenario, kRelay).compute_error_ns(200).high, 500);
  declared.max_round_trip_change_ns = 0;
  EXPECT_THAT(make_oracle(scenario, kRelay).compute_error_ns(200), has_radius(100 + 2 * 40));
}

TEST(LivenessOracleTest, MissInAStandingQueueIsUnavoidable) {
  // The larger scenario takes the replay.
  for (const int radio_count : {1, 200}) {
    Scenario scenario = make_chain(kTwoWayQueue, radio_count);
    scenario.events.front().span.start = 0s;
    const CheckResult result = simulate_with_oracle(scenario);
    EXPECT_GE(result.liveness_misses.size(), radio_count);
    EXPECT_FALSE(result.has_violations());
  }
}

/// Sends nothing from 100 s after its start.
class StallingProcess : public NodeProcess {
 public:
  StallingProcess(const NodeConfig& config, const NodeStartup& startup, NodeOutput& output)
      : NodeProcess(config, startup, output), stall_time_(startup.now.monotonic + 100s) {}

  [[nodiscard]] MonotonicTime get_next_timeout() const override {
    const MonotonicTime timeout = NodeProcess::get_next_timeout();
    return timeout < stall_time_ ? timeout : MonotonicTime::max();
  }

 private:
  MonotonicTime stall_time_;
};

CheckResult simulate_with_stall(const Scenario& scenario, NodeIndex stalled_node) {
  const auto create_process = [stalled_node](NodeIndex node, auto&... arguments) {
    return node == stalled_node ? std::make_unique<StallingProcess>(arguments...)
                                : std::make_unique<NodeProcess>(arguments...);
  };
  return simulate_with_oracle(scenario, {.process_factory = create_process});
}

TEST(LivenessOracleTest, SecondGrandmasterMustBeNarrowEnoughToConfirmTheTime) {
  Scenario scenario = parse_scenario(R"(
duration_s = 240
radio_rate_hz = 4
node = [
  { name = "gm", count = 2, role = "grandmaster", oscillator = "reference" },
  { name = "radio", role = "radio", oscillator = "radio", link = "fibre", parents = ["gm-0", "gm-1"] },
]
event = [
  { at_s = 0, action = "set_burst", nodes = ["gm-1"], burst_down = "queue", burst_up = "queue" },
  { at_s = 100, action = "phase_step", nodes = ["radio"], step_ns = 1, duration_s = 1 },
]
oscillator.reference.declared = { max_offset_ppb = 1, max_drift_ppb_per_s = 0, max_wander_ppb = 1, max_error_ns = 40 }
oscillator.radio.declared = { max_offset_ppb = 10, max_drift_ppb_per_s = 1, max_wander_ppb = 9 }
link.fibre = { floor_ns = 100 }
burst.queue = { delay_ns = 30000 }
)");
  const auto count_violations = [&] {
    return simulate_with_stall(scenario, kRadio).get_promise(Promise::kRecovery).violation_count;
  };
  EXPECT_EQ(count_violations(), 0);
  scenario.burst_classes.front().parameters.delay_ns = {3000, 3000};
  EXPECT_EQ(count_violations(), 1);
}

TEST(LivenessOracleTest, NodeThatStopsPollingIsNotExcused) {
  const CheckResult result = simulate_with_stall(make_chain(""), kRadio);
  EXPECT_EQ(result.get_promise(Promise::kRelock).violation_count, 1);
}

}  // namespace
}  // namespace synctree::lab
