#include "ptp/session/exchange_matcher.hpp"

#include <gmock/gmock.h>

#include "ptp/wire/codec.hpp"

namespace synctree {
namespace {

using testing::IsEmpty;

constexpr MonotonicTime kNow{10s};

auto match_sample(Direction direction, Duration local_time, Duration remote_time,
                  Duration residence_time) {
  return testing::ElementsAre(testing::FieldsAre(direction, OscillatorTime{local_time},
                                                 RemoteTime{remote_time}, residence_time,
                                                 testing::_, testing::_, 0));
}

Message make_message(MessageType type, Duration timestamp, Duration correction) {
  Message message{.type = type, .sequence_id = 7};
  message.timestamp = ReferenceTime{timestamp};
  message.correction_scaled_ns = correction.count() << 16;
  return message;
}

TEST(ExchangeMatcherTest, FollowUpMayPrecedeSyncAndBothCorrectionsCount) {
  ExchangeMatcher matcher;
  Message sync = make_message(MessageType::kSync, 0ns, 30ns);
  sync.two_step = true;
  EXPECT_THAT(matcher.add_sync(kNow, make_message(MessageType::kFollowUp, 1000ns, 4ns), {}),
              IsEmpty());
  EXPECT_THAT(matcher.add_sync(kNow, sync, OscillatorTime{50ns}),
              match_sample(Direction::kDownstream, 50ns, 1034ns, 34ns));
  EXPECT_THAT(matcher.add_sync(kNow, sync, OscillatorTime{60ns}), IsEmpty());
}

TEST(ExchangeMatcherTest, OneStepSyncIsASampleByItself) {
  ExchangeMatcher matcher;
  EXPECT_THAT(
      matcher.add_sync(kNow, make_message(MessageType::kSync, 1000ns, 30ns), OscillatorTime{50ns}),
      match_sample(Direction::kDownstream, 50ns, 1030ns, 30ns));
}

TEST(ExchangeMatcherTest, TransmitTimestampMayFollowTheReply) {
  ExchangeMatcher matcher;
  matcher.add_request(kNow, 7);
  EXPECT_EQ(matcher.find_unanswered_request(7), kNow);
  EXPECT_THAT(matcher.add_reply(make_message(MessageType::kDelayResp, 1000ns, 30ns), {}),
              IsEmpty());
  EXPECT_EQ(matcher.find_unanswered_request(7), std::nullopt);
  EXPECT_THAT(matcher.add_transmit_time(7, OscillatorTime{50ns}),
              match_sample(Direction::kUpstream, 50ns, 970ns, 30ns));
}

TEST(ExchangeMatcherTest, KeepsUnansweredRequestsForOneLease) {
  ExchangeMatcher matcher;
  constexpr std::uint16_t kFirstId = 65530;  // The sequenceId wraps.
  std::uint16_t sequence_id = kFirstId;
  Duration elapsed{};
  for (; elapsed < kLeaseDuration; elapsed += 50ms)
    matcher.add_request(kNow + elapsed, sequence_id++);
  EXPECT_EQ(matcher.find_unanswered_request(kFirstId), kNow);
  for (; elapsed < 3 * kLeaseDuration; elapsed += 50ms)
    matcher.add_request(kNow + elapsed, sequence_id++);
  EXPECT_EQ(matcher.find_unanswered_request(kFirstId), std::nullopt);
}

TEST(ExchangeMatcherTest, KeepsOnlyTheNewestRequestsAfterAPromptReply) {
  ExchangeMatcher matcher;
  for (std::uint16_t sequence_id = 0; sequence_id < 20; ++sequence_id)
    matcher.add_request(kNow + sequence_id * 50ms, sequence_id);
  std::ignore = matcher.add_reply({.type = MessageType::kDelayResp, .sequence_id = 19}, {});
  matcher.add_request(kNow + 1s, 20);
  EXPECT_EQ(matcher.find_unanswered_request(12), std::nullopt);
  EXPECT_EQ(matcher.find_unanswered_request(13), kNow + 650ms);
  EXPECT_EQ(matcher.add_transmit_time(19, OscillatorTime{}).size(), 1);
}

TEST(ExchangeMatcherTest, OppositeCorrectionsDoNotCancelInTheResidenceTime) {
  ExchangeMatcher matcher;
  Message sync = make_message(MessageType::kSync, 0ns, -30ns);
  sync.two_step = true;
  EXPECT_THAT(matcher.add_sync(kNow, sync, OscillatorTime{50ns}), IsEmpty());
  EXPECT_THAT(matcher.add_sync(kNow, make_message(MessageType::kFollowUp, 1000ns, 30ns), {}),
              match_sample(Direction::kDownstream, 50ns, 1000ns, 60ns));
}

TEST(ExchangeMatcherTest, ShortExchangeHasTheResidenceTimeOfEachDirection) {
  ExchangeMatcher matcher;
  matcher.add_request(kNow, 7);
  matcher.add_request(kNow, 8);
  EXPECT_THAT(matcher.add_transmit_time(7, OscillatorTime{50ns}), IsEmpty());
  Message reply = make_message(MessageType::kSync, 0ns, 30ns);
  reply.reply = {.request_receive_time = RemoteTime{1000ns}, .request_residence_time = 20ns};
  EXPECT_THAT(matcher.add_reply(reply, OscillatorTime{400ns}),
              match_sample(Direction::kUpstream, 50ns, 1000ns, 20ns));

  Message next_reply{.sequence_id = 8};
  next_reply.reply = {.previous_transmit_time = RemoteTime{1100ns}, .previous_sequence_id = 7};
  EXPECT_THAT(matcher.add_reply(next_reply, OscillatorTime{900ns}),
              match_sample(Direction::kDownstream, 400ns, 1130ns, 30ns));
}

TEST(ReplyItem, RoundsTheResidenceTimeUpByLessThanAQuarter) {
  for (Duration time{}; time <= 100s; time += time / 16 + 1ns) {
    MessageBuffer buffer;
    Message decoded;
    const Message reply{.reply = ReplyTlv{.request_residence_time = time}};
    ASSERT_TRUE(decode_message(encode_message(reply, buffer), decoded));
    EXPECT_GE(decoded.reply.value().request_residence_time, time);
    EXPECT_LE(decoded.reply.value().request_residence_time, time + time / 4);
  }
}

}  // namespace
}  // namespace synctree
