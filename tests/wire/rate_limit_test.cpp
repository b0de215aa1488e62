#include <gtest/gtest.h>

#include "tests/wire/sample_messages.hpp"

namespace synctree::samples {
namespace {

Message copy_through_codec(const Message& message) {
  MessageBuffer buffer;
  Message decoded;
  EXPECT_TRUE(decode_message(encode_message(message, buffer), decoded));
  return decoded;
}

TEST(RateLimit, RoundsDownAndKeepsPowersOfTwo) {
  for (const double rate_hz : {2.0, 16.0, 128.0})
    EXPECT_EQ(RateLimit::from_rate_hz(rate_hz).to_rate_hz(), rate_hz);
  EXPECT_NEAR(RateLimit::from_rate_hz(5.18).to_rate_hz(), 4.757, 0.001);
}

TEST(RateLimit, SurvivesEncodingInGrantsAndReplies) {
  for (std::uint8_t code = 0; code <= RateLimit::kMaxCode; ++code) {
    const SessionTlv session{.rate_need = code == 0 ? RateNeed::kHigh : RateNeed::kUnstated};
    const Message grant = copy_through_codec(
        {.type = MessageType::kSignaling, .session = session, .rate_limit = {code}});
    EXPECT_EQ(grant.session, session);
    EXPECT_EQ(grant.rate_limit.code, code);
    const ReplyTlv reply{.previous_transmit_time = RemoteTime{1s}, .rate_limit = {code}};
    EXPECT_EQ(copy_through_codec({.reply = reply}).reply, reply);
  }
}

}  // namespace
}  // namespace synctree::samples
