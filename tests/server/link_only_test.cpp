// What a relay that is not serving sends to each kind of client.
#include "tests/server/server_harness.hpp"

namespace synctree::samples {
namespace {

constexpr SessionTlv kShortClient{.short_exchange = true, .accepts_link_only = true};
constexpr SessionTlv kStandardExchangeClient{.is_relay = true, .accepts_link_only = true};

class LinkOnlyTest : public ServerTest {
 protected:
  LinkOnlyTest() {
    snapshot.link = snapshot.status.get_link_status();
    set_serving(false);
  }
};

TEST_F(LinkOnlyTest, SendsRawTimestampsWithoutTimeInBothExchanges) {
  ASSERT_EQ(request_grants(1, kShortClient), 60);
  ASSERT_EQ(request_grants(2, kStandardExchangeClient), 60);
  for (const std::uint32_t client : {1, 2}) {
    const SentMessage* reply = send_delay_req(client, 0);
    ASSERT_NE(reply, nullptr);
    EXPECT_EQ(reply->message.link, snapshot.link);
  }
  run_for(2s);
  EXPECT_EQ(count_sent(MessageType::kFollowUp, 1), 1);
  EXPECT_GT(count_sent(MessageType::kFollowUp, 2), 24);
  EXPECT_EQ(count_sent(MessageType::kAnnounce), 0);
  for (const SentMessage& record : sent) {
    EXPECT_EQ(record.message.timestamp, ReferenceTime{});
    EXPECT_FALSE(record.message.status);
  }
}

TEST_F(LinkOnlyTest, ContinuesTheGrantIntoService) {
  request_grants(1, kShortClient);
  send_delay_req(1, 1);
  run_for(100ms);
  set_serving(true);
  const SentMessage* reply = send_delay_req(1, 2);
  ASSERT_NE(reply, nullptr);
  EXPECT_TRUE(reply->message.status);
  EXPECT_FALSE(reply->message.link);
  EXPECT_TRUE(reply->message.reply.value().previous_transmit_time);
}

TEST_F(LinkOnlyTest, DeniesEveryClientThatDoesNotAsk) {
  EXPECT_EQ(request_grants(1, kStandardClient), 0);
  EXPECT_EQ(request_grants(2, kActiveRadio), 0);
  EXPECT_EQ(request_grants(3, SessionTlv{.has_version_2 = false, .accepts_link_only = true}), 0);
  EXPECT_EQ(get_client_count(), 0);
}

TEST_F(LinkOnlyTest, StopsOnceTheClientNoLongerAsks) {
  request_grants(1, kStandardExchangeClient);
  EXPECT_EQ(request_grants(1, SessionTlv{.has_version_2 = false}), 0);
  EXPECT_EQ(send_delay_req(1, 1), nullptr);
  run_for(2s);
  EXPECT_EQ(count_sent(MessageType::kSync), 0);
}

TEST_F(LinkOnlyTest, IsNotOfferedWithoutALinkStatus) {
  snapshot.link.reset();
  set_serving(false);
  EXPECT_EQ(request_grants(1, kShortClient), 0);
}

}  // namespace
}  // namespace synctree::samples
