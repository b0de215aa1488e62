// Expected failures of a client, each with a ceiling, for the README's known issues.
#include <gtest/gtest-spi.h>

#include "ptp/wire/codec.hpp"
#include "ptp/wire/layout.hpp"
#include "tests/node/lifecycle_test.hpp"

namespace synctree::test {
namespace {

/// Clears each field by which a status signals a revocation, as releases up to 0.6.0 have none.
void clear_revocation_fields(InFlightPacket& packet) {
  Message message;
  ASSERT_TRUE(decode_message(packet.payload, message));
  if (!message.status) return;
  message.status->served.revocation_count = 0;
  message.status->served.followed_time.reset();
  message.status->limit_summary = {};
  MessageBuffer buffer{};
  // The packet keeps its header and its padding.
  std::ranges::copy(encode_message(message, buffer).subspan(layout::kHeaderSize),
                    packet.payload.begin() + layout::kHeaderSize);
}

class ClientOfOneRelayTest : public LifecycleTest {
 protected:
  Host& grandmaster = network.add_host(Role::kGrandmaster);
  Host& relay = network.add_host(Role::kRelay, {0});
  Host& radio = network.add_host(Role::kRadio, {1});
};

TEST_F(ClientOfOneRelayTest, KnownFailureReleasedParentRevokesNothing) {
  shift_delays(grandmaster, 2us, -2us);
  network.packet_filter = [shift_packet = network.packet_filter](InFlightPacket& packet) {
    clear_revocation_fields(packet);
    return shift_packet(packet);
  };
  network.run_for(60s);
  ASSERT_TRUE(radio.is_locked());
  relay.config.parents[0].path.max_asymmetry_ns = 2100;
  reload_config(relay);
  network.run_for(3s);
  ASSERT_TRUE(is_within_bound(relay));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_within_bound(radio)), "is_within_bound");
  EXPECT_LT(std::abs(radio.get_error_ns()), 2200);
  network.run_for(35s);
  EXPECT_TRUE(stays_within_bound(radio, 30s));
}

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
