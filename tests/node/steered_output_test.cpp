// What a node does for an output that steers the PHC.
#include <gtest/gtest.h>

#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

TEST(SteeredOutputTest, RestartedRelayServesOnlyOnceItsPhcIsLocked) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster);
  TestNetwork::Host& relay = network.add_host(Role::kRelay, {0});
  network.run_for(20s);
  relay.is_phc_within_budget = false;
  relay.events.clear();
  relay.start_node();
  EXPECT_FALSE(network.run_until([&] { return relay.get_status().serving; }, 20s));
  EXPECT_EQ(std::ranges::count(relay.events, ClockState::kLocked, &NodeEvent::state), 0);
  relay.is_phc_within_budget = true;
  EXPECT_TRUE(network.run_until([&] { return relay.get_status().serving; }, 1s));
}

TEST(SteeredOutputTest, RelayWhoseOutputPeaksOverTheBudgetServesWithoutFlapping) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster);
  TestNetwork::Host& relay = network.add_host(Role::kRelay, {0});
  const TestNetwork::Host& radio = network.add_host(Role::kRadio, {1});
  relay.output_error_ns = 7000;
  for (const bool is_restart : {false, true}) {
    SCOPED_TRACE(is_restart);
    relay.events.clear();
    if (is_restart) relay.start_node();
    network.run_for(60s);
    EXPECT_TRUE(relay.get_status().serving);
    EXPECT_EQ(radio.read_page().state, ClockState::kLocked);
    EXPECT_EQ(relay.read_page().state, ClockState::kHoldover);
    EXPECT_EQ(std::ranges::count(relay.events, ClockState::kLocked, &NodeEvent::state), 1);
  }
}

TEST(SteeredOutputTest, StepOfThePhcDoesNotRepeatTheWaitForAMajority) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster);
  TestNetwork::Host& lost_grandmaster = network.add_host(Role::kGrandmaster);
  network.add_host(Role::kRelay, {0});
  network.add_host(Role::kRelay, {1});
  network.run_for(20s);
  lost_grandmaster.node.reset();
  network.run_for(300s);
  TestNetwork::Host& radio = network.add_host(Role::kRadio, {2, 3});
  const auto is_locked = [&] { return radio.get_status().clock.state == ClockState::kLocked; };
  ASSERT_FALSE(network.run_until(is_locked, 14s));
  ASSERT_TRUE(network.run_until(is_locked, 6s));
  radio.node->handle_phc_step(radio.read_clocks());
  ASSERT_FALSE(is_locked());
  EXPECT_TRUE(network.run_until(is_locked, 6s));
  radio.node->reset_clock(radio.read_clocks());
  EXPECT_FALSE(network.run_until(is_locked, 14s));
}

}  // namespace
}  // namespace synctree::test
