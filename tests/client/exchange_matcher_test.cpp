#include "ptp/client/exchange_matcher.hpp"

#include <gmock/gmock.h>

namespace synctree {
namespace {

using testing::IsEmpty;

constexpr MonotonicTime kNow{10s};

auto match_sample(Direction direction, Duration local_time, Duration remote_time) {
  return testing::ElementsAre(testing::FieldsAre(direction, OscillatorTime{local_time},
                                                 RemoteTime{remote_time}, testing::_));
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
              match_sample(Direction::kDownstream, 50ns, 1034ns));
  EXPECT_THAT(matcher.add_sync(kNow, sync, OscillatorTime{60ns}), IsEmpty());
}

TEST(ExchangeMatcherTest, OneStepSyncIsASampleByItself) {
  ExchangeMatcher matcher;
  EXPECT_THAT(
      matcher.add_sync(kNow, make_message(MessageType::kSync, 1000ns, 30ns), OscillatorTime{50ns}),
      match_sample(Direction::kDownstream, 50ns, 1030ns));
}

TEST(ExchangeMatcherTest, TransmitTimestampMayFollowTheReply) {
  ExchangeMatcher matcher;
  matcher.add_request(kNow, 7);
  EXPECT_EQ(matcher.find_unanswered_request(7), kNow);
  EXPECT_THAT(matcher.add_reply(make_message(MessageType::kDelayResp, 1000ns, 30ns), {}),
              IsEmpty());
  EXPECT_EQ(matcher.find_unanswered_request(7), std::nullopt);
  EXPECT_THAT(matcher.add_transmit_time(7, OscillatorTime{50ns}),
              match_sample(Direction::kUpstream, 50ns, 970ns));
}

}  // namespace
}  // namespace synctree
