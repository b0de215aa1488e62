// A client with another source objects to a relay whose links all have a false limit.
#include "tests/node/lifecycle_test.hpp"

namespace synctree::test {
namespace {

constexpr double kFalseOffsetNs = 20'000;

class ObjectionTest : public LifecycleTest {
 protected:
  static void edit_offset(Host& host, double offset_ns) {
    host.config.parents[0].delay_asymmetry_ns = offset_ns;
    reload_config(host);
  }

  bool stays_locked(const Host& host, Duration duration) {
    return !network.run_until([&] { return !host.is_locked(); }, duration);
  }

  Host& grandmaster = network.add_host(Role::kGrandmaster);
  Host& relay = network.add_host(Role::kRelay, {0});
  Host& other_relay = network.add_host(Role::kRelay, {0});
  Host& radio = network.add_host(Role::kRadio, {1});
  Host& objector = network.add_host(Role::kRadio, {2, 1});
};

TEST_F(ObjectionTest, RelayCoversTheTimeBeforeAFalseEditUntilItIsUndone) {
  network.run_for(60s);
  edit_offset(relay, kFalseOffsetNs);
  network.run_for(5s);
  EXPECT_TRUE(stays_within_bound(relay, 100s));
  EXPECT_TRUE(stays_within_bound(radio, 100s));
  EXPECT_TRUE(relay.get_status().disputed);
  EXPECT_TRUE(objector.is_locked());
  edit_offset(relay, 0);
  EXPECT_TRUE(wait_for_lock(radio, 5s));
  EXPECT_TRUE(stays_within_bound(radio, 30s));
  EXPECT_FALSE(relay.get_status().disputed);
}

TEST_F(ObjectionTest, ObjectionOfACrashedClientEndsWithItsGrant) {
  network.run_for(60s);
  edit_offset(relay, kFalseOffsetNs);
  network.run_for(10s);
  ASSERT_FALSE(relay.is_locked());
  objector.node.reset();
  EXPECT_TRUE(wait_for_lock(relay, objector.config.grant_duration + 5s));
}

TEST_F(ObjectionTest, WrongClientDoesNotUnlockARelayWhoseEditMovedNothing) {
  objector.config.parents[0].delay_asymmetry_ns = kFalseOffsetNs;
  objector.start_node();
  network.run_for(60s);
  ASSERT_TRUE(objector.get_status().disputed);
  EXPECT_TRUE(stays_locked(radio, 20s));
  relay.config.parents[0].path.max_asymmetry_ns.value() += 100;
  reload_config(relay);
  network.run_for(5s);
  EXPECT_TRUE(stays_locked(radio, 60s));
  EXPECT_FALSE(relay.get_status().disputed);
}

TEST_F(ObjectionTest, WrongClientDoesNotUnlockACorrectedRelay) {
  relay.config.parents[0].delay_asymmetry_ns = kFalseOffsetNs;
  relay.start_node();
  network.run_for(60s);
  edit_offset(relay, 0);
  ASSERT_TRUE(wait_for_lock(radio));
  network.run_for(30s);
  // The objector's sources are then far from both of the relay's times, on either side.
  for (const double offset_ns : {-kFalseOffsetNs, 4 * kFalseOffsetNs, -4 * kFalseOffsetNs}) {
    objector.config.parents[1].delay_asymmetry_ns = -offset_ns;
    reload_config(objector);
    EXPECT_TRUE(stays_locked(radio, 30s)) << offset_ns;
    EXPECT_TRUE(objector.get_status().disputed);
  }
}

TEST_F(ObjectionTest, LaterEditsDoNotEndTheCoverOfAFalseOne) {
  network.run_for(60s);
  edit_offset(relay, kFalseOffsetNs);
  network.run_for(40s);
  relay.config.parents[0].path.max_asymmetry_ns.value() += 100;
  for (const double offset_ns : {kFalseOffsetNs, 3 * kFalseOffsetNs}) {
    edit_offset(relay, offset_ns);
    network.run_for(2s);
    EXPECT_TRUE(stays_within_bound(radio, 40s)) << offset_ns;
  }
  edit_offset(relay, 0);
  EXPECT_TRUE(wait_for_lock(radio, 5s));
}

TEST_F(ObjectionTest, CorrectionOfTheSecondRelayEndsTheObjectionToTheFirst) {
  for (Host* host : {&relay, &other_relay}) {
    host->config.parents[0].delay_asymmetry_ns = kFalseOffsetNs;
    host->start_node();
  }
  network.run_for(60s);
  edit_offset(relay, 0);
  network.run_for(5s);
  ASSERT_TRUE(relay.get_status().disputed);
  edit_offset(other_relay, 0);
  network.run_for(3s);
  EXPECT_FALSE(relay.get_status().disputed);
  EXPECT_TRUE(stays_within_bound(radio, 30s));
}

TEST_F(LifecycleTest, ParentThatCannotLockObjectsToARelayThatStartedWithAFalseLimit) {
  network.add_host(Role::kGrandmaster);
  Host& relay = network.add_host(Role::kRelay, {0, 2});
  Host& peer = network.add_host(Role::kRelay, {0, 1});
  const Host& radio = network.add_host(Role::kRadio, {1});
  relay.config.parents[0].delay_asymmetry_ns = kFalseOffsetNs;
  relay.start_node();
  peer.node.reset();
  network.run_for(30s);
  ASSERT_FALSE(is_within_bound(radio));
  peer.start_node();
  network.run_for(5s);
  EXPECT_TRUE(stays_within_bound(radio, 100s));
  relay.config.parents[0].delay_asymmetry_ns = 0;
  reload_config(relay);
  EXPECT_TRUE(wait_for_lock(radio));
  EXPECT_TRUE(wait_for_lock(peer));
}

}  // namespace
}  // namespace synctree::test
