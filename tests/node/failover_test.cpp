// Locking, failover and the loop rule on whole nodes.
#include <gtest/gtest.h>

#include "tests/node/test_network.hpp"

namespace synctree::test {
namespace {

/// Two grandmasters, two relays that list each other, and a radio below both relays.
class FailoverTest : public testing::Test {
 protected:
  void SetUp() override {
    // The preferred relay grants first, so the other link starts as a standby.
    second_relay.node.reset();
    ASSERT_TRUE(
        network.run_until([&] { return radio.get_status().parents[0].exchange_count > 0; }, 20s));
    second_relay.start_node();
    network.run_for(50s);
    ASSERT_TRUE(radio.is_locked());
    ASSERT_EQ(radio.read_page().parent, first_relay.config.port.identity);
  }

  bool keeps_radio_locked(Duration duration) {
    return !network.run_until([&] { return !radio.is_locked(); }, duration);
  }

  void reboot_radio_without_standby_limits() {
    radio.config.parents[1].path = {};
    radio.record.reset();
    radio.checkpoint.reset();
    radio.start_node();
    network.run_for(40s);
  }

  TestNetwork network;
  TestNetwork::Host& first_grandmaster = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& second_grandmaster = network.add_host(Role::kGrandmaster);
  TestNetwork::Host& first_relay = network.add_host(Role::kRelay, {0, 1, 3});
  TestNetwork::Host& second_relay = network.add_host(Role::kRelay, {0, 1, 2});
  TestNetwork::Host& radio = network.add_host(Role::kRadio, {2, 3});
};

TEST_F(FailoverTest, RelayThatStopsIsLeftAsFastAsOneThatCrashes) {
  first_relay.node->cancel_grants();
  first_relay.node.reset();
  EXPECT_TRUE(keeps_radio_locked(500ms));
  EXPECT_EQ(radio.read_page().parent, second_relay.config.port.identity);
}

TEST_F(FailoverTest, GrandmasterCrashMovesOnlyItsChildren) {
  const auto change_count = radio.get_status().parent_change_count;
  first_grandmaster.node.reset();
  EXPECT_TRUE(keeps_radio_locked(10s));
  EXPECT_EQ(radio.read_page().grandmaster, second_grandmaster.config.port.identity);
  EXPECT_EQ(radio.get_status().parent_change_count, change_count);
}

TEST_F(FailoverTest, ParentIsFollowedOnlyWithAnAcceptedClockClass) {
  for (ParentConfig& parent : radio.config.parents) {
    parent.rejected_clock_classes.set(kClassRelayHoldover);
  }
  radio.node->reconfigure(radio.read_clocks(), radio.config);
  EXPECT_TRUE(keeps_radio_locked(1s));
  first_grandmaster.node.reset();
  second_grandmaster.node.reset();
  network.run_for(10s);
  EXPECT_EQ(radio.read_page().parent, 0);
  EXPECT_EQ(radio.get_status().reason, SourceCondition::kClockClassRejected);
  EXPECT_EQ(radio.record.value().unlock_reason, UnlockReason::kSourceRejected);
  first_grandmaster.start_node();
  EXPECT_TRUE(network.run_until([&] { return radio.is_locked(); }, 30s));
}

TEST_F(FailoverTest, ShortSilencesOfThePreferredRelayCauseOneChangeOfParent) {
  const auto change_count = radio.get_status().parent_change_count;
  bool is_silent = false;
  network.packet_filter = [&](InFlightPacket& packet) {
    return !is_silent || packet.source != make_endpoint(first_relay.index);
  };
  for (int index = 0; index < 10; ++index) {
    is_silent = index % 2 == 0;
    EXPECT_TRUE(keeps_radio_locked(700ms));
  }
  EXPECT_EQ(radio.get_status().parent_change_count, change_count + 1);
}

TEST_F(FailoverTest, RadioReturnsToPreferredRelayOnlyAfterHoldDown) {
  first_relay.start_node();
  EXPECT_TRUE(keeps_radio_locked(15s));
  EXPECT_TRUE(first_relay.is_locked());
  EXPECT_EQ(radio.read_page().parent, second_relay.config.port.identity);
  // The return also waits for the standby's slow exchanges to narrow the restarted link.
  const auto is_link_learned = [&] {
    const std::vector<ParentStatus> parents = radio.get_status().parents;
    return parents[0].bound_ns <= 1.25 * parents[1].bound_ns.value_or(0);
  };
  EXPECT_TRUE(keeps_radio_locked(30s));
  EXPECT_TRUE(network.run_until([&] { return !radio.is_locked() || is_link_learned(); }, 45s));
  EXPECT_TRUE(keeps_radio_locked(200ms));
  EXPECT_EQ(radio.read_page().parent, first_relay.config.port.identity);
}

TEST_F(FailoverTest, RestartedRelayServesNothingWithoutASource) {
  first_grandmaster.node.reset();
  second_grandmaster.node.reset();
  first_relay.start_node();
  EXPECT_FALSE(network.run_until([&] { return first_relay.get_status().serving; }, 20s));
  EXPECT_EQ(first_relay.read_page().state, ClockState::kHoldover);
}

TEST_F(FailoverTest, IslandHoldsOverWithoutALoopAndLocksAgain) {
  first_grandmaster.node.reset();
  second_grandmaster.has_reference = false;
  network.run_for(2s);
  EXPECT_FALSE(network.run_until(
      [&] {
        return radio.is_locked() || std::abs(radio.get_error_ns()) > radio.read_page().bound_ns ||
               (first_relay.read_page().parent == second_relay.config.port.identity &&
                second_relay.read_page().parent == first_relay.config.port.identity);
      },
      60s));
  EXPECT_EQ(radio.get_status().reason, SourceCondition::kStaleChain);
  EXPECT_NE(first_relay.get_status().reason, SourceCondition::kLoopRule);
  EXPECT_NE(second_relay.get_status().reason, SourceCondition::kLoopRule);
  second_grandmaster.has_reference = true;
  EXPECT_TRUE(network.run_until([&] { return radio.is_locked(); }, 10s));
}

TEST_F(FailoverTest, RelayMovesBelowItsSiblingWhenCutOffFromGrandmasters) {
  network.packet_filter = [](const InFlightPacket& packet) {
    return packet.source != make_endpoint(2) || packet.destination > make_endpoint(1);
  };
  network.run_for(5s);
  EXPECT_TRUE(first_relay.is_locked());
  EXPECT_EQ(first_relay.read_page().parent, second_relay.config.port.identity);
}

TEST_F(FailoverTest, DrainMovesClientsWithoutLossOfLock) {
  first_relay.node->set_draining(true);
  EXPECT_TRUE(keeps_radio_locked(3s));
  EXPECT_EQ(radio.read_page().parent, second_relay.config.port.identity);
}

TEST_F(FailoverTest, DrainDirectlyAfterAFirstLockCostsNoLock) {
  for (int boot_index = 0; boot_index < 10; ++boot_index) {
    radio.record.reset();
    radio.checkpoint.reset();
    radio.start_node();
    // The lock is on the page before it is activated.
    ASSERT_TRUE(network.run_until([&] { return radio.record && radio.record->has_locked; }, 20s));
    const bool follows_first = radio.record->parent == first_relay.config.port.identity;
    TestNetwork::Host& parent = follows_first ? first_relay : second_relay;
    parent.node->set_draining(true);
    ASSERT_TRUE(network.run_until([&] { return radio.is_locked(); }, 1s));
    EXPECT_TRUE(keeps_radio_locked(3s)) << "boot " << boot_index;
    parent.node->set_draining(false);
    network.run_for(5s);
  }
}

TEST_F(FailoverTest, DrainKeepsAClientUntilItsAlternateIsWithinTheBudget) {
  const PathLimits path = radio.config.parents[1].path;
  reboot_radio_without_standby_limits();
  EXPECT_EQ(radio.get_status().parents[1].condition, SourceCondition::kBoundOverBudget);
  first_relay.node->set_draining(true);
  EXPECT_FALSE(network.run_until(
      [&] { return !radio.is_locked() || !radio.get_status().parents[0].active; }, 20s));

  radio.config.parents[1].path = path;
  radio.node->reconfigure(radio.read_clocks(), radio.config);
  EXPECT_TRUE(keeps_radio_locked(10s));
  EXPECT_EQ(first_relay.get_status().server.active_client_count, 0);
  first_relay.node.reset();
  EXPECT_TRUE(keeps_radio_locked(60s));
}

TEST_F(FailoverTest, DrainDuringABurstKeepsAClientWhoseAlternateIsOverTheBudget) {
  reboot_radio_without_standby_limits();
  network.packet_filter = [&](InFlightPacket& packet) {
    if (packet.destination == make_endpoint(radio.index)) packet.delay += 40us;
    return true;
  };
  ASSERT_TRUE(network.run_until(
      [&] { return radio.get_status().parents[0].condition != SourceCondition::kUsable; }, 300s));
  first_relay.node->set_draining(true);
  EXPECT_FALSE(network.run_until([&] { return !radio.get_status().parents[0].active; }, 60s));
}

/// The parameter is the index of the grandmaster at the far end of a ring of six relays.
class RingDrainTest : public testing::TestWithParam<std::size_t> {};

TEST_P(RingDrainTest, DrainReversesTheRingWithoutLossOfLockOrLoop) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster);
  network.add_host(Role::kGrandmaster);
  std::vector<TestNetwork::Host*> relays{&network.add_host(Role::kRelay, {0, 3})};
  for (std::size_t index = 3; index < 7; ++index)
    relays.push_back(&network.add_host(Role::kRelay, {index - 1, index + 1}));
  network.run_for(60s);
  relays.push_back(&network.add_host(Role::kRelay, {GetParam(), 6}));
  const TestNetwork::Host& radio = network.add_host(Role::kRadio, {3, 7});
  network.run_for(150s);
  ASSERT_EQ(relays[4]->read_page().parent, relays[3]->config.port.identity);
  const auto radio_change_count = radio.get_status().parent_change_count;
  const auto has_fault = [&] {
    return !std::ranges::all_of(relays, &TestNetwork::Host::is_locked) ||
           std::ranges::adjacent_find(relays, [](const auto* first, const auto* second) {
             return first->read_page().parent == second->config.port.identity &&
                    second->read_page().parent == first->config.port.identity;
           }) != relays.end();
  };

  relays[0]->node->set_draining(true);
  EXPECT_FALSE(network.run_until(has_fault, 30s));
  EXPECT_FALSE(network.run_until(
      [&] { return has_fault() || relays[0]->get_status().server.active_client_count > 0; }, 60s));
  EXPECT_EQ(radio.get_status().parent_change_count, radio_change_count);

  relays[0]->node->set_draining(false);
  EXPECT_FALSE(network.run_until(has_fault, 60s));
  EXPECT_EQ(relays[1]->read_page().parent, relays[0]->config.port.identity);
}

INSTANTIATE_TEST_SUITE_P(Grandmasters, RingDrainTest, testing::Values(0, 1));

TEST(BlockedDrainTest, BranchRelayChangesItsParentOnceAndReturnsAfterTheDrain) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster);
  const TestNetwork::Host& draining_relay = network.add_host(Role::kRelay, {0});
  network.add_host(Role::kRelay, {1, 3});
  network.add_host(Role::kRelay, {2});
  const TestNetwork::Host& branch = network.add_host(Role::kRelay, {2, 5});
  network.run_for(60s);
  network.add_host(Role::kRelay, {6});
  network.add_host(Role::kRelay, {0});
  network.run_for(150s);
  ASSERT_TRUE(branch.get_status().parents[0].active);
  const auto change_count = branch.get_status().parent_change_count;

  draining_relay.node->set_draining(true);
  EXPECT_FALSE(network.run_until([&] { return !branch.is_locked(); }, 400s));
  EXPECT_EQ(branch.get_status().parent_change_count, change_count + 1);

  draining_relay.node->set_draining(false);
  EXPECT_TRUE(network.run_until([&] { return branch.get_status().parents[0].active; }, 30s));
}

TEST(BlockedDrainTest, DrainPassesARelayWithOneParent) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster);
  const TestNetwork::Host& draining_relay = network.add_host(Role::kRelay, {0});
  const TestNetwork::Host& client = network.add_host(Role::kRelay, {1, 4});
  network.add_host(Role::kRelay, {2});
  network.add_host(Role::kRelay, {3, 5});
  network.run_for(60s);
  network.add_host(Role::kRelay, {0});
  network.run_for(150s);

  draining_relay.node->set_draining(true);
  EXPECT_FALSE(network.run_until([&] { return !client.is_locked(); }, 60s));
  EXPECT_EQ(draining_relay.get_status().server.active_client_count, 0);
}

TEST(BlockedDrainTest, RelayWithOneParentDoesNotPassOnItsParentsOwnDrain) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster);
  const TestNetwork::Host& draining_relay = network.add_host(Role::kRelay, {0});
  network.add_host(Role::kRelay, {1});
  const TestNetwork::Host& client = network.add_host(Role::kRelay, {2, 5});
  network.run_for(60s);
  network.add_host(Role::kRelay, {0});
  network.add_host(Role::kRelay, {4});
  network.run_for(150s);
  ASSERT_TRUE(client.get_status().parents[0].active);
  ASSERT_EQ(client.get_status().parents[1].condition, SourceCondition::kUsable);

  draining_relay.node->set_draining(true);
  EXPECT_FALSE(network.run_until([&] { return !client.get_status().parents[0].active; }, 30s));
}

TEST_F(FailoverTest, RemovingTheActiveParentKeepsTheLock) {
  radio.config.parents.erase(radio.config.parents.begin());
  radio.node->reconfigure(radio.read_clocks(), radio.config);
  EXPECT_TRUE(keeps_radio_locked(3s));
  EXPECT_EQ(first_relay.get_status().server.active_client_count, 0);
}

TEST_F(FailoverTest, ResetClockRunsFreeAndLocksAgain) {
  first_relay.node->reset_clock(first_relay.read_clocks());
  network.run_for(1s);
  EXPECT_EQ(first_relay.read_page().state, ClockState::kFreeRunning);
  EXPECT_FALSE(first_relay.get_status().serving);
  EXPECT_TRUE(network.run_until([&] { return first_relay.get_status().serving; }, 30s));
}

TEST_F(FailoverTest, ExchangeRatesMatchTheConfiguration) {
  const NodeStatus before = radio.get_status();
  network.run_for(10s);
  const NodeStatus after = radio.get_status();
  const auto count_exchanges = [&](std::size_t index) {
    return static_cast<double>(after.parents[index].exchange_count -
                               before.parents[index].exchange_count);
  };
  EXPECT_NEAR(count_exchanges(0), 160, 1);
  EXPECT_GE(count_exchanges(1), 20);
  EXPECT_LE(count_exchanges(1), 40);
}

/// Drops every `drop_interval`-th request of the radio to its active parent for 20 s.
class LossyLinkTest : public FailoverTest {
 protected:
  void run_with_loss(int drop_interval) {
    const std::uint64_t initial_count = radio.get_status().active_exchange_count;
    network.packet_filter = [this, drop_interval](const InFlightPacket& packet) {
      return packet.source != make_endpoint(radio.index) || packet.channel != Channel::kEvent ||
             packet.destination != make_endpoint(first_relay.index) ||
             ++request_count % drop_interval != 0;
    };
    network.run_for(20s);
    exchange_count = static_cast<int>(radio.get_status().active_exchange_count - initial_count);
  }

  int request_count = 0;
  int exchange_count = 0;
};

TEST_F(LossyLinkTest, LostExchangesAreReplaced) {
  run_with_loss(20);
  EXPECT_NEAR(exchange_count, 320, 1);
}

TEST_F(LossyLinkTest, ReplacementsAddAtMostOneRequestInSixteen) {
  run_with_loss(4);
  EXPECT_NEAR(request_count, 340, 4);
}

TEST_F(FailoverTest, StandardExchangeLocksToo) {
  for (ParentConfig& parent : radio.config.parents) parent.short_exchange = false;
  radio.record.reset();
  radio.start_node();
  ASSERT_TRUE(network.run_until([&] { return radio.is_locked(); }, 30s));
  EXPECT_TRUE(keeps_radio_locked(90s));
  EXPECT_LT(std::abs(radio.get_error_ns()), 200);
}

}  // namespace
}  // namespace synctree::test
