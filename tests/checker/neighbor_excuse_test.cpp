#include <gtest/gtest.h>

#include "neighbor/neighbor_record.hpp"
#include "tests/checker/scripted_network.hpp"

namespace synctree::lab {
namespace {

// 100 ppm covers the edit 0.3 s after the commitment's 1.25 s.
TEST(NeighborExcuse, CommitmentUnderAFalseLimitIsExcusedUntilTheGrowthCoversTheEdit) {
  Scenario scenario = make_test_scenario(
      "{ at_s = 0, action = 'reconfigure', nodes = ['relay-b'], duration_s = 30, peers = ['gm-b'], "
      "add.delay_asymmetry_ns = 30000 }");
  // The scripted network has one radio, so a relay stands for its neighbour.
  scenario.nodes[kRadio].neighbors = {kRelayB};
  scenario.nodes[kRelayB].neighbors = {kRadio};
  Checker checker(scenario, {});
  const auto observe_neighbor = [&](const ScriptedRead& read) {
    ClockObservation observation{read.time, OscillatorTime{read.time}};
    observation.reading = {.time = to_reference_time(read.time), .state = ClockState::kLocked};
    PageSample sample;
    sample.record.has_locked = true;
    NeighborRecord record{.clock = {{}, {}, {5000, 6000}, {}, {}},
                          .commit_time = to_reference_time(28'990ms)};
    if (read.matches(kRadio, 29s, 32s)) record.condition = NeighborCondition::kCommitted;
    checker.observe_neighbors(read.node, observation, sample, {&record, 1});
  };
  const PromiseResult result =
      run_script(scenario, observe_neighbor, checker).get_promise(Promise::kRelativeBound);
  EXPECT_EQ(result.excused_count, 1550ms / kScriptPeriod);
  EXPECT_EQ(result.violation_count, 1450ms / kScriptPeriod);
}

}  // namespace
}  // namespace synctree::lab
