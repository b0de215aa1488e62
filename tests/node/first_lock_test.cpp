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

/// A radio boots below two relays. The second starts with it, and serves after its frequency check.
class FirstStepTest : public testing::Test {
 protected:
  static constexpr Duration kAsymmetry = 90ns;

  TestNetwork::Host& start_radio() {
    // The radio's two links have opposite asymmetries.
    network.packet_filter = [](InFlightPacket& packet) {
      const bool is_longer =
          (packet.source == make_endpoint(1) && packet.destination == make_endpoint(3)) ||
          (packet.source == make_endpoint(3) && packet.destination == make_endpoint(2));
      packet.delay = is_longer ? 50us + 2 * kAsymmetry : 50us;
      return true;
    };
    network.run_for(20s);
    second_relay.record.reset();
    second_relay.checkpoint.reset();
    second_relay.start_node();
    TestNetwork::Host& radio = network.add_host(Role::kRadio, {1, 2});
    for (ParentConfig& parent : radio.config.parents) parent.path.max_asymmetry_ns = 100;
    radio.start_node();
    return radio;
  }

  TestNetwork network;
  TestNetwork::Host& grandmaster = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& first_relay = network.add_host(Role::kRelay, {0});
  TestNetwork::Host& second_relay = network.add_host(Role::kRelay, {0});
};

TEST_F(FirstStepTest, RadioAveragesAParentThatServesLater) {
  const TestNetwork::Host& radio = start_radio();
  ASSERT_TRUE(network.run_until([&] { return radio.is_locked(); }, 5s));
  EXPECT_NEAR(radio.get_error_ns(), 0, 30);
}

TEST_F(FirstStepTest, ParentThatNeverServesDelaysTheRadioOnlyUntilTheTimeout) {
  second_relay.config.parents.front().endpoint = make_endpoint(9);
  const TestNetwork::Host& radio = start_radio();
  ASSERT_TRUE(network.run_until([&] { return radio.is_locked(); }, 6s));
  EXPECT_NEAR(radio.get_error_ns(), -to_nanoseconds(kAsymmetry), 30);
}

TEST_F(FirstStepTest, RadioDoesNotWaitForAParentThatIsDown) {
  const TestNetwork::Host& radio = start_radio();
  second_relay.node.reset();
  EXPECT_TRUE(network.run_until([&] { return radio.is_locked(); }, 4s));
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
