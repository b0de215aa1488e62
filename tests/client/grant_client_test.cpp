#include "ptp/unicast/grant_client.hpp"

#include <gtest/gtest.h>

#include "tests/wire/sample_messages.hpp"

namespace synctree::samples {
namespace {

class GrantClientTest : public testing::Test {
 protected:
  /// Grants what the client requests for `rate_hz`. Returns the interval of Delay_Resp.
  Duration negotiate_rate(double rate_hz, std::optional<SessionTlv> session) {
    for (int index = 0; index < 2; ++index) {
      client.maintain_grants(now += 1s, {rate_hz, 60s, {.is_relay = true, .is_standby = true}},
                             false);
    }
    Message message;
    EXPECT_TRUE(decode_message(sink.payload, message));
    message.session = session;
    for (NegotiationTlv& tlv : message.negotiations) tlv.action = NegotiationAction::kGrant;
    client.handle_signaling(now, message);
    return to_period(message.negotiations.at(2).log_interval);
  }

  MonotonicTime now;
  LastPacketSink sink;
  MessagePort port{{.identity = kClientPort.clock_identity}, sink};
  GrantClient client{make_endpoint(1), port, 1};
};

TEST_F(GrantClientTest, StatesTheIntervalOfASlowStandbyToASynctreeServer) {
  negotiate_rate(0.09, SessionTlv{});
  EXPECT_EQ(negotiate_rate(0.09, SessionTlv{}), 8s);
}

TEST_F(GrantClientTest, RequestsTheLeastRateOfTheProfileFromAThirdParty) {
  negotiate_rate(0.09, std::nullopt);
  EXPECT_EQ(negotiate_rate(0.09, std::nullopt), 1s);
}

TEST_F(GrantClientTest, ObeysTheNewestRateLimitDownToTheMinimum) {
  const auto receive_limit = [&](RateLimit limit) {
    const Bytes payload(kEventMessageSize);
    EXPECT_EQ(
        client.admit_message(now, {.payload = payload}, {.reply = ReplyTlv{.rate_limit = limit}}),
        Admission::kAccepted);
  };
  negotiate_rate(16, SessionTlv{});
  receive_limit(RateLimit::from_rate_hz(4));
  EXPECT_EQ(client.limit_rate(16), 4);
  EXPECT_EQ(client.limit_rate(1), 1);
  receive_limit({1});
  EXPECT_EQ(client.limit_rate(16), kMinLimitedRateHz);
  negotiate_rate(32, SessionTlv{});  // A grant without a limit, as from release 0.7.0.
  EXPECT_EQ(client.limit_rate(64), 32);
}

TEST_F(GrantClientTest, LateGrantOfAnEarlierRateDoesNotPostponeTheNewRate) {
  negotiate_rate(16, SessionTlv{});
  Message late_grant;
  ASSERT_TRUE(decode_message(sink.payload, late_grant));
  for (NegotiationTlv& tlv : late_grant.negotiations) tlv.action = NegotiationAction::kGrant;
  negotiate_rate(64, SessionTlv{});
  client.handle_signaling(now, late_grant);

  sink.payload = {};
  client.maintain_grants(now += 1s, {64, 60s, {.is_relay = true, .is_standby = true}}, false);
  ASSERT_FALSE(sink.payload.empty());
  negotiate_rate(64, SessionTlv{});
  EXPECT_EQ(client.limit_rate(64), 64);
}

TEST_F(GrantClientTest, LateGrantOfAResumeRequestKeepsTheAnnouncePeriod) {
  Message answer;
  for (int index = 0; index < 10; ++index) {
    client.maintain_grants(now += 1s, {16, 60s}, true);
    if (index == 0) continue;  // The first request has a random delay.
    answer = {};
    ASSERT_TRUE(decode_message(sink.payload, answer));
    answer.session.reset();
    for (NegotiationTlv& tlv : answer.negotiations) tlv.action = NegotiationAction::kGrant;
    client.handle_signaling(now, answer);
  }
  answer.negotiations = {{NegotiationAction::kGrant, MessageType::kAnnounce, 3, 60}};
  client.handle_signaling(now, answer);
  EXPECT_EQ(client.get_announce_period(), 125ms);
}

TEST_F(GrantClientTest, IgnoresTheCancelThatItsServerSendsAsAClient) {
  negotiate_rate(16, SessionTlv{});
  Message cancel = make_signaling(NegotiationAction::kCancel);
  client.handle_signaling(now, cancel);
  EXPECT_TRUE(client.is_granted(now));
  cancel.target_port = kClientPort;
  client.handle_signaling(now, cancel);
  EXPECT_FALSE(client.is_granted(now));
}

}  // namespace
}  // namespace synctree::samples
