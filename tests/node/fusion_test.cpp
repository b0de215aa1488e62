// Weighted standbys on whole nodes.
#include <gtest/gtest.h>

#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

/// Two relays below a grandmaster, and below both of them two sibling relays and a radio.
class WeightedStandbyTest : public testing::Test {
 protected:
  static constexpr ParentMask kSecondParent = 0b10;

  void SetUp() override {
    // Each link of the radio has 16 ns of asymmetry, with opposite signs.
    network.packet_filter = [&](InFlightPacket& packet) {
      const auto has_route = [&](const auto& sender, const auto& receiver) {
        return packet.source == make_endpoint(sender.index) &&
               packet.destination == make_endpoint(receiver.index);
      };
      packet.delay =
          has_route(first_relay, radio) || has_route(radio, second_relay) ? 50032ns : 50us;
      return true;
    };
    network.run_for(60s);
    for (const auto* host : {&child, &sibling, &radio}) {
      ASSERT_EQ(host->read_page().parent, first_relay.config.port.identity);
      ASSERT_EQ(host->read_page().weighted_standbys, kSecondParent);
    }
  }

  TestNetwork network;
  TestNetwork::Host& grandmaster = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& first_relay = network.add_host(Role::kRelay, {0});
  TestNetwork::Host& second_relay = network.add_host(Role::kRelay, {0});
  TestNetwork::Host& child = network.add_host(Role::kRelay, {1, 2, 4});
  TestNetwork::Host& sibling = network.add_host(Role::kRelay, {1, 2, 3});
  TestNetwork::Host& radio = network.add_host(Role::kRadio, {1, 2});
};

TEST_F(WeightedStandbyTest, OppositeAsymmetriesCancel) {
  EXPECT_NEAR(radio.get_error_ns(), 0, 7);
  second_relay.node.reset();
  network.run_for(30s);
  EXPECT_NEAR(radio.get_error_ns(), -16, 7);
}

TEST_F(WeightedStandbyTest, StandbyPassesTheLoopRuleSteadily) {
  EXPECT_FALSE(
      network.run_until([&] { return child.read_page().weighted_standbys != kSecondParent; }, 30s));
}

TEST_F(WeightedStandbyTest, WeightEndsWithTheLeaseAtEitherEnd) {
  child.node.reset();
  second_relay.node.reset();
  network.run_for(kLeaseDuration);
  EXPECT_EQ(child.read_page().weighted_standbys, 0);
  EXPECT_EQ(radio.read_page().weighted_standbys, 0);
  EXPECT_TRUE(radio.is_locked());
}

TEST_F(WeightedStandbyTest, StandbyOfAnotherGrandmasterHasNoWeight) {
  const TestNetwork::Host& other_grandmaster = network.add_host(Role::kGrandmaster);
  const TestNetwork::Host& client = network.add_host(Role::kRadio, {0, other_grandmaster.index});
  EXPECT_FALSE(network.run_until([&] { return client.read_page().weighted_standbys != 0; }, 40s));
  for (const ParentStatus& parent : client.get_status().parents)
    EXPECT_EQ(parent.condition, SourceCondition::kUsable);
}

}  // namespace
}  // namespace synctree::test
