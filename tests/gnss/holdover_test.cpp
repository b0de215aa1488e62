// A tree below a grandmaster that has lost its reference.
#include <fmt/format.h>

#include "tests/gnss/observed_run.hpp"

namespace synctree::lab {
namespace {

/// The reference is lost from 100 s to 700 s, and the grandmaster's bound grows by 1 ns a second.
ObservedRun simulate_outage(const char* grandmaster_keys, const char* events,
                            const char* settings = "") {
  return ObservedRun{fmt::format(R"({}
duration_s = 740
warmup_s = 60
node = [
  {{ name = "gm", role = "grandmaster", oscillator = "rubidium"{} }},
  {{ name = "relay", count = 2, role = "relay", oscillator = "tcxo", link = "fibre", parents = ["gm"] }},
  {{ name = "radio", role = "radio", oscillator = "tcxo", link = "fibre", parents = ["relay-0", "relay-1"] }},
]
event = [{{ at_s = 100, duration_s = 600, action = "reference_loss", nodes = ["gm"], step_ppb = 0.5 }}, {}]
)",
                                 settings, grandmaster_keys, events)};
}

void expect_followed_holdover(const ObservedRun& run) {
  run.expect_no_violation();
  const NodeStatus& radio = run.get_status("radio", 690);
  EXPECT_EQ(radio.clock.state, ClockState::kHoldover);
  EXPECT_STREQ(to_string(radio.reason), "grandmaster_holdover");
  EXPECT_GT(radio.clock.bound_ns, 40 + 590);
  EXPECT_LT(radio.clock.bound_ns, 40 + 590 + 400);
  for (const char* name : {"gm", "relay-1"})
    EXPECT_EQ(run.get_status(name, 690).grandmaster.quality.clock_class, 7);
  EXPECT_EQ(run.get_status("radio", 710).clock.state, ClockState::kLocked);
  EXPECT_EQ(run.get_status("relay-1", 730).parents.at(0).oscillator_fault_count, 0);
}

TEST(HoldoverTest, TreeFollowsUntilTheReferenceReturns) {
  expect_followed_holdover(simulate_outage("", ""));
}

TEST(HoldoverTest, ThirdPartyAtClass7IsFollowed) {
  expect_followed_holdover(simulate_outage(", third_party = true", ""));
}

TEST(HoldoverTest, RestartedGrandmasterContinues) {
  expect_followed_holdover(
      simulate_outage("", R"({ at_s = 300, duration_s = 9, action = "crash", nodes = ["gm"] })"));
}

TEST(HoldoverTest, RadioLeavesARelayThatLosesTheGrandmaster) {
  const ObservedRun run = simulate_outage(
      "", R"({ at_s = 300, action = "partition", nodes = ["relay-0"], peers = ["gm"] })");
  expect_followed_holdover(run);
  EXPECT_TRUE(run.get_status("radio", 310).parents.at(1).active);
}

TEST(HoldoverTest, PowerCycledGrandmasterServesNothing) {
  const ObservedRun run = simulate_outage(
      "",
      R"({ at_s = 300, duration_s = 9, action = "crash", nodes = ["gm"], power_cycle = true })");
  run.expect_no_violation();
  EXPECT_FALSE(run.get_status("gm", 690).serving);
}

TEST(HoldoverTest, Class7EndsAtTheBudget) {
  const ObservedRun run = simulate_outage(", third_party = true", "", "phase_budget_ns = 540");
  run.expect_no_violation();
  EXPECT_EQ(run.get_status("gm", 595).grandmaster.quality.clock_class, 7);
  EXPECT_EQ(run.get_status("gm", 605).grandmaster.quality.clock_class, 160);
  EXPECT_STREQ(to_string(run.get_status("relay-0", 605).reason), "reference_lost");
}

}  // namespace
}  // namespace synctree::lab
