// Expected failures of a client, each with a ceiling, for docs/known-issues.md.
#include <gtest/gtest-spi.h>

#include "tests/node/lifecycle_test.hpp"

namespace synctree::test {
namespace {

class ClientOfOneRelayTest : public LifecycleTest {
 protected:
  Host& grandmaster = network.add_host(Role::kGrandmaster);
  Host& relay = network.add_host(Role::kRelay, {0});
  Host& radio = network.add_host(Role::kRadio, {1});
};

TEST_F(ClientOfOneRelayTest, KnownFailureRebootWithAWiderLimitWidensTheBoundTo256Seconds) {
  network.run_for(60s);
  grandmaster.node.reset();
  relay.config.parents[0].path.max_asymmetry_ns = 100;
  cycle_power(relay);
  network.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(radio.read_page().bound_ns, 1e6), "bound_ns");
  EXPECT_LT(radio.read_page().bound_ns, 257e9);
  grandmaster.start_node();
  EXPECT_TRUE(wait_for_lock(radio));
}

using ClientOfTwoGrandmastersTest = LifecycleTest;

// `FirstLockTest.IsDisputedByALaterGrandmasterWhicheverIsWrong` shows why it cannot keep the lock.
TEST_F(ClientOfTwoGrandmastersTest, KnownFailureWrongFirstAnswerOfAStandbyEndsTheLock) {
  network.add_host(Role::kGrandmaster);
  Host& standby = network.add_host(Role::kGrandmaster);
  const Host& radio = network.add_host(Role::kRadio, {0, 1});
  standby.phase = 1s;
  standby.node.reset();
  network.run_for(60s);
  ASSERT_TRUE(radio.is_locked());
  standby.start_node();
  EXPECT_TRUE(stays_within_bound(radio, 60s));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(radio.is_locked()), "is_locked");
  standby.node.reset();
  EXPECT_TRUE(wait_for_lock(radio));
}

/// Returns when a radio below eight relays first has a frequency bound of 100 ppb.
Duration measure_transmission_start(bool steps_oscillators) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster);
  std::vector<TestNetwork::Host*> unlocked_hosts;
  for (std::size_t depth = 0; depth <= 8; ++depth)
    unlocked_hosts.push_back(&network.add_host(depth < 8 ? Role::kRelay : Role::kRadio, {depth}));
  const TestNetwork::Host& radio = *unlocked_hosts.back();
  const auto step_at_lock = [&](TestNetwork::Host* host) {
    if (!host->is_locked()) return false;
    // The step of a steered PHC loses an unknown time.
    if (steps_oscillators)
      host->node->handle_oscillator_jump(host->read_clocks(), 2000, JumpKind::kPhase);
    return true;
  };
  EXPECT_TRUE(network.run_until(
      [&] {
        std::erase_if(unlocked_hosts, step_at_lock);
        return radio.is_locked() && radio.read_page().frequency_bound_ppb <= 100;
      },
      60s));
  return network.get_elapsed_time();
}

TEST(SteeredChainTest, KnownFailureFirstStepsDelayTransmission) {
  const double delay_s =
      to_seconds(measure_transmission_start(true) - measure_transmission_start(false));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay_s, 1), "delay_s");
  EXPECT_LT(delay_s, 20);
}

}  // namespace
}  // namespace synctree::test
