#include <gmock/gmock.h>

#include "lab/checker/exchange_monitor.hpp"
#include "lab/checker/wire_observation.hpp"
#include "lab/model/declared_limits.hpp"
#include "lab/simulator/simulator.hpp"
#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

/// The grandmaster is 400 ns off. Until 40 s, its limit of 500 ns is changed by `change_ns`.
Scenario make_scenario(double change_ns, const std::string& other_events = "", int start_s = 0) {
  Scenario scenario =
      TestScenario{
          .events =
              fmt::format("{{ at_s = {}, action = 'reconfigure', nodes = ['gm'], duration_s = {}, "
                          "add.max_error_ns = {} }}, {}",
                          start_s, 40 - start_s, change_ns, other_events),
          .reference =
              "phase_offset_ns = 400\ndeclared = { max_error_ns = 500, max_offset_ppb = 1, "
              "max_drift_ppb_per_s = 0, max_wander_ppb = 1 }",
          .oscillator = "declared = { max_drift_ppb_per_s = 0, max_wander_ppb = 1 }",
          .link =
              "floor_ns = 50000\nasymmetry_ns = 3000\ndeclared = { delay_asymmetry_ns = 3000, "
              "max_asymmetry_ns = 10, min_round_trip_ns = 100000 }"}
          .parse_text();
  scenario.duration = 80s;
  return scenario;
}

TEST(FalseEdits, OnlyAnEditBelowTheTrueValueIsABrokenLimit) {
  EXPECT_THAT(find_broken_limits(make_scenario(-100)), testing::IsEmpty());
  EXPECT_THAT(find_broken_limits(make_scenario(-490)),
              testing::ElementsAre(testing::FieldsAre("oscillator.reference.declared.max_error_ns",
                                                      10, 400, "reconfigure at 0 s", 40s)));
}

TEST(FalseEdits, CountForAGrandmasterThatRunsForLessThanASecond) {
  EXPECT_THAT(find_broken_limits(make_scenario(-490, R"(
    { at_s = 0, action = "crash", nodes = ["gm"], duration_s = 0.2 },
    { at_s = 0.8, action = "crash", nodes = ["gm"] })")),
              testing::SizeIs(1));
}

TEST(FalseEdits, ExcuseACutOffClientUntilTheCorrectionReachesIt) {
  const CheckResult result = simulate_scenario(make_scenario(
      -490, "{ at_s = 39, action = 'partition', nodes = ['radio-0'], duration_s = 20 }"));
  EXPECT_GT(result.get_promise(Promise::kBound).excused_count, 0);
  EXPECT_EQ(result.get_promise(Promise::kBound).violation_count, 0);
}

TEST(FalseEdits, ExcuseNoClientThatGotNoReplyMeanwhile) {
  Scenario scenario =
      make_scenario(-490, "{ at_s = 30, action = 'partition', nodes = ['radio-0'] }", 35);
  scenario.link_classes.front().asymmetry_ns = {20000, 20000};
  // Their link would expose that asymmetry, and a dispute could precede the radio's lock.
  for (const NodeIndex relay : {kFirstRelayNode, kSecondRelayNode})
    scenario.nodes[relay].parents.pop_back();
  ScenarioTime last_time{};
  for (const Failure& failure : simulate_scenario(scenario).wrong_reads) {
    if (scenario.nodes[failure.node].name == "radio-0")
      last_time = std::max(last_time, failure.last_time);
  }
  EXPECT_GT(last_time, 79s);
}

/// Returns the first unexcused false bound of each node, if the grandmaster always declares 10 ns.
std::vector<ScenarioTime> list_first_false_bounds(double change_ns) {
  const Scenario scenario =
      make_scenario(change_ns, "{ at_s = 39.5, action = 'crash', nodes = ['gm'], duration_s = 1 }");
  const auto create_process = [](NodeIndex /*node*/, NodeConfig config, const NodeStartup& startup,
                                 NodeOutput& output) {
    config.max_reference_error_ns = 10;
    return std::make_unique<NodeProcess>(config, startup, output);
  };
  std::vector<ScenarioTime> times(scenario.nodes.size(), kNever);
  for (const Failure& failure :
       simulate_scenario(scenario, {.process_factory = create_process}).wrong_reads)
    times[failure.node] = std::min(times[failure.node], failure.time);
  return times;
}

TEST(FalseEdits, ExcuseNoNodeAfterTheCorrection) {
  const std::vector<ScenarioTime> times = list_first_false_bounds(-490);
  EXPECT_THAT(times, testing::Each(testing::AllOf(testing::Ge(41s), testing::Lt(55s))));
  EXPECT_LT(times[kGrandmasterNode], 41100ms);
}

/// Drops the denials and link-only replies for its node.
class TimelessAnswerFilter : public NodeProcess {
 public:
  using NodeProcess::NodeProcess;

  void handle_packet(Instant now, const IncomingPacket& packet) override {
    if (!is_timeless_answer(packet.payload)) NodeProcess::handle_packet(now, packet);
  }
};

TEST(FalseEdits, ExcuseNoClientThatIgnoresTheCorrectionOfAParentWithoutTime) {
  const Scenario scenario = make_scenario(-490, R"(
    { at_s = 39, action = "crash", nodes = ["gm", "first", "second"], duration_s = 3, power_cycle = true },
    { at_s = 39, action = "reference_loss", nodes = ["gm"] })");
  const auto create_process = [](NodeIndex /*node*/, const NodeConfig& config,
                                 const NodeStartup& startup, NodeOutput& output) {
    return std::make_unique<TimelessAnswerFilter>(config, startup, output);
  };
  EXPECT_EQ(simulate_scenario(scenario).get_promise(Promise::kBound).violation_count, 0);
  EXPECT_GT(simulate_scenario(scenario, {.process_factory = create_process})
                .get_promise(Promise::kBound)
                .violation_count,
            0);
}

TEST(FalseEdits, ExcuseBeginsInTheSecondOfTheSampleBeforeAnExchange) {
  const Scenario scenario = make_scenario(-490);
  const NodeIndex radio = scenario.nodes.size() - 1;
  ExchangeMonitor monitor(scenario, radio);
  FailureLog failure_log(scenario, radio);
  monitor.observe_sample(4960ms, {}, failure_log);
  monitor.observe_exchanges(scenario.nodes[radio].parents.front().node, 1);
  monitor.observe_sample(5040ms, {}, failure_log);
  EXPECT_EQ(monitor.get_exchange_seconds().front().exchanges, SpanSet(Span(4s, 6s)));
  EXPECT_EQ(monitor.get_exchange_seconds().front().answers, SpanSet(Span(5s, 6s)));
}

TEST(FalseEdits, TrueEditExcusesNothing) {
  EXPECT_THAT(list_first_false_bounds(-100), testing::Each(testing::Lt(30s)));
}

}  // namespace
}  // namespace synctree::lab
