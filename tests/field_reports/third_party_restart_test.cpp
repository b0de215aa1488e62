// A third party's clock may step while a client's daemon is down, and no later message shows that.
#include "tests/field_reports/third_party_network.hpp"

namespace synctree::test {
namespace {

class ThirdPartyRestart : public ThirdPartyTest {
 protected:
  ThirdPartyRestart() {
    edit_response = [this](const InFlightPacket&, Message& message) {
      message.timestamp += timestamp_offset;
      message.grandmaster.time_properties = properties;
      return true;
    };
  }

  void crash_locked_client() {
    client.start_node();
    network.run_for(70s);
    ASSERT_TRUE(client.is_locked());
    client.node.reset();
    network.run_for(5s);
  }

  void expect_lock_after_restart() {
    client.start_node();
    EXPECT_TRUE(network.wait_for_lock(client, server, 5s));
    EXPECT_TRUE(network.holds_lock(client, server, 30s));
    const ParentStatus parent = client.get_status().parents.at(0);
    EXPECT_EQ(parent.oscillator_fault_count, 0);
    EXPECT_EQ(parent.falseticker_reason, FalsetickerReason::kNone);
  }

  TestNetwork::Host& client = network.add_host(Role::kRadio, {0});
  ThirdPartyLimits& limits = client.config.parents.at(0).third_party;
  Duration timestamp_offset{};
  TimeProperties properties{.current_utc_offset_valid = true};
};

TEST_F(ThirdPartyRestart, ClientLocksAfterAStepWithinTheDeclaredError) {
  limits.max_error_ns = 1000;
  limits.clock.max_wander_ppb = 2;
  timestamp_offset = 900ns;
  crash_locked_client();
  timestamp_offset = -900ns;
  expect_lock_after_restart();
}

TEST_F(ThirdPartyRestart, ClientLocksAfterAChangeFromUtcToTai) {
  const TimeProperties tai_properties = properties;
  properties.ptp_timescale = false;
  timestamp_offset = -37s;
  crash_locked_client();
  properties = tai_properties;
  timestamp_offset = {};
  expect_lock_after_restart();
}

}  // namespace
}  // namespace synctree::test
