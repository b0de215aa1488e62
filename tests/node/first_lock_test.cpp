// A lock waits only for votes that can still come, and for one lease along the whole chain.
#include <gtest/gtest.h>

#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

TEST(FirstLockTest, RelayDoesNotWaitForItsDescendants) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster);
  const TestNetwork::Host& gateway = network.add_host(Role::kRelay, {0, 2, 4});
  network.add_host(Role::kRelay, {1, 3});
  network.add_host(Role::kRelay, {2, 4});
  network.add_host(Role::kRelay, {3, 1});
  EXPECT_TRUE(network.run_until([&] { return gateway.is_locked(); }, 6s));
}

TEST(FirstLockTest, LowestOfTheRelaysThatWaitForEachOtherLocksFirst) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster);
  const TestNetwork::Host& lowest = network.add_host(Role::kRelay, {0, 2, 3});
  const TestNetwork::Host& middle = network.add_host(Role::kRelay, {0, 1, 3});
  const TestNetwork::Host& highest = network.add_host(Role::kRelay, {0, 1, 2});
  ASSERT_TRUE(network.run_until([&] { return lowest.is_locked(); }, 6s));
  EXPECT_FALSE(middle.is_locked() || highest.is_locked());
  EXPECT_TRUE(network.run_until([&] { return middle.is_locked() && highest.is_locked(); }, 3s));
}

TEST(FirstLockTest, RelayWaitsForRingNeighborsThatHaveAnotherGrandmaster) {
  TestNetwork network;
  TestNetwork::Host& wrong_grandmaster = network.add_host(Role::kGrandmaster);
  wrong_grandmaster.phase = 1s;
  wrong_grandmaster.record.reset();
  wrong_grandmaster.start_node();
  network.add_host(Role::kGrandmaster);
  const TestNetwork::Host& gateway = network.add_host(Role::kRelay, {0, 3, 4});
  network.add_host(Role::kRelay, {2, 5});
  network.add_host(Role::kRelay, {2, 5});
  network.add_host(Role::kRelay, {1});
  EXPECT_FALSE(network.run_until(
      [&] { return gateway.is_locked() && std::abs(gateway.get_error_ns()) > 5000; }, 30s));
}

TEST(FirstLockTest, RelayStartsOnItsPreferredGrandmaster) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    TestNetwork network(seed);
    const TestNetwork::Host& preferred = network.add_host(Role::kGrandmaster);
    network.add_host(Role::kGrandmaster);
    TestNetwork::Host& relay = network.add_host(Role::kRelay, {0, 1});
    relay.config.phase_budget_ns = 50'000;  // Both frequency checks pass within the quiet period.
    relay.start_node();
    ASSERT_TRUE(network.run_until([&] { return relay.is_locked(); }, 6s));
    EXPECT_EQ(relay.read_page().parent, preferred.config.port.identity) << "seed " << seed;
  }
}

TEST(RingReversalTest, HopsDoNotAwaitTheirLeasesInSeries) {
  constexpr std::size_t kRelayCount = 24;
  TestNetwork network;
  TestNetwork::Host& grandmaster = network.add_host(Role::kGrandmaster);
  const TestNetwork::Host& last_to_reverse = network.add_host(Role::kRelay, {0, 2});
  for (std::size_t index = 2; index <= kRelayCount; ++index)
    network.add_host(Role::kRelay, {index - 1, index + 1});
  network.add_host(Role::kGrandmaster);
  network.run_for(40s);
  ASSERT_TRUE(last_to_reverse.is_locked());
  grandmaster.node.reset();
  network.run_for(2s);
  EXPECT_TRUE(network.run_until([&] { return last_to_reverse.is_locked(); }, 4s));
}

}  // namespace
}  // namespace synctree::test
