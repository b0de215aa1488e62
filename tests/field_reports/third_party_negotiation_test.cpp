// Negotiation with servers that behave as ptp4u, ptpd and routers do.
#include <set>

#include "tests/field_reports/third_party_network.hpp"

namespace synctree::test {
namespace {

class ThirdPartyNegotiation : public ThirdPartyTest {
 protected:
  /// The fastest and the slowest logInterMessagePeriod that the server grants.
  using RateLimits = std::map<MessageType, std::pair<int, int>>;

  void deny_other_rates(Message& message, const RateLimits& limits) {
    if (message.type == MessageType::kSignaling) ++request_count;
    for (const NegotiationTlv& request : std::exchange(message.negotiations, {})) {
      const auto [fastest, slowest] = limits.at(request.message_type);
      if (request.log_interval < fastest || request.log_interval > slowest) {
        network.inject_message(
            server, client,
            {.type = MessageType::kSignaling,
             .negotiations = {{NegotiationAction::kGrant, request.message_type}}});
      } else {
        granted_rates[request.message_type] = request.log_interval;
        message.negotiations.push_back(request);
      }
    }
  }

  void limit_rates(std::pair<int, int> announce, std::pair<int, int> sync,
                   std::pair<int, int> delay_resp) {
    const RateLimits limits{{MessageType::kAnnounce, announce},
                            {MessageType::kSync, sync},
                            {MessageType::kDelayResp, delay_resp}};
    edit_request = [this, limits](Message& message) {
      deny_other_rates(message, limits);
      return true;
    };
  }

  /// Covers several renewals.
  void expect_lasting_lock() {
    network.run_for(kRelockTimeout);
    request_count = 0;
    EXPECT_TRUE(network.holds_lock(client, server, 3 * client.config.grant_duration));
  }

  TestNetwork::Host& client = network.add_host(Role::kRadio, {0});
  std::map<MessageType, std::int8_t> granted_rates;
  int request_count = 0;
};

TEST_F(ThirdPartyNegotiation, ServerRejectsUnknownTlvsAndSendsFromEphemeralPorts) {
  edit_request = [](const Message& message) { return !message.session; };
  edit_response = [](InFlightPacket& packet, const Message&) {
    packet.source.event_port = packet.channel == Channel::kEvent ? 40'000 : 50'000;
    return true;
  };
  expect_lasting_lock();
}

// After its FAULTY state, ptp4l restarts its service timer only for an interval that it lacks.
TEST_F(ThirdPartyNegotiation, ServerResumesOnlyAtARequestForAnUnusedInterval) {
  std::set<int> used_intervals{3};  // Of another client.
  bool is_timer_running = true;
  edit_request = [&](const Message& message) {
    for (const NegotiationTlv& request : message.negotiations) {
      if (request.action != NegotiationAction::kRequest) continue;
      granted_rates[request.message_type] = request.log_interval;
      is_timer_running |= used_intervals.insert(request.log_interval).second;
    }
    return true;
  };
  edit_response = [&](const InFlightPacket&, const Message& message) {
    return is_timer_running || message.type == MessageType::kSignaling ||
           message.type == MessageType::kDelayResp;
  };
  expect_lasting_lock();
  const auto expected_rates = granted_rates;
  is_timer_running = false;
  expect_lasting_lock();
  EXPECT_EQ(granted_rates, expected_rates);
}

TEST_F(ThirdPartyNegotiation, LateGrantsOfTheInitialAnnounceRateDoNotReplaceThePreferredRate) {
  limit_rates({-3, 3}, {-7, 0}, {-7, 0});
  network.run_for(10s);
  granted_rates[MessageType::kAnnounce] = 0;
  for (int index = 0; index < 2; ++index) {
    network.inject_message(
        server, client,
        {.type = MessageType::kSignaling,
         .negotiations = {{NegotiationAction::kGrant, MessageType::kAnnounce, 0, 60}}});
  }
  network.run_for(1s);
  EXPECT_EQ(granted_rates[MessageType::kAnnounce], -3);
}

TEST_F(ThirdPartyNegotiation, RequestsForOverdueAnnouncesDoNotPostponeThePreferredRate) {
  limit_rates({0, 3}, {-7, 0}, {-7, 0});
  edit_response = [](const InFlightPacket&, const Message& message) {
    return message.type != MessageType::kAnnounce || message.sequence_id % 4 != 0;
  };
  network.run_for(kRelockTimeout);
  limit_rates({-3, 3}, {-7, 0}, {-7, 0});
  network.run_for(client.config.grant_duration);
  EXPECT_EQ(granted_rates[MessageType::kAnnounce], -3);
}

TEST_F(ThirdPartyNegotiation, OtherClockOnTheAddressOfTheServerIsIgnored) {
  ASSERT_TRUE(network.wait_for_lock(client, server, kFirstLockTimeout));
  edit_response = [&](InFlightPacket packet, Message message) {
    packet.source.event_port = 40'000;
    packet.delay += 1ms;
    message.source_port.clock_identity = 99;
    message.grandmaster.quality.clock_class = kClassFreeRunning;
    message.negotiations = {{NegotiationAction::kCancel, MessageType::kDelayResp}};
    packet.payload = samples::encode_bytes(message);
    network.inject_packet(packet);
    return true;
  };
  expect_lasting_lock();
}

TEST_F(ThirdPartyNegotiation, ServerAnswersOnlyTheFirstTlv) {
  edit_request = [](Message& message) {
    if (!message.negotiations.empty()) message.negotiations.resize(1);
    return true;
  };
  expect_lasting_lock();
  client.node->cancel_grants();
  client.node.reset();
  network.run_for(100ms);
  EXPECT_TRUE(server.node->list_clients(server.read_clocks()).empty());
}

TEST_F(ThirdPartyNegotiation, OnlyTheDeniedMessageTypeSlowsDown) {
  limit_rates({-3, 0}, {-7, 0}, {-1, 0});
  expect_lasting_lock();
  EXPECT_EQ(granted_rates[MessageType::kSync], -4);
  EXPECT_EQ(client.get_status().parents.at(0).rate_hz, 2);
}

TEST_F(ThirdPartyNegotiation, ServerHasTheDefaultRatesOfPtpd) {
  limit_rates({1, 4}, {0, 4}, {0, 4});
  expect_lasting_lock();
}

// ptpd can miss a timer signal. It then sends the Announce after the next message that it receives.
TEST_F(ThirdPartyNegotiation, ServerDefersAnnounceUntilItReceivesAMessage) {
  limit_rates({1, 4}, {0, 4}, {0, 4});
  network.run_for(kRelockTimeout);
  std::optional<InFlightPacket> deferred_packet;
  int announce_count = 0;
  edit_response = [&](const InFlightPacket& packet, const Message& message) {
    if (message.type != MessageType::kAnnounce || ++announce_count % 4 != 0) return true;
    deferred_packet = packet;
    deferred_packet->payload = samples::encode_bytes(message);
    return false;
  };
  // The next Delay_Req can be a second away, which is too late, so only Signaling counts here.
  edit_request = [&, apply_rate_limits = edit_request](Message& message) {
    if (message.type == MessageType::kSignaling && deferred_packet) {
      network.inject_packet(*deferred_packet);
      deferred_packet.reset();
    }
    return apply_rate_limits(message);
  };
  expect_lasting_lock();
  EXPECT_EQ(granted_rates[MessageType::kAnnounce], 1);
  EXPECT_LE(request_count, announce_count / 2);
}

TEST_F(ThirdPartyNegotiation, RouterGrantsOnlySlowAnnounceAndFastSync) {
  client.config.rate_hz = 2;
  client.start_node();
  limit_rates({1, 1}, {-6, -3}, {-6, -3});
  expect_lasting_lock();
  EXPECT_EQ(granted_rates[MessageType::kSync], -3);
  EXPECT_LE(request_count, 36);  // Two for each of at most six renewals of three grants.
}

TEST_F(ThirdPartyNegotiation, FullRateReturnsAfterTheServerHasDeniedEveryRate) {
  limit_rates({9, 9}, {9, 9}, {9, 9});
  expect_refusal(client, "denied");
  EXPECT_LE(request_count, 2 * (kRelockTimeout / 1s));
  limit_rates({-3, 4}, {-7, 4}, {-7, 4});
  expect_lasting_lock();
  EXPECT_EQ(granted_rates[MessageType::kAnnounce], -3);
  EXPECT_EQ(client.get_status().parents.at(0).rate_hz, 16);
}

TEST_F(ThirdPartyNegotiation, SynctreeServerThatReplacesAThirdPartyIsRecognized) {
  edit_request = [](const Message& message) { return !message.session; };
  ASSERT_TRUE(network.wait_for_lock(client, server, kFirstLockTimeout));
  EXPECT_TRUE(client.get_status().parents.at(0).third_party);
  network.message_filter = [](auto&, auto&) { return true; };
  server.start_node();
  expect_lasting_lock();
  EXPECT_FALSE(client.get_status().parents.at(0).third_party);
}

}  // namespace
}  // namespace synctree::test
