#include "tests/server/server_harness.hpp"

namespace synctree::samples {
namespace {

class ClientIdentity : public ServerTest {
 protected:
  /// Returns the source that the transport reports for a packet from `udp_port` of client 1.
  static Endpoint make_source(std::uint16_t udp_port, Channel channel) {
    Endpoint source = make_endpoint(1);
    source.event_port = channel == Channel::kEvent ? udp_port : udp_port - 1;
    return source;
  }

  void deliver_from_port(std::uint16_t udp_port, Message message,
                         PortIdentity identity = kClientPort) {
    message.source_port = identity;
    deliver_message(make_source(udp_port, get_channel(message.type)), message);
  }

  void deliver_on_interface(std::uint32_t interface_index, Message message,
                            Endpoint source = make_endpoint(1)) {
    message.source_port = kClientPort;
    source.interface_index = interface_index;
    deliver_message(source, message);
  }

  void expect_destination_ports(std::uint16_t event_port, std::uint16_t general_port) const {
    EXPECT_GT(count_sent(MessageType::kSync), 0);
    for (const SentMessage& record : sent) {
      const Channel channel = get_channel(record.message.type);
      EXPECT_EQ(record.destination,
                make_source(channel == Channel::kEvent ? event_port : general_port, channel));
    }
  }
};

TEST_F(ClientIdentity, StandardClientWithEphemeralPortsIsServedOnThePtpPorts) {
  deliver_from_port(50'000, make_signaling(NegotiationAction::kRequest));
  deliver_from_port(51'000, make_signaling(NegotiationAction::kRequest));
  deliver_from_port(40'000, {.type = MessageType::kDelayReq}, {kClientPort.clock_identity, 2});
  run_for(1s);
  EXPECT_EQ(get_client_count(), 1);
  EXPECT_EQ(count_sent(MessageType::kDelayResp), 1);
  expect_destination_ports(319, 320);
}

TEST_F(ClientIdentity, StandardClientOnItsOwnPortPairIsServedThere) {
  deliver_from_port(10'320, make_signaling(NegotiationAction::kRequest));
  run_for(1s);
  expect_destination_ports(10'319, 10'320);
}

TEST_F(ClientIdentity, SynctreeClientIsServedOnItsTranslatedPorts) {
  std::uint16_t sequence_id = 0;
  for (const SessionTlv session : {kActiveRadio, SessionTlv{}}) {
    for (const std::uint16_t general_port : {50'000, 52'000}) {
      sent.clear();
      deliver_from_port(general_port, make_signaling(NegotiationAction::kRequest, session));
      deliver_from_port(general_port + 77,
                        {.type = MessageType::kDelayReq, .sequence_id = ++sequence_id});
      run_for(1s);
      expect_destination_ports(general_port + 77, general_port);
      EXPECT_EQ(get_client_count(), 1);
    }
  }
}

TEST_F(ClientIdentity, OneAddressCannotFillTheServer) {
  for (std::uint32_t client = 2; client < 3002; ++client) request_grants(client, kActiveRadio);
  for (std::uint16_t index = 1; index <= 4200; ++index) {
    deliver_from_port(2 * index, make_signaling(NegotiationAction::kRequest, kActiveRelay),
                      {index, 1});
  }
  EXPECT_EQ(get_client_count(), 3000 + 256);
  EXPECT_EQ(server.get_counters().preemption_count, 0);
}

TEST_F(ClientIdentity, RelayPreemptsOnlyFromARelayNetwork) {
  config.relay_networks = {{make_endpoint(3).address}};
  set_max_clients(1);
  request_grants(1, kActiveRadio);
  for (int attempt = 0; attempt < 4; ++attempt, run_for(250ms)) {
    EXPECT_EQ(request_grants(2, kActiveRelay), 0);
  }
  EXPECT_GT(request_grants(3, kActiveRelay), 0);
  EXPECT_EQ(server.get_counters().preemption_count, 1);
}

TEST_F(ClientIdentity, CancelIsIgnoredUnlessItMatchesTheSession) {
  deliver_from_port(320, make_signaling(NegotiationAction::kRequest, kActiveRadio));
  Message cancel = make_signaling(NegotiationAction::kCancel);
  cancel.sequence_id = 30'000;
  deliver_from_port(320, cancel);
  cancel.sequence_id = 1;
  deliver_from_port(320, cancel, {7, 1});
  deliver_from_port(320, cancel, {kClientPort.clock_identity, 2});
  deliver_from_port(1320, cancel);
  EXPECT_EQ(get_client_count(), 1);
  deliver_from_port(320, cancel);
  EXPECT_EQ(get_client_count(), 0);
}

TEST_F(ClientIdentity, RequestWithAnotherIdentityLeavesTheGrantee) {
  request_grants(1, kActiveRadio);
  deliver_from_port(320, make_signaling(NegotiationAction::kRequest, kActiveRadio));
  EXPECT_NE(send_delay_req(1, 1), nullptr);
  EXPECT_EQ(get_client_count(), 2);
}

TEST_F(ClientIdentity, RequestForAPreviousServerIdentityIsCancelledAndGranted) {
  Message request = make_signaling(NegotiationAction::kRequest);
  request.target_port = {kServerPort.clock_identity + 1, 1};
  deliver_from_port(320, request);
  ASSERT_EQ(sent.size(), 2);
  EXPECT_EQ(sent[0].message.negotiations.at(0).action, NegotiationAction::kCancel);
  EXPECT_EQ(sent[1].message.negotiations, make_signaling(NegotiationAction::kGrant).negotiations);
}

TEST_F(ClientIdentity, CopiesOnTwoInterfacesBelongToOneClient) {
  for (const std::uint32_t interface_index : {1, 2}) {
    deliver_on_interface(interface_index,
                         make_signaling(NegotiationAction::kRequest, kActiveRadio));
    deliver_on_interface(interface_index, {.type = MessageType::kDelayReq, .sequence_id = 1});
  }
  EXPECT_EQ(get_client_count(), 1);
  EXPECT_EQ(count_sent(MessageType::kSync), 1);
}

TEST_F(ClientIdentity, TimingMessagesLeaveOnTheInterfaceOfDelayReq) {
  for (const auto& session : {{kActiveRadio}, {SessionTlv{}}, kStandardClient}) {
    server.cancel_grants();
    const Message request = make_signaling(NegotiationAction::kRequest, session);
    deliver_on_interface(1, request);
    sent.clear();
    deliver_on_interface(2, {.type = MessageType::kDelayReq});
    deliver_on_interface(1, request);
    run_for(1s);
    EXPECT_GT(count_sent(MessageType::kSync), 0);
    for (const SentMessage& record : sent) {
      ASSERT_EQ(record.destination.interface_index,
                record.message.type == MessageType::kSignaling ? 1 : 2);
    }
  }
}

TEST_F(ClientIdentity, LinkLocalAddressIsAnotherClientOnEachInterface) {
  config.max_clients_per_address = 1;
  config.allowed_networks = {{.prefix_length = 0}};
  server.reconfigure(config);
  for (const std::uint32_t interface_index : {1, 2}) {
    deliver_on_interface(interface_index, make_signaling(NegotiationAction::kRequest),
                         {{0xFE, 0x80}});
  }
  EXPECT_EQ(get_client_count(), 2);
}

TEST_F(ClientIdentity, AddressLimitCoversAllAddressesOfTheServer) {
  config.max_clients_per_address = 2;
  server.reconfigure(config);
  Endpoint source = make_endpoint(1);
  for (source.local_address_index = 1; source.local_address_index <= 3;
       ++source.local_address_index) {
    deliver_on_interface(1, make_signaling(NegotiationAction::kRequest), source);
  }
  EXPECT_EQ(get_client_count(), 2);
}

TEST_F(ClientIdentity, CancelOfAStandardClientNeedsItsPortAndACurrentSequenceId) {
  for (const std::uint16_t udp_port : {320, 50'000}) {
    Message request = make_signaling(NegotiationAction::kRequest);
    request.sequence_id = 3;
    deliver_from_port(udp_port, request);
    Message cancel = make_signaling(NegotiationAction::kCancel);
    cancel.sequence_id = 2;
    deliver_from_port(udp_port, cancel);
    EXPECT_EQ(get_client_count(), 1);
    deliver_from_port(udp_port, request);
    cancel.sequence_id = 4000;
    deliver_from_port(40'000, cancel);
    EXPECT_EQ(get_client_count(), 1);
    deliver_from_port(udp_port, cancel);
    EXPECT_EQ(get_client_count(), 0);
  }
}

/// Returns a message as a third party signs it: without proof that it is fresh.
Message make_signed_signaling(NegotiationAction action) {
  Message message = make_signaling(action);
  message.key_id = 1;
  return message;
}

TEST_F(ClientIdentity, RecordedCancelDoesNotEvictAClientThatKeepsSendingRequests) {
  deliver_from_port(320, make_signed_signaling(NegotiationAction::kRequest));
  deliver_from_port(320, make_signed_signaling(NegotiationAction::kCancel));
  for (int index = 0; index < 10; ++index) {
    run_for(1s);
    deliver_from_port(319, {.type = MessageType::kDelayReq});
  }
  EXPECT_EQ(count_sent(MessageType::kDelayResp), 10);
  EXPECT_NEAR(count_sent(MessageType::kSync), 160, 1);
}

TEST_F(ClientIdentity, SignedCancelEndsTheGrantsOfASilentClientAndNotifiesIt) {
  deliver_from_port(320, make_signed_signaling(NegotiationAction::kRequest));
  deliver_from_port(320, make_signed_signaling(NegotiationAction::kCancel));
  EXPECT_TRUE(sent.back().message.has_action(NegotiationAction::kAcknowledgeCancel));
  run_for(2s);
  EXPECT_EQ(get_client_count(), 0);
  EXPECT_EQ(sent.back().message.negotiations, make_server_cancellations());
}

class PartialCancel : public ClientIdentity {
 protected:
  void deliver_signaling(NegotiationAction action, MessageType type) {
    Message message = make_signed_signaling(action);
    for (const NegotiationTlv& negotiation : std::exchange(message.negotiations, {})) {
      if (negotiation.message_type == type) message.negotiations.push_back(negotiation);
    }
    deliver_from_port(320, message);
  }

  /// Clears `sent`, and sends 16 Delay_Req in 4 s.
  void run_exchanges() {
    sent.clear();
    for (int index = 0; index < 16; ++index) {
      run_for(250ms);
      deliver_from_port(319, {.type = MessageType::kDelayReq});
    }
  }

  void expect_cancel_and_recovery(MessageType cancelled_type, MessageType retained_type) {
    deliver_from_port(320, make_signed_signaling(NegotiationAction::kRequest));
    deliver_signaling(NegotiationAction::kCancel, cancelled_type);
    run_exchanges();
    EXPECT_TRUE(std::ranges::any_of(sent, [](const auto& packet) {
      return packet.message.has_action(NegotiationAction::kCancel);
    })) << "after a replayed CANCEL, the client must learn that it has to request again";
    run_exchanges();
    EXPECT_EQ(count_sent(cancelled_type), 0);
    EXPECT_GT(count_sent(retained_type), 0);
    EXPECT_EQ(count_sent(MessageType::kDelayResp), 16);
    deliver_signaling(NegotiationAction::kRequest, cancelled_type);
    run_exchanges();
    EXPECT_GT(count_sent(cancelled_type), 0);
  }
};

TEST_F(PartialCancel, EndsSyncWhileDelayReqContinues) {
  expect_cancel_and_recovery(MessageType::kSync, MessageType::kAnnounce);
}

TEST_F(PartialCancel, EndsAnnounceWhileDelayReqContinues) {
  expect_cancel_and_recovery(MessageType::kAnnounce, MessageType::kSync);
}

TEST_F(PartialCancel, IsNotPostponedByImplicitGrants) {
  request_payload.resize(44);
  deliver_signaling(NegotiationAction::kRequest, MessageType::kAnnounce);
  run_exchanges();
  ASSERT_GT(count_sent(MessageType::kDelayResp), 0);
  deliver_signaling(NegotiationAction::kCancel, MessageType::kAnnounce);
  run_exchanges();
  run_exchanges();
  EXPECT_EQ(count_sent(MessageType::kAnnounce), 0);
}

TEST_F(ClientIdentity, RequestOverridesAnEarlierSignedCancel) {
  for (const auto action :
       {NegotiationAction::kRequest, NegotiationAction::kCancel, NegotiationAction::kRequest})
    deliver_from_port(320, make_signed_signaling(action));
  run_for(5s);
  EXPECT_NEAR(count_sent(MessageType::kSync), 80, 1);
}

TEST_F(ClientIdentity, RecordedRequestFromAnotherPortMovesOnlyAnIdleClient) {
  const Message request = make_signed_signaling(NegotiationAction::kRequest);
  deliver_from_port(320, request);
  deliver_from_port(5001, request);
  run_for(11s);
  expect_destination_ports(319, 320);
  sent.clear();
  deliver_from_port(5001, request);
  run_for(2s);
  expect_destination_ports(5000, 5001);
}

TEST_F(ClientIdentity, CancelFromTheServerOfARelayLeavesTheGrantsOfThatRelay) {
  deliver_from_port(320, make_signaling(NegotiationAction::kRequest, kActiveRelay));
  Message cancel = make_signaling(NegotiationAction::kCancel, kStandbyRelay);
  cancel.target_port = kServerPort;
  deliver_from_port(320, cancel);
  EXPECT_EQ(get_client_count(), 1);
}

}  // namespace
}  // namespace synctree::samples
