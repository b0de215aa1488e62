// Classes of negotiation faults that other PTP implementations have had in the field.
#include "tests/field_reports/message_network.hpp"
#include "tests/server/server_harness.hpp"

namespace synctree::test {
namespace {

using NegotiationFaults = FieldReportTest;
INSTANTIATE_TEST_SUITE_P(, NegotiationFaults, kExchangeModes, testing::PrintToStringParamName());

// A grant outlives its timer: https://github.com/richardcochran/linuxptp/commit/dbc9e77
TEST_P(NegotiationFaults, ServiceResumesAfterEachKindOfServerFault) {
  const auto& client = network.add_host(Role::kRadio, {0});
  bool link_is_up = true;
  bool has_timestamps = true;
  network.message_filter = [&](InFlightPacket& packet, const Message&) {
    if (!has_timestamps) packet.timestamp_delay.reset();
    return link_is_up;
  };
  ASSERT_TRUE(network.wait_for_lock(client, server, kFirstLockTimeout));
  for (bool* is_healthy : {&link_is_up, &has_timestamps, &server.has_reference}) {
    for (const Duration fault_duration : {3s, 15s, 70s}) {
      *is_healthy = false;
      network.run_for(fault_duration);
      *is_healthy = true;
      network.run_for(kRelockTimeout);
      ASSERT_TRUE(network.holds_lock(client, server)) << to_seconds(fault_duration);
    }
  }
  server.start_node();  // The server forgets the grants that the client still holds.
  network.run_for(kRelockTimeout);
  EXPECT_TRUE(network.holds_lock(client, server));
}

TEST_P(NegotiationFaults, ClientLeavesAServerThatGrantsAndStaysSilent) {
  const auto& alternate = network.add_host(Role::kGrandmaster);
  const auto& client = network.add_host(Role::kRadio, {0, 1});
  ASSERT_TRUE(network.wait_for_lock(client, server, kFirstLockTimeout));
  network.message_filter = [](const InFlightPacket& packet, const Message& message) {
    return packet.source != make_endpoint(0) || message.type != MessageType::kSync;
  };
  ASSERT_TRUE(network.wait_for_lock(client, alternate, kRelockTimeout));
  EXPECT_TRUE(network.holds_lock(client, alternate, 120s));
}

// Selection and negotiation disagree: https://github.com/richardcochran/linuxptp/commit/ac972fb
void check_lock_after_revocation(ExchangeMode mode, ClockState state, NegotiationTlv revocation) {
  SCOPED_TRACE(testing::Message() << to_string(state) << ", TLV type "
                                  << static_cast<int>(revocation.action) << ", message type "
                                  << static_cast<int>(revocation.message_type));
  MessageNetwork network(mode);
  auto& server = network.add_host(Role::kGrandmaster);
  const auto& client = network.add_host(Role::kRadio, {0});
  ASSERT_TRUE(network.run_until([&] { return server.get_status().server.reply_count > 0; }, 10s));
  if (state != ClockState::kFreeRunning) {
    ASSERT_TRUE(network.wait_for_lock(client, server, kFirstLockTimeout));
    server.has_reference = state == ClockState::kLocked;
    network.run_for(5s);
    server.has_reference = true;
  }
  ASSERT_EQ(client.read_page().state, state);

  network.inject_message(server, client,
                         {.type = MessageType::kSignaling, .negotiations = {revocation}});
  revocation.action = NegotiationAction::kCancel;  // Stops the stream at the server too.
  network.inject_message(client, server,
                         {.type = MessageType::kSignaling, .negotiations = {revocation}});
  network.run_for(kRelockTimeout);
  EXPECT_TRUE(network.holds_lock(client, server));
}

TEST_P(NegotiationFaults, LockReturnsAfterCancelOrDenialOfEachTypeInEachState) {
  for (const auto state : {ClockState::kFreeRunning, ClockState::kLocked, ClockState::kHoldover}) {
    for (const MessageType type : samples::kGrantedTypes) {
      check_lock_after_revocation(GetParam(), state, {NegotiationAction::kCancel, type});
      check_lock_after_revocation(GetParam(), state, {NegotiationAction::kGrant, type});
    }
  }
}

// Renewal storm: https://github.com/richardcochran/linuxptp/commit/58eb8c8
TEST_P(NegotiationFaults, ClientRenewsAtMostTwiceInEachGrantPeriod) {
  network.add_host(Role::kGrandmaster);
  const auto& client = network.add_host(Role::kRadio, {0, 1});
  network.run_for(kFirstLockTimeout);
  std::map<Endpoint, int> signaling_counts;
  network.message_filter = [&](const InFlightPacket& packet, const Message& message) {
    if (message.type == MessageType::kSignaling) ++signaling_counts[packet.destination];
    return true;
  };
  EXPECT_TRUE(network.holds_lock(client, server, 10 * client.config.grant_duration));
  for (const ParentConfig& parent : client.config.parents) {
    EXPECT_GE(signaling_counts[parent.endpoint], 10);
    EXPECT_LE(signaling_counts[parent.endpoint], 20);
  }
}

TEST(RenewalStorm, FleetThatRequestsEverySecondKeepsItsRateAndPacing) {
  constexpr int kClientCount = 200;
  constexpr int kDurationS = 10;
  samples::ServerHarness harness;
  for (int second = 0; second < kDurationS; ++second) {
    for (int client = 0; client < kClientCount; ++client) {
      ASSERT_GT(harness.request_grants(client, samples::kStandardClient), 0);
    }
    harness.run_for(1s);
  }
  // Dithering can move the last Sync of a client past the end.
  EXPECT_NEAR(harness.count_sent(MessageType::kFollowUp), kClientCount * kDurationS * 16, 20);
  EXPECT_EQ(harness.count_sent(MessageType::kAnnounce), kClientCount * kDurationS);
}

// Missed transition: https://github.com/richardcochran/linuxptp/commit/df67b1c
TEST_P(NegotiationFaults, GrantsFollowAParentChangeDuringAcquisition) {
  const auto& alternate = network.add_host(Role::kGrandmaster);
  auto& client = network.add_host(Role::kRadio, {0, 1});
  for (const std::uint64_t reply_count : {0, 1, 2, 4}) {
    client.record.reset();
    client.start_node();
    server.start_node();
    ASSERT_TRUE(network.run_until(
        [&] { return server.get_status().server.reply_count >= reply_count; }, 20s));
    ASSERT_FALSE(client.is_locked());
    server.node.reset();
    ASSERT_TRUE(network.wait_for_lock(client, alternate, kRelockTimeout)) << reply_count;
    EXPECT_EQ(alternate.node->list_clients(alternate.read_clocks()).at(0).rate_hz, 16);
  }
}

// Start-up ordering: https://github.com/facebook/time/pull/200
TEST_P(NegotiationFaults, ColdStartSurvivesReorderedAndDuplicatedControlMessages) {
  auto& client = network.add_host(Role::kRadio, {0});
  network.message_filter = [&](InFlightPacket& packet, const Message& message) {
    if (message.type == MessageType::kSignaling || message.type == MessageType::kAnnounce) {
      InFlightPacket duplicate = packet;
      duplicate.payload = samples::encode_bytes(message);
      duplicate.delay = draw_duration(2s);
      network.inject_packet(duplicate);
      packet.delay = draw_duration(2s);
    }
    return true;
  };
  for (int start_index = 0; start_index < 10; ++start_index) {
    client.record.reset();
    client.start_node();
    if (start_index % 2 == 0) server.start_node();
    network.run_for(kRelockTimeout);
    EXPECT_TRUE(network.holds_lock(client, server)) << start_index;
  }
}

}  // namespace
}  // namespace synctree::test
