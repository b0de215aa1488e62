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

}  // namespace
}  // namespace synctree::test
