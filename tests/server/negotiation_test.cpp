#include "tests/server/server_harness.hpp"

// RapidCheck's adapter must follow GoogleTest.
#include <rapidcheck/gtest.h>

namespace synctree::samples {
namespace {

using Negotiation = ServerTest;
using Admission = ServerTest;

constexpr std::array kSessionsByRank{kStandbyRadio, kActiveRadio, kStandbyRelay, kActiveRelay};

TEST_F(Negotiation, AnswersAllRequestsInOneMessage) {
  request_grants(1, kActiveRelay);
  ASSERT_EQ(sent.size(), 1);
  const Message& response = sent[0].message;
  EXPECT_EQ(response.negotiations, make_signaling(NegotiationAction::kGrant).negotiations);
  EXPECT_EQ(response.session, kActiveRelay);
  EXPECT_EQ(response.sequence_id, signaling_sequence_id);
  EXPECT_EQ(response.target_port, (PortIdentity{1001, 1}));
}

TEST_F(Negotiation, DeniesUnsupportedRequestsAndLimitsTheDuration) {
  EXPECT_EQ(request_grants(1, kActiveRadio, -8), 0);
  EXPECT_EQ(request_grants(2, kActiveRadio, 11), 0);
  EXPECT_EQ(request_grants(3, kActiveRadio, -7, UINT32_MAX), 1000);
  constexpr MessageType kPeerDelayResp{3};
  deliver_message(4, {.type = MessageType::kSignaling,
                      .negotiations = {{NegotiationAction::kRequest, kPeerDelayResp, 0, 60}}});
  EXPECT_EQ(sent.back().message.negotiations.at(0),
            (NegotiationTlv{NegotiationAction::kGrant, kPeerDelayResp}));
}

TEST_F(Negotiation, IgnoresOtherNetworks) {
  config.allowed_networks = {{make_endpoint(8).address, 125}};
  server.reconfigure(config);
  request_grants(7, kActiveRadio);
  request_grants(16, kActiveRadio);
  EXPECT_TRUE(sent.empty());
  EXPECT_EQ(request_grants(15, kActiveRadio), 60);
}

TEST_F(Negotiation, AcknowledgesCancelAndFreesTheSlot) {
  request_grants(1, kStandardClient);
  Message cancel = make_signaling(NegotiationAction::kCancel);
  cancel.sequence_id = ++signaling_sequence_id;
  deliver_message(1, cancel);
  EXPECT_EQ(sent.back().message.negotiations,
            make_signaling(NegotiationAction::kAcknowledgeCancel).negotiations);
  EXPECT_EQ(get_client_count(), 0);
  EXPECT_EQ(server.get_next_timeout(), MonotonicTime::max());
}

TEST_F(Negotiation, StopsAtExpiryUnlessRenewed) {
  request_grants(1, kStandardClient, -4, 5);
  request_grants(2, kStandardClient, -4, 5);
  run_for(3s);
  request_grants(2, kStandardClient, -4, 5);
  run_for(20s);
  EXPECT_NEAR(count_sent(MessageType::kSync, 1), 5 * 16, 1);
  EXPECT_NEAR(count_sent(MessageType::kSync, 2), 8 * 16, 1);
  EXPECT_EQ(get_client_count(), 0);
}

TEST_F(Negotiation, SilentStandardClientGetsOneSyncASecondUntilItsNextDelayReq) {
  EXPECT_EQ(request_grants(1, kStandardClient, -7, 3600), 300);
  run_for(10s + 10ms);
  sent.clear();
  run_for(100s);
  EXPECT_NEAR(count_sent(MessageType::kSync), 100, 1);
  EXPECT_EQ(server.get_counters().active_client_count, 0);
  sent.clear();
  EXPECT_NE(send_delay_req(1, 1), nullptr);
  run_for(1s);
  EXPECT_NEAR(count_sent(MessageType::kSync), 128, 1);
  EXPECT_EQ(server.get_counters().active_client_count, 1);
}

TEST_F(Negotiation, OneWayClientGetsTheLeastGrantOfTheProfileInFull) {
  deliver_message(1,
                  {.type = MessageType::kSignaling,
                   .negotiations = {{NegotiationAction::kRequest, MessageType::kSync, -4, 300}}});
  EXPECT_EQ(sent.back().message.negotiations.at(0).duration_s, 60);
  run_for(300s);
  EXPECT_NEAR(count_sent(MessageType::kSync), 60 * 16, 1);
}

TEST_F(Negotiation, NoRequestForDelayRespProlongsSyncAtTheFullRate) {
  using enum NegotiationAction;
  constexpr MessageType kType = MessageType::kDelayResp;
  for (const auto& [tlv, max_duration] : {std::pair{NegotiationTlv{kRequest, kType, -7, 1}, 60s},
                                          {{kRequest, kType, -8, 300}, 60s},
                                          {{kRequest, kType, 10, 300}, 10s},
                                          {{kCancel, kType}, 60s}}) {
    server.cancel_grants();
    Message request = make_signaling(kRequest, kStandardClient, -7, 300);
    if (tlv.action == kRequest) request.negotiations.pop_back();
    request.negotiations.push_back(tlv);
    deliver_message(1, request);
    run_for(max_duration + 10ms);
    sent.clear();
    run_for(10s);
    EXPECT_LE(count_sent(MessageType::kSync), 11) << int{tlv.log_interval};
  }
}

TEST_F(Negotiation, StandardClientGetsNoDenialOfItsRateFromAServerThatIsNotServing) {
  set_serving(false);
  request_grants(1, kStandardClient);
  EXPECT_EQ(sent.at(0).message.negotiations, make_server_cancellations());
  request_grants(2, kActiveRadio);
  EXPECT_EQ(sent.at(1).message.negotiations,
            make_signaling(NegotiationAction::kGrant, {}, -4, 0).negotiations);
  EXPECT_EQ(server.get_counters().denial_count, 2);
}

// ptp4l requests Sync one query interval after Announce. It renews at the first query after 75% of
// its shortest grant.
TEST(Ptp4lSchedule, LosesNoMessageInThirtyMinutesAtAnyQueryInterval) {
  for (int log_query_interval = 0; log_query_interval <= 4; ++log_query_interval) {
    ServerHarness harness;
    const int query_interval_s = 1 << log_query_interval;
    int renewal_time_s = 0;
    double implicit_sync_count = 0;
    for (int time_s = 0; time_s < 1800; ++time_s, harness.run_for(1s)) {
      if (time_s > 0) harness.send_delay_req(1, 0);
      const bool is_renewal = time_s >= renewal_time_s;
      if (time_s % query_interval_s != 0 || (!is_renewal && time_s > query_interval_s)) continue;
      Message request = make_signaling(NegotiationAction::kRequest, kStandardClient, -4, 3600);
      if (time_s == 0) request.negotiations.resize(1);
      if (time_s == query_interval_s) {
        request.negotiations.erase(request.negotiations.begin());
        implicit_sync_count = static_cast<double>(harness.count_sent(MessageType::kSync));
      }
      harness.deliver_message(1, request);
      const auto duration_s =
          static_cast<int>(harness.sent.back().message.negotiations[0].duration_s);
      if (is_renewal) renewal_time_s = time_s + duration_s * 3 / 4;
    }
    EXPECT_NEAR(harness.count_sent(MessageType::kAnnounce), 1800, 1);
    EXPECT_NEAR(harness.count_sent(MessageType::kSync),
                implicit_sync_count + (1800 - query_interval_s) * 16, 1);
  }
}

TEST_F(Negotiation, OneSynctreeRequestCausesNoMessageAfterTenSeconds) {
  const Duration start_time = now;
  request_grants(2, SessionTlv{}, -7, UINT32_MAX);
  request_grants(3, kActiveRelay, 10, UINT32_MAX);
  run_for(2000s);
  EXPECT_LE(sent.back().time, start_time + 10s);
  EXPECT_EQ(get_client_count(), 0);
}

TEST_F(Negotiation, GrantsOfASilentStandardClientGrowWithEachRenewal) {
  std::vector<std::uint32_t> durations_s;
  for (int index = 0; index < 4; ++index) {
    durations_s.push_back(request_grants(1, kStandardClient, 0, 3600));
    run_for(750ms * durations_s.back());
  }
  EXPECT_EQ(durations_s, (std::vector<std::uint32_t>{300, 750, 1000, 1000}));
}

TEST_F(Negotiation, LateStandbyRequestDoesNotUndoAPromotion) {
  signaling_sequence_id = 0;
  request_grants(1, kActiveRadio);
  signaling_sequence_id = 0xFFFE;
  request_grants(1, kStandbyRadio, -1);
  EXPECT_EQ(server.get_counters().active_client_count, 1);
  EXPECT_EQ(server.list_clients(get_instant()).at(0).rate_hz, 16);
}

Message make_probe(std::uint16_t sequence_id) {
  return {.type = MessageType::kSignaling,
          .sequence_id = sequence_id,
          .negotiations = {{NegotiationAction::kRequest, MessageType::kAnnounce, 0, 60}}};
}

TEST_F(Negotiation, ProbeLeavesTheSessionOfASynctreeClient) {
  signaling_sequence_id = 100;
  ASSERT_GT(request_grants(1, kActiveRadio), 0);
  for (const std::uint16_t sequence_id : {50, 100, 102}) {
    deliver_message(1, make_probe(sequence_id));
    run_for(2s);
    const SentMessage* reply = send_delay_req(1, sequence_id);
    ASSERT_NE(reply, nullptr) << sequence_id;
    EXPECT_EQ(reply->payload.size(), kEventMessageSize);
  }
  EXPECT_EQ(count_sent(MessageType::kSignaling), 1);
}

TEST_F(Negotiation, PaddedDelayReqAfterAProbeStartsNoUnpaddedSync) {
  deliver_message(1, make_probe(1));
  for (std::uint16_t sequence_id = 0; sequence_id < 20; ++sequence_id) {
    send_delay_req(1, sequence_id);
    run_for(250ms);
  }
  EXPECT_EQ(count_sent(MessageType::kAnnounce), 5);
  EXPECT_EQ(count_sent(MessageType::kSync), 0);
}

TEST_F(Negotiation, StandardClientReplacesASynctreeClientAfterItsIdleTimeout) {
  ASSERT_GT(request_grants(1, kActiveRelay), 0);
  request_payload.resize(44);
  for (std::uint16_t sequence_id = 0; sequence_id < 10; ++sequence_id) {
    EXPECT_EQ(request_grants(1, kStandardClient), 0);
    send_delay_req(1, sequence_id);
    run_for(1s);
  }
  EXPECT_GT(request_grants(1, kStandardClient), 0);
  EXPECT_NE(send_delay_req(1, 10), nullptr);
}

TEST_F(Negotiation, DeniedSyncInterruptsAnnounceSoThatPtp4lRequestsAgain) {
  EXPECT_EQ(request_grants(1, kStandardClient, -8), 0);
  run_for(5s);
  EXPECT_EQ(count_sent(MessageType::kAnnounce), 0);
  run_for(4s);
  EXPECT_GT(count_sent(MessageType::kAnnounce), 0);
}

TEST_F(Negotiation, UngrantedDelayReqStartsServiceAtItsRateUntilItStops) {
  request_payload.resize(44);
  Message request = make_signaling(NegotiationAction::kRequest, kStandardClient, -4, 60);
  request.negotiations.resize(1);
  ASSERT_EQ(request.negotiations[0].message_type, MessageType::kAnnounce);
  deliver_message(1, request);
  deliver_message(2, request);
  for (std::uint16_t sequence_id = 0; sequence_id < 4 * 33; ++sequence_id) {
    if (sequence_id == 4 * 3) sent.clear();
    send_delay_req(1, sequence_id);
    run_for(250ms);
  }
  EXPECT_EQ(count_sent(MessageType::kAnnounce, 1), 30);
  EXPECT_EQ(count_sent(MessageType::kDelayResp, 1), 4 * 30);
  EXPECT_NEAR(count_sent(MessageType::kSync, 1), 4 * 30, 1);
  EXPECT_EQ(count_sent(MessageType::kSync, 2), 0);
  run_for(14s);
  sent.clear();
  run_for(5s);
  EXPECT_EQ(count_sent(MessageType::kSync, 1), 0);
}

// ptp4l draws each interval uniformly from zero to twice its mean.
TEST(ImplicitGrant, HasTheMeanRateOfRandomRequests) {
  for (const auto& [rate_hz, warmup] : {std::pair{16, 1s}, {8, 20s}, {32, 10s}, {128, 10s}}) {
    for (int trial = 0; trial < 20; ++trial) {
      std::mt19937 random_engine(trial);
      ServerHarness harness;
      harness.request_payload.resize(44);
      Message request = make_probe(1);
      request.negotiations[0].log_interval = static_cast<std::int8_t>(-(trial % 4));
      harness.deliver_message(1, request);
      std::uniform_real_distribution interval_s{0.0, 2.0 / rate_hz};
      const auto send_requests = [&](Duration duration) {
        const Duration start_time = harness.now;
        while (harness.now < start_time + duration) {
          harness.send_delay_req(1, 0);
          harness.run_for(from_seconds(interval_s(random_engine)));
        }
        return to_seconds(harness.now - start_time);
      };
      send_requests(warmup + 70ms);
      harness.sent.clear();
      const double expected_count = rate_hz * send_requests(15s);
      ASSERT_NEAR(harness.count_sent(MessageType::kSync), expected_count, 2) << rate_hz;
    }
  }
}

TEST_F(Admission, PreemptsOnlyForAHigherRank) {
  set_max_clients(1);
  for (std::size_t holder = 0; holder < kSessionsByRank.size(); ++holder) {
    for (std::size_t requester = 0; requester < kSessionsByRank.size(); ++requester) {
      server.cancel_grants();
      request_grants(1, kSessionsByRank[holder]);
      if (kSessionsByRank[requester] == kActiveRadio) {  // It preempts only at a retry.
        request_grants(2, kActiveRadio);
        run_for(250ms);
      }
      sent.clear();
      EXPECT_EQ(request_grants(2, kSessionsByRank[requester]) > 0, requester > holder);
      EXPECT_EQ(sent[0].message.negotiations[0].action == NegotiationAction::kCancel,
                requester > holder);
      EXPECT_EQ(send_delay_req(1, 1) == nullptr, requester > holder);
    }
  }
}

TEST_F(Admission, StandbysArePromotedBeforeNewRadiosPreemptThem) {
  set_max_clients(2);
  for (int failure_index = 0; failure_index < 2; ++failure_index) {
    request_grants(1, kStandbyRadio);
    request_grants(2, kStandbyRadio);
    EXPECT_EQ(request_grants(3, kActiveRadio), 0);
    run_for(200ms);
    EXPECT_EQ(request_grants(4, kActiveRadio), 0);
    EXPECT_GT(request_grants(2, kActiveRadio), 0);
    run_for(50ms);
    EXPECT_GT(request_grants(3, kActiveRadio), 0);
    EXPECT_EQ(request_grants(4, kActiveRadio), 0);
    EXPECT_EQ(send_delay_req(1, 1), nullptr);
    EXPECT_NE(send_delay_req(2, 1), nullptr);
    run_for(60s);
  }
}

TEST_F(Admission, EarlierPreemptionDoesNotShortenTheDelayForPromotions) {
  set_max_clients(3);
  for (std::uint32_t client = 1; client <= 3; ++client) request_grants(client, kStandbyRadio);
  request_grants(4, kActiveRadio);
  run_for(250ms);
  ASSERT_GT(request_grants(4, kActiveRadio), 0);
  run_for(500ms);  // Then a neighbour fails.
  EXPECT_EQ(request_grants(5, kActiveRadio) + request_grants(6, kActiveRadio), 0);
  run_for(60ms);
  EXPECT_GT(request_grants(1, kActiveRadio), 0);
  EXPECT_GT(request_grants(2, kActiveRadio), 0);
  EXPECT_EQ(server.get_counters().preemption_count, 1);
}

TEST_F(Admission, RadiosThatAreAlreadyPreemptingWaitOnceForPromotions) {
  set_max_clients(5);
  for (std::uint32_t client = 1; client <= 5; ++client) request_grants(client, kStandbyRadio);
  EXPECT_EQ(request_grants(6, kActiveRadio) + request_grants(7, kActiveRadio), 0);
  run_for(250ms);
  ASSERT_GT(request_grants(6, kActiveRadio), 0);
  ASSERT_GT(request_grants(2, kActiveRadio), 0);  // A neighbour has failed.
  run_for(30ms);
  EXPECT_EQ(request_grants(7, kActiveRadio), 0);
  EXPECT_GT(request_grants(4, kActiveRadio), 0);
  run_for(220ms);
  EXPECT_GT(request_grants(3, kActiveRadio), 0);
  EXPECT_GT(request_grants(7, kActiveRadio), 0);
  EXPECT_EQ(server.get_counters().preemption_count, 2);
}

TEST_F(Admission, RequestFloodGetsFewDenialsAndGranteesKeepTheirRate) {
  set_max_clients(1);
  request_grants(1, kStandardClient);
  sent.clear();
  for (std::uint32_t client = 2; client < 100'002; ++client) {
    ASSERT_EQ(request_grants(client, kStandardClient), 0);
    run_for(10us);
  }
  EXPECT_NEAR(count_sent(MessageType::kSignaling), 6000, 10);
  EXPECT_NEAR(count_sent(MessageType::kFollowUp, 1), 16, 1);
  EXPECT_EQ(server.get_counters().denial_count, 100'000);
  EXPECT_GT(request_grants(1, kStandardClient), 0);
}

TEST_F(Admission, ReconfigurationCancelsExcludedClientsAndTheLowestRanks) {
  request_grants(1, kStandbyRadio);
  request_grants(2, kActiveRadio);
  request_grants(300, kActiveRelay);
  config.allowed_networks[0].prefix_length = 120;
  sent.clear();
  set_max_clients(1);
  EXPECT_EQ(count_sent(MessageType::kSignaling), 2);
  EXPECT_EQ(server.list_clients(get_instant()).at(0).endpoint, make_endpoint(2));
}

TEST_F(Admission, ReconfigurationAppliesRelayNetworksToGrantees) {
  const auto relay_networks = std::exchange(config.relay_networks, {});
  server.reconfigure(config);
  request_grants(1, kActiveRadio);
  request_grants(2, kActiveRelay);
  config.relay_networks = relay_networks;
  set_max_clients(1);
  EXPECT_EQ(server.list_clients(get_instant()).at(0).endpoint, make_endpoint(2));
}

TEST_F(Admission, DrainingServerAdmitsAClientAndAsksItToMove) {
  snapshot.status.draining = true;
  server.set_snapshot(snapshot);
  EXPECT_EQ(request_grants(1, kActiveRadio), 60);
  EXPECT_TRUE(send_delay_req(1, 1)->message.status->draining);
}

/// Applies the Signaling messages in `harness` to the clients' own view of their grants.
void update_expiries(ServerHarness& harness, std::map<Endpoint, Duration>& expiries) {
  for (const SentMessage& record : std::exchange(harness.sent, {})) {
    if (record.message.negotiations.empty()) continue;
    expiries[record.destination] = record.time + 1s * record.message.negotiations.back().duration_s;
  }
  std::erase_if(expiries, [&](const auto& entry) { return entry.second <= harness.now; });
}

RC_GTEST_PROP(GrantModel, ExactlyTheGranteesAreServedAndPromotionNeverFails, ()) {
  const auto draw_index = [](std::uint32_t count) {
    return *rc::gen::resize(100, rc::gen::inRange(0U, count));
  };
  ServerHarness harness;
  harness.set_max_clients(1 + draw_index(24));
  std::map<Endpoint, Duration> expiries;
  std::array<bool, 40> has_session{};
  for (std::uint16_t step = 0; step < 300; ++step) {
    const std::uint32_t client = draw_index(40);
    if (draw_index(8) == 0) {
      Message cancel = make_signaling(NegotiationAction::kCancel);
      cancel.sequence_id = ++harness.signaling_sequence_id;
      harness.deliver_message(client, cancel);
    } else {
      const auto session = draw_index(4) == 0 ? kStandardClient : kSessionsByRank.at(draw_index(4));
      const bool granted = harness.request_grants(client, session, -1, 1 + draw_index(9)) > 0;
      if (expiries.contains(make_endpoint(client))) {
        RC_ASSERT(granted == (session || !has_session.at(client)));
      } else if (expiries.size() < harness.config.max_clients) {
        RC_ASSERT(granted);
      }
      if (granted) has_session.at(client) = session.has_value();
    }
    harness.run_for(50ms + 1ms * draw_index(200));
    update_expiries(harness, expiries);
    RC_ASSERT(harness.get_client_count() == expiries.size());
    RC_ASSERT(expiries.size() <= harness.config.max_clients);
    const std::uint32_t probed = step % 40;
    RC_ASSERT((harness.send_delay_req(probed, step) != nullptr) ==
              expiries.contains(make_endpoint(probed)));
  }
}

}  // namespace
}  // namespace synctree::samples
