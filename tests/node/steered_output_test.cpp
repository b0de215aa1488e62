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

/// Runs `host` until it offers its first lock, and then steps its oscillator by `error`.
void step_before_first_lock(TestNetwork& network, TestNetwork::Host& host, Duration error) {
  host.is_phc_aligned = false;
  ASSERT_TRUE(network.run_until([&] { return host.refused_lock.has_value(); }, 30s));
  host.phase += error;
  host.node->handle_oscillator_jump(host.read_clocks(), kMaxPhaseStepNs, JumpKind::kPhase);
  host.is_phc_aligned = true;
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
  radio.is_phc_aligned = false;
  const auto has_offered_lock = [&] { return radio.refused_lock.has_value(); };
  ASSERT_FALSE(network.run_until(has_offered_lock, 14s));
  ASSERT_TRUE(network.run_until(has_offered_lock, 6s));
  step_before_first_lock(network, radio, -4us);
  ASSERT_FALSE(is_locked());
  EXPECT_TRUE(network.run_until(is_locked, 6s));
  radio.node->reset_clock(radio.read_clocks());
  EXPECT_FALSE(network.run_until(is_locked, 14s));
}

TEST(SteeredOutputTest, StepOfThePhcKeepsTheRateOfTheLinkAndATrueBound) {
  for (const Duration error : {-900'000ns, -4000ns, -150ns, 0ns, 150ns, 900'000ns}) {
    SCOPED_TRACE(error.count());
    TestNetwork network;
    network.add_host(Role::kGrandmaster);
    TestNetwork::Host& radio = network.add_host(Role::kRadio, {0});
    radio.is_phc_aligned = false;
    network.run_for(20s);
    step_before_first_lock(network, radio, error);
    ASSERT_TRUE(network.run_until([&] { return radio.is_locked(); }, 1s));
    EXPECT_LT(radio.record.value().slow_rate_ppb.get_width(),
              1.1 * radio.refused_lock.value().slow_rate_ppb.get_width());
    const auto has_false_bound = [&] {
      return std::abs(radio.get_error_ns()) > radio.read_page().bound_ns || !radio.is_locked();
    };
    EXPECT_FALSE(network.run_until(has_false_bound, 20s));
    EXPECT_EQ(radio.get_status().parents.at(0).oscillator_fault_count, 0);
  }
}

}  // namespace
}  // namespace synctree::test
