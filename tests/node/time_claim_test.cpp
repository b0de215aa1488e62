// A relay that serves only its link objects to a client whose time contradicts its own.
#include "integrity/time_claims.hpp"
#include "tests/node/lifecycle_test.hpp"
#include "tests/wire/sample_messages.hpp"

namespace synctree::test {
namespace {

constexpr double kFalseOffsetNs = 20'000;

/// The parameter enables authentication.
class TimeClaimTest : public LifecycleTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    unlocked_relay.config.parents[0].path.max_asymmetry_ns = 10'000;  // Over its budget.
    for (Host* host : {&grandmaster, &unlocked_relay, &relay, &radio}) {
      if (GetParam()) host->config.port.authentication = samples::make_authentication();
      restart_without_files(*host);
    }
  }

  static void restart_with_offset(Host& host, double offset_ns) {
    host.config.parents[0].delay_asymmetry_ns = offset_ns;
    restart_without_files(host);
  }

  bool stays_locked(Duration duration) {
    return !network.run_until([&] { return !radio.is_locked(); }, duration);
  }

  Host& grandmaster = network.add_host(Role::kGrandmaster);
  Host& unlocked_relay = network.add_host(Role::kRelay, {0});
  Host& relay = network.add_host(Role::kRelay, {0});
  Host& radio = network.add_host(Role::kRadio, {1, 2});
};

TEST_P(TimeClaimTest, ClientCoversAnUnlockedParentUntilTheFalseLimitIsCorrected) {
  restart_with_offset(relay, kFalseOffsetNs);
  network.run_for(30s);
  EXPECT_TRUE(radio.get_status().disputed);
  EXPECT_TRUE(stays_within_bound(radio, 60s));
  EXPECT_FALSE(radio.is_locked());
  EXPECT_FALSE(unlocked_relay.get_status().serving);

  relay.config.parents[0].delay_asymmetry_ns = 0;
  reload_config(relay);
  EXPECT_TRUE(wait_for_lock(radio, 10s));
  EXPECT_TRUE(stays_within_bound(radio, 30s));
  EXPECT_FALSE(radio.get_status().disputed);
}

TEST_P(TimeClaimTest, ParentThatIsWrongWithinItsLimitsRaisesNoObjection) {
  unlocked_relay.config.parents[0].path.max_asymmetry_ns = kFalseOffsetNs + 100;
  restart_with_offset(unlocked_relay, kFalseOffsetNs);
  ASSERT_TRUE(wait_for_lock(radio));
  EXPECT_TRUE(stays_locked(60s));
  EXPECT_NEAR(radio.get_error_ns(), 0, 200);
  EXPECT_GT(radio.get_status().parents.at(0).exchange_count, 0);
  EXPECT_FALSE(unlocked_relay.get_status().serving);
}

TEST_P(TimeClaimTest, ClientKeepsItsLockIfItsCheckpointExcludesTheParent) {
  unlocked_relay.config.parents[0].path = relay.config.parents[0].path;
  restart_without_files(unlocked_relay);
  network.run_for(60s);
  unlocked_relay.node.reset();
  network.run_for(30s);
  unlocked_relay.config.parents[0].path.max_asymmetry_ns = 10'000;
  restart_with_offset(unlocked_relay, kFalseOffsetNs);
  EXPECT_TRUE(stays_locked(60s));
  EXPECT_FALSE(unlocked_relay.get_status().serving);
}

TEST_P(TimeClaimTest, ObjectionEndsAHorizonAfterTheWrongParentStops) {
  restart_with_offset(unlocked_relay, kFalseOffsetNs);
  network.run_for(30s);
  ASSERT_TRUE(radio.get_status().disputed);
  unlocked_relay.node.reset();
  EXPECT_TRUE(wait_for_lock(radio, kHorizon + 5s));
}

INSTANTIATE_TEST_SUITE_P(Authentication, TimeClaimTest, testing::Bool());

TEST(TimeClaim, ObjectionCoversTheRelaysSetAndHasNeitherItsSignNorItsValue) {
  const TimeClaim claim{.error_ns = {-100, 100}, .accepted_ns = {-5000, 5000}};
  const auto find_objection = [&](Interval error_ns) {
    return find_objection_ns(claim, {{}, {}, error_ns, {}, {}});
  };
  EXPECT_EQ(find_objection({100, 3000}), 0);
  EXPECT_EQ(find_objection({101, 3000}), 4096);
  EXPECT_EQ(find_objection({-2100, -2000}), 4096);
  EXPECT_EQ(find_objection({5001, 5100}), 0);
}

}  // namespace
}  // namespace synctree::test
