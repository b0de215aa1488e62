// What a node can and cannot tell from packets that a false limit has shifted.
#include "tests/node/lifecycle_test.hpp"

namespace synctree::test {
namespace {

class TwoGrandmasterTest : public LifecycleTest {
 protected:
  Host& wrong_grandmaster = network.add_host(Role::kGrandmaster);
  Host& grandmaster = network.add_host(Role::kGrandmaster);
  Host& radio = network.add_host(Role::kRadio, {0, 1});
};

TEST_F(TwoGrandmasterTest, QueueDoesNotEndADisputeBeforeTheFirstLock) {
  wrong_grandmaster.phase = 2us;
  EXPECT_FALSE(wait_for_lock(radio, 20s));
  shift_delays(grandmaster, 50us, 50us);
  EXPECT_FALSE(wait_for_lock(radio, 300s));
  shift_delays(grandmaster, {}, {});
  wrong_grandmaster.phase = {};
  EXPECT_TRUE(wait_for_lock(radio));
  EXPECT_TRUE(stays_within_bound(radio, 10s));
}

TEST_F(TwoGrandmasterTest, WiderLimitEndsADisputeBeforeTheFirstLock) {
  shift_delays(wrong_grandmaster, 2us, -2us);
  EXPECT_FALSE(wait_for_lock(radio, 20s));
  radio.config.parents[0].path.max_asymmetry_ns = 2020;
  reload_config(radio);
  EXPECT_TRUE(wait_for_lock(radio));
  EXPECT_TRUE(stays_within_bound(radio, 10s));
}

TEST_F(LifecycleTest, PowerCycleOfAStandbyRaisesNoAlarmBetweenOppositeErrors) {
  for (const Duration phase : {-900ns, 900ns}) {
    Host& grandmaster = network.add_host(Role::kGrandmaster);
    grandmaster.phase = phase;
    grandmaster.config.max_reference_error_ns = 1000;
    restart_without_files(grandmaster);
  }
  Host& relay = network.add_host(Role::kRelay, {1});
  const Host& radio = network.add_host(Role::kRadio, {0, 2});
  network.run_for(40s);
  ASSERT_TRUE(relay.is_locked() && radio.is_locked());
  relay.phase += 300ms;
  cycle_power(relay);
  EXPECT_FALSE(network.run_until([&] { return radio.get_status().disputed; }, 30s));
  EXPECT_TRUE(relay.is_locked() && radio.is_locked());
}

struct NodeOutcome {
  bool is_locked = false;
  double error_ns = 0;
  double offset_ns = 0;  ///< Its time minus its oscillator's.
  bool has_objector = false;
};

/// The relay declares an asymmetry of 20 us to its grandmaster. If that `is_declaration_true`, the
/// link to its client has an undeclared one, and its oscillator is as much behind.
NodeOutcome run_relay_with_objector(bool is_declaration_true) {
  TestNetwork network;
  network.add_host(Role::kGrandmaster);
  TestNetwork::Host& relay = network.add_host(Role::kRelay, {0});
  const TestNetwork::Host& objector = network.add_host(Role::kRadio, {0, 1});
  const Duration asymmetry = is_declaration_true ? 20us : 0us;
  relay.phase -= asymmetry;
  relay.config.parents[0].delay_asymmetry_ns = 20'000;
  relay.checkpoint.reset();
  relay.start_node();
  network.packet_filter = [&](InFlightPacket& packet) {
    if (packet.destination == make_endpoint(relay.index)) packet.delay += asymmetry;
    if (packet.source == make_endpoint(relay.index)) packet.delay -= asymmetry;
    return true;
  };
  network.run_for(60s);
  return {relay.is_locked(), relay.get_error_ns(),
          to_nanoseconds(relay.read_page().time.time_since_epoch() -
                         relay.read_clocks().oscillator.time_since_epoch()),
          objector.get_status().disputed};
}

// All timestamps are the same in both cases, and the correct relay must keep its lock.
TEST(FalseLimitTest, RelayCannotTellItsOwnFalseOffsetFromThatOfAClient) {
  const NodeOutcome correct = run_relay_with_objector(true);
  const NodeOutcome wrong = run_relay_with_objector(false);
  EXPECT_TRUE(correct.has_objector && wrong.has_objector);
  EXPECT_NEAR(correct.offset_ns, wrong.offset_ns, 20);
  EXPECT_TRUE(correct.is_locked && wrong.is_locked);
  EXPECT_NEAR(correct.error_ns, 0, 200);
  EXPECT_NEAR(std::abs(wrong.error_ns), 20'000, 200);
}

TEST(PremisesTest, ShiftBeyondAnyDeclarationReachesAClientThroughARestart) {
  EditLog server(std::nullopt, 0, 1);
  ParentPremises client = ParentPremises::from_first(server.get_premises());
  server.add_revocation({1000e9});
  EditLog restarted(server.get_record(), 0, 2);
  EXPECT_EQ(client.update_premises(restarted.get_premises()).value().shift_ns, 1024e9);
  restarted.add_revocation({kShiftUnitNs});
  EXPECT_EQ(client.update_premises(restarted.get_premises()).value().shift_ns, kShiftUnitNs);
  restarted.add_revocation({900e9});
  EXPECT_EQ(client.update_premises(restarted.get_premises()).value().shift_ns, 1024e9);
}

}  // namespace
}  // namespace synctree::test
