#include "ptp/session/exchange_matcher.hpp"
#include "tests/server/server_harness.hpp"

namespace synctree::samples {
namespace {

using StandardExchange = ServerTest;
using ShortExchange = ServerTest;

TEST_F(StandardExchange, SendsEveryGrantedRate) {
  for (std::uint32_t exponent = 0; exponent <= 7; ++exponent) {
    request_grants(exponent, kStandardClient, static_cast<std::int8_t>(-exponent));
  }
  run_for(8s);
  for (std::uint32_t exponent = 0; exponent <= 7; ++exponent) {
    EXPECT_EQ(count_sent(MessageType::kSync, exponent), 8 << exponent);
    EXPECT_EQ(count_sent(MessageType::kFollowUp, exponent), 8 << exponent);
    EXPECT_EQ(count_sent(MessageType::kAnnounce, exponent), 8);
  }
}

TEST_F(StandardExchange, SpreadsSimultaneousClientsOverThePeriod) {
  for (std::uint32_t client = 0; client < 1000; ++client) request_grants(client, kStandardClient);
  run_for(125ms + kDitherRange);
  std::map<Duration, int> batch_sizes;
  for (const SentMessage& record : sent) {
    if (record.message.type == MessageType::kSync) ++batch_sizes[record.time - record.time % 1ms];
  }
  EXPECT_GE(count_sent(MessageType::kSync), 2000);
  EXPECT_LE(count_sent(MessageType::kSync), 2100);
  for (const auto& [time, batch_size] : batch_sizes) EXPECT_LT(batch_size, 3 * 16);
}

TEST_F(StandardExchange, SkipsTheMessagesMissedInAStall) {
  request_grants(1, kStandardClient);
  now += 5s;
  run_for(1s);
  EXPECT_EQ(count_sent(MessageType::kSync), 17);
}

TEST_F(ServerTest, DropsRequestsThatWereQueuedDuringAPause) {
  request_grants(1, kStandardClient);
  request_grants(2, kActiveRadio);
  now += 5s;
  for (const std::uint32_t client : {1, 2}) {
    std::uint16_t sequence_id = 0;
    for (queueing_time = 5s; queueing_time >= 0s; queueing_time -= 50ms) {
      EXPECT_EQ(send_delay_req(client, ++sequence_id) != nullptr, queueing_time <= 250ms);
    }
  }
}

TEST_F(StandardExchange, AddsTlvsOnlyForSynctreeClients) {
  request_grants(1, kStandardClient);
  request_grants(2, SessionTlv{});
  run_for(1s);
  send_delay_req(1, 7);
  send_delay_req(2, 7);
  ASSERT_EQ(count_sent(MessageType::kDelayResp), 2);
  for (const auto& [destination, time, token, payload, message] : sent) {
    const bool is_synctree = destination == make_endpoint(2);
    if (message.type == MessageType::kSync) {
      EXPECT_EQ(payload.size(), is_synctree ? kEventMessageSize : 44);
      EXPECT_TRUE(message.two_step);
    } else if (message.type == MessageType::kFollowUp || message.type == MessageType::kDelayResp) {
      EXPECT_EQ(message.timestamp, kTimestamp + time);
      EXPECT_EQ(message.raw_timestamp,
                is_synctree ? std::optional(RemoteTime{time}) : std::nullopt);
      EXPECT_EQ(message.status.has_value(), is_synctree && message.type == MessageType::kDelayResp);
    }
  }
}

TEST_F(StandardExchange, PermissiveServerSignsSyncOnlyForAClientThatSigns) {
  PortConfig port_config{.identity = kServerPort.clock_identity,
                         .authentication = make_authentication()};
  request_grants(1, kStandardClient);
  for (const auto& [enforce, key_id] : {std::pair{false, 0U}, {false, 1U}, {true, 0U}}) {
    port_config.authentication->enforce = enforce;
    port.reconfigure(port_config);
    deliver_message(1, {.type = MessageType::kDelayReq, .key_id = key_id});
    sent.clear();
    run_for(1s);
    const auto sync = std::ranges::find_if(sent, &SentMessage::token);
    ASSERT_NE(sync, sent.end());
    EXPECT_EQ(sync->payload.size(), enforce || key_id != 0 ? 70 : 44);
  }
}

TEST_F(StandardExchange, DelayRespEchoesTheRequest) {
  request_grants(1, kStandardClient);
  const Message& response = send_delay_req(1, 7, -300ns)->message;
  EXPECT_EQ(response.sequence_id, 7);
  EXPECT_EQ(response.correction_scaled_ns, -300 * 65536);
  EXPECT_EQ(response.target_port, (PortIdentity{1001, 1}));
}

TEST_F(StandardExchange, LimitsRepliesToTwiceTheGrantedRate) {
  request_grants(1, kStandardClient);
  for (std::uint16_t index = 0; index < 5000; ++index, now += 1ms) send_delay_req(1, index);
  EXPECT_NEAR(count_sent(MessageType::kDelayResp), 64 + 5 * 32, 1);
}

TEST_F(StandardExchange, DegradesAnnounceWhenDrainingOrStale) {
  request_grants(1, kStandardClient, 10);
  const auto get_announced_class = [&] {
    server.set_snapshot(snapshot);
    run_for(2s);
    return sent.back().message.grandmaster.quality.clock_class;
  };
  EXPECT_EQ(get_announced_class(), kClassLockedGrandmaster);
  snapshot.status.draining = true;
  EXPECT_EQ(get_announced_class(), kClassRelayOutOfSpecification);
  snapshot.status.draining = false;
  snapshot.status.chain_expiry = OscillatorTime{now};
  EXPECT_EQ(get_announced_class(), kClassRelayOutOfSpecification);
}

TEST_F(StandardExchange, SendsOnlyDenialsWhileNotServingAndKeepsGrants) {
  request_grants(1, kStandardClient);
  now += 1s;
  server.handle_timeout(get_instant());
  ASSERT_FALSE(pending_tokens.empty());
  set_serving(false);
  sent.clear();
  run_for(3s);
  EXPECT_EQ(send_delay_req(1, 1), nullptr);
  EXPECT_EQ(request_grants(1, kStandardClient), 0);
  EXPECT_EQ(request_grants(2, kActiveRelay), 0);
  EXPECT_EQ(sent.size(), 2);
  set_serving(true);
  run_for(1s);
  EXPECT_EQ(count_sent(MessageType::kFollowUp), 16);
  EXPECT_NE(send_delay_req(1, 2), nullptr);
}

TEST_F(ShortExchange, SendsNoStreamExceptAnnounceToRelays) {
  request_grants(1, kActiveRadio);
  request_grants(2, kActiveRelay);
  sent.clear();
  run_for(5s);
  EXPECT_EQ(count_sent(MessageType::kAnnounce, 2), 5);
  EXPECT_EQ(sent.size(), 5);
}

TEST_F(ShortExchange, ReplyCarriesThePreviousTransmitTime) {
  EXPECT_EQ(send_delay_req(1, 0xFFFE), nullptr);
  request_grants(1, kActiveRadio);
  const ReplyTlv first = send_delay_req(1, 0xFFFF)->message.reply.value();
  EXPECT_FALSE(first.previous_transmit_time);
  run_for(60ms);
  const Message& reply = send_delay_req(1, 0, 300ns)->message;
  EXPECT_EQ(reply.type, MessageType::kSync);
  EXPECT_EQ(reply.sequence_id, 0);
  EXPECT_EQ(reply.reply, (ReplyTlv{RemoteTime{now - 300ns}, RemoteTime{now - 60ms}, 0xFFFF, 320ns,
                                   first.generation}));
  EXPECT_EQ(reply.status, snapshot.status);
}

// A second reply could overtake the first, whose transmit time the client then pairs with it.
TEST_F(ShortExchange, AnswersADuplicatedRequestOnce) {
  request_grants(1, kActiveRadio);
  EXPECT_NE(send_delay_req(1, 0xFFFF)->token, 0);
  EXPECT_EQ(send_delay_req(1, 0xFFFF), nullptr);
  EXPECT_NE(send_delay_req(1, 1)->token, 0);
  EXPECT_EQ(send_delay_req(1, 0xFFFF), nullptr);
  EXPECT_EQ(send_delay_req(1, 0)->token, 0) << "reordered";
  EXPECT_EQ(send_delay_req(1, 0), nullptr);
  EXPECT_NE(send_delay_req(1, 200)->token, 0);
  EXPECT_EQ(send_delay_req(1, 1), nullptr);
}

TEST_F(ShortExchange, StampsALateDuplicateOnlyAfterTheClientHasRestarted) {
  request_grants(1, kActiveRadio);
  EXPECT_NE(send_delay_req(1, 5)->token, 0);
  EXPECT_NE(send_delay_req(1, 6)->token, 0);
  for (const std::uint16_t sequence_id : {6, 5, 6}) {
    run_for(3s);
    request_grants(1, kActiveRadio);
    EXPECT_EQ(send_delay_req(1, sequence_id)->token, 0);
  }
  signaling_sequence_id += 5000;
  request_grants(1, kActiveRadio);
  EXPECT_NE(send_delay_req(1, 0)->token, 0);
}

TEST(DuplicatedRequest, ClientNeverPairsTheTransmitTimeOfALostSecondReply) {
  const std::vector<std::function<void(ServerHarness&)>> history_losses{
      [](ServerHarness& harness) { harness.server.cancel_grants(); },
      [](ServerHarness& harness) { harness.signaling_sequence_id -= 100; },
      [](ServerHarness& harness) { harness.send_delay_req(1, 1); }};
  for (const auto& lose_history : history_losses) {
    ServerHarness harness;
    ExchangeMatcher matcher;
    const auto count_downstream_samples = [&](std::uint16_t sequence_id) {
      matcher.add_request(MonotonicTime{harness.now}, sequence_id);
      const Message reply = harness.send_delay_req(1, sequence_id)->message;
      return matcher.add_reply(reply, OscillatorTime{harness.now}).size();
    };
    harness.request_grants(1, kActiveRadio);
    EXPECT_EQ(count_downstream_samples(1000), 0);
    harness.pending_tokens.clear();
    lose_history(harness);
    harness.request_grants(1, kActiveRadio);
    harness.run_for(10ms);
    ASSERT_NE(harness.send_delay_req(1, 1000), nullptr);
    harness.run_for(10ms);
    EXPECT_EQ(count_downstream_samples(1001), 0);
    harness.run_for(10ms);
    EXPECT_EQ(count_downstream_samples(1002), 1);
  }
}

TEST_F(ShortExchange, ServesAPromotedClientBeforeItsRequestArrives) {
  request_grants(1, kStandbyRadio, 0);
  for (std::uint16_t index = 0; index < 2000; ++index) {
    ASSERT_NE(send_delay_req(1, index), nullptr);
    run_for(to_period(-7));
  }
}

TEST_F(ShortExchange, DiscardsTimestampsOfAnEarlierOscillatorEpoch) {
  request_grants(1, kActiveRadio);
  request_grants(2, kActiveRadio);
  send_delay_req(1, 1);
  deliver_timestamps();
  send_delay_req(2, 1);
  ++snapshot.status.oscillator_epoch;
  server.set_snapshot(snapshot);
  deliver_timestamps();
  EXPECT_FALSE(send_delay_req(1, 2)->message.reply->previous_transmit_time);
  EXPECT_FALSE(send_delay_req(2, 2)->message.reply->previous_transmit_time);
}

TEST_F(ShortExchange, LateTimestampDoesNotReachTheNextUserOfASlot) {
  set_max_clients(1);
  request_grants(1, kActiveRadio);
  send_delay_req(1, 1);
  request_grants(2, kActiveRelay);
  deliver_timestamps();
  EXPECT_FALSE(send_delay_req(2, 2)->message.reply->previous_transmit_time);
}

}  // namespace
}  // namespace synctree::samples
