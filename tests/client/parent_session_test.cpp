#include "ptp/session/parent_session.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "ptp/unicast/grant_client.hpp"
#include "tests/wire/sample_messages.hpp"

namespace synctree::samples {
namespace {

ParentSession make_session(MessagePort& port) {
  const ParentConfig config{.endpoint = make_endpoint(1)};
  return {config, std::make_unique<GrantClient>(config.endpoint, port, 0), 1, 0};
}

IncomingPacket make_packet(OscillatorTime receive_time) {
  static constexpr std::array<std::uint8_t, 368> kPayload{};
  return {.payload = kPayload, .receive_time = receive_time};
}

TEST(ParentSession, UsesNoTransmitTimeOfARequestWithTwoDifferentReplies) {
  for (const Duration copy_delay : {0ms, 1ms}) {
    constexpr MonotonicTime kNow{10s};
    LastPacketSink sink;
    MessagePort port({.identity = kClientPort.clock_identity}, sink);
    ParentSession session = make_session(port);
    std::ignore =
        session.handle_message(kNow, {}, make_signaling(NegotiationAction::kGrant, SessionTlv{}));
    for (int index = 0; index < 2; ++index) session.send_requests(kNow, 1s, {.rate_hz = 16});
    const auto count_samples = [&](std::uint16_t sequence_id, const ReplyTlv& reply) {
      const Message message{.sequence_id = sequence_id, .reply = reply, .status = make_status()};
      return session.handle_message(kNow, make_packet(OscillatorTime{10s}), message).samples.size();
    };
    EXPECT_EQ(count_samples(0, {RemoteTime{5s}}), 0);
    EXPECT_EQ(count_samples(0, {RemoteTime{5s + copy_delay}}), 0);
    EXPECT_EQ(count_samples(1, {RemoteTime{5060ms}, RemoteTime{5002ms}, 0}),
              copy_delay == 0ms ? 1 : 0);
  }
}

TEST(ParentSession, IgnoresALateReplyToAnEarlierSession) {
  constexpr MonotonicTime kStartTime{10s};
  LastPacketSink sink;
  MessagePort port({.identity = kClientPort.clock_identity}, sink);
  ParentSession session = make_session(port);
  std::uint16_t sequence_id = 0;
  const auto is_reply_used = [&](Duration elapsed, Duration receive_time) {
    const MonotonicTime now = kStartTime + elapsed;
    std::ignore =
        session.handle_message(now, {}, make_signaling(NegotiationAction::kGrant, SessionTlv{}));
    session.send_requests(now, 1s, {.rate_hz = 16});
    const Message message{.sequence_id = sequence_id++,
                          .reply = ReplyTlv{RemoteTime{receive_time}},
                          .status = make_status()};
    return session.handle_message(now, make_packet(OscillatorTime{10s + elapsed}), message)
        .is_newest_reply;
  };
  EXPECT_TRUE(is_reply_used(0s, 500s));
  EXPECT_FALSE(is_reply_used(1s, 499s));
  EXPECT_TRUE(is_reply_used(2s, 502s));
  EXPECT_FALSE(is_reply_used(29s, 499s));
  // After a backward step without a new epoch, replies are accepted if it or the session's age
  // exceeds the lifetime of a packet.
  EXPECT_TRUE(is_reply_used(30s, 400s));
  EXPECT_TRUE(is_reply_used(61s, 399s));
}

TEST(ParentSession, KnownFailureUsesALateReplyThatPrecedesEveryTrueOne) {
  LastPacketSink sink;
  MessagePort port({.identity = kClientPort.clock_identity}, sink);
  const Message reply{.reply = ReplyTlv{RemoteTime{500s}}, .status = make_status()};
  const auto is_reply_used = [&](Duration start_time) {
    const MonotonicTime now{start_time};
    ParentSession session = make_session(port);
    std::ignore =
        session.handle_message(now, {}, make_signaling(NegotiationAction::kGrant, SessionTlv{}));
    session.send_requests(now, 1s, {.rate_hz = 16});
    return session.handle_message(now, make_packet(OscillatorTime{start_time}), reply)
        .is_newest_reply;
  };
  ASSERT_TRUE(is_reply_used(10s));
  // The next process starts with the same sequenceId, and receives a copy of that reply.
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_reply_used(20s)), "is_reply_used");
}

}  // namespace
}  // namespace synctree::samples
