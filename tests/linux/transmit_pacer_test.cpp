#include "linux/udp/transmit_pacer.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

TimestampToken dequeue_token(TransmitPacer& pacer, Duration now) {
  return pacer.dequeue_packet(MonotonicTime{now}).value_or(OutgoingPacket{}).token;
}

TEST(TransmitPacer, ReleasesNextPacketAfterTimestampOrTimeout) {
  TransmitPacer pacer(1);
  for (const TimestampToken token : {1, 2, 3}) ASSERT_TRUE(pacer.enqueue_packet({.token = token}));
  EXPECT_EQ(dequeue_token(pacer, 0ms), 1);
  pacer.release_slot(7, {});
  EXPECT_EQ(dequeue_token(pacer, 0ms), 0);
  pacer.release_slot(1, {});
  EXPECT_EQ(dequeue_token(pacer, 0ms), 2);
  EXPECT_EQ(dequeue_token(pacer, TransmitPacer::kSlotTimeout - 1ns), 0);
  EXPECT_EQ(dequeue_token(pacer, TransmitPacer::kSlotTimeout), 3);
  EXPECT_FALSE(pacer.has_backlog());
}

TEST(TransmitPacer, PacketWaitsForTheSlotOfAFrame) {
  TransmitPacer pacer(1);
  ASSERT_TRUE(pacer.request_frame_slot({}, {}));
  pacer.occupy_frame_slot(3, {});
  ASSERT_TRUE(pacer.enqueue_packet({.token = kClientTokenFlag}));
  pacer.release_frame_slot(2, {});
  EXPECT_EQ(dequeue_token(pacer, 1ms), 0);
  pacer.release_frame_slot(3, MonotonicTime{1ms});
  EXPECT_EQ(dequeue_token(pacer, 1ms), kClientTokenFlag);
}

TEST(TransmitPacer, FrameFollowsRequestsToParentsAndPrecedesReplies) {
  TransmitPacer pacer(1);
  for (const TimestampToken token : {1, 2}) ASSERT_TRUE(pacer.enqueue_packet({.token = token}));
  EXPECT_EQ(dequeue_token(pacer, 0ms), 1);
  EXPECT_FALSE(pacer.request_frame_slot({}, {}));
  ASSERT_TRUE(pacer.enqueue_packet({.token = kClientTokenFlag}));
  pacer.release_slot(1, {});
  EXPECT_FALSE(pacer.request_frame_slot({}, {}));
  EXPECT_EQ(dequeue_token(pacer, 0ms), kClientTokenFlag);
  pacer.release_slot(kClientTokenFlag, {});
  EXPECT_EQ(dequeue_token(pacer, 0ms), 0);
  EXPECT_TRUE(pacer.request_frame_slot({}, {}));
  EXPECT_EQ(dequeue_token(pacer, 0ms), 2);
}

TEST(TransmitPacer, RepliesResumeIfTheWaitingFrameIsDiscarded) {
  TransmitPacer pacer(1);
  pacer.record_unpaced_packet({});
  EXPECT_FALSE(pacer.request_frame_slot({}, {}));
  ASSERT_TRUE(pacer.enqueue_packet({.token = 1}));
  EXPECT_EQ(dequeue_token(pacer, TransmitPacer::kSlotTimeout - 1ns), 0);
  EXPECT_EQ(dequeue_token(pacer, TransmitPacer::kSlotTimeout), 1);
}

TEST(TransmitPacer, FramesAreSpacedWhileTheSlotCountIsUnknownAndTheirWaitIsLimited) {
  TransmitPacer pacer(128);
  pacer.occupy_frame_slot(0, {});
  const MonotonicTime next_time{TransmitPacer::kFrameSpacing};
  EXPECT_FALSE(pacer.request_frame_slot({}, next_time - 1ns));
  EXPECT_TRUE(pacer.request_frame_slot({}, next_time));
  const MonotonicTime last_time{TransmitPacer::kMaxFrameWait};
  pacer.record_unpaced_packet(last_time);
  EXPECT_FALSE(pacer.request_frame_slot({}, last_time - 1ns));
  EXPECT_TRUE(pacer.request_frame_slot({}, last_time));
}

TEST(TransmitPacer, LearnsTheSlotCountFromARefusalBehindAFrame) {
  TransmitPacer pacer(128);
  for (const TimestampToken token : {1, 2}) ASSERT_TRUE(pacer.enqueue_packet({.token = token}));
  pacer.occupy_frame_slot(0, {});
  EXPECT_EQ(dequeue_token(pacer, 0ms), 1);
  pacer.record_refusal(1, {});
  EXPECT_EQ(dequeue_token(pacer, 0ms), 0);
}

TEST(TransmitPacer, AcceptsOnlyRequestsToParentsBeyondReplyBacklog) {
  TransmitPacer pacer(1);
  for (std::size_t count = 0; count < TransmitPacer::kMaxReplyBacklog; ++count) {
    ASSERT_TRUE(pacer.enqueue_packet({}));
  }
  EXPECT_FALSE(pacer.enqueue_packet({}));
  EXPECT_TRUE(pacer.enqueue_packet({.token = kClientTokenFlag}));
}

TEST(TransmitPacer, LearnsTheSlotCountFromARefusalAndProbesForMore) {
  TransmitPacer pacer(128);
  const auto send_burst = [&](Duration now) {
    for (TimestampToken token = 1; token <= 20; ++token) {
      EXPECT_TRUE(pacer.enqueue_packet({.token = token}));
    }
    int sent_count = 0;
    while (dequeue_token(pacer, now) != 0) ++sent_count;
    return sent_count;
  };
  EXPECT_EQ(send_burst(0s), 20);
  // A driver that refuses every packet, as on a link that is down, shows no slot count.
  for (TimestampToken token = 1; token <= 20; ++token) pacer.record_refusal(token, {});
  EXPECT_EQ(send_burst(0s), 20);
  for (TimestampToken token = 5; token <= 20; ++token) pacer.record_refusal(token, {});
  EXPECT_EQ(send_burst(1s), 4);
  EXPECT_EQ(send_burst(TransmitPacer::kProbeInterval), 8);
}

TEST(TransmitPacer, ReportsTheMeasuredRateLessTheRequestsToParents) {
  TransmitPacer pacer(1);
  MonotonicTime now;
  EXPECT_EQ(pacer.sample_server_rate(250ms), std::nullopt);
  for (int index = 0; index < 500; ++index) {
    while (pacer.enqueue_packet({.token = 1}) || pacer.dequeue_packet(now)) {
    }
    pacer.release_slot(1, now += 500us);
  }
  ASSERT_TRUE(pacer.enqueue_packet({.token = kClientTokenFlag}));
  EXPECT_NEAR(pacer.sample_server_rate(250ms).value(), 2000 - 4, 0.1);
}

TEST(TransmitPacer, SendsRequestsFirstAndPacketsToUnreachableClientsLast) {
  TransmitPacer pacer(1);
  const Endpoint unreachable{.event_port = 1};
  for (const TimestampToken token : {1, 2}) {
    ASSERT_TRUE(pacer.enqueue_packet({.destination = unreachable, .token = token}));
    EXPECT_EQ(dequeue_token(pacer, 10ms * token), token);
    EXPECT_EQ(dequeue_token(pacer, 10ms * token + TransmitPacer::kSlotTimeout), 0);
  }
  const auto expect_order = [&](const std::vector<TimestampToken>& tokens) {
    ASSERT_TRUE(pacer.enqueue_packet({.destination = unreachable, .token = 3}));
    ASSERT_TRUE(pacer.enqueue_packet({.token = 4}));
    ASSERT_TRUE(pacer.enqueue_packet({.token = kClientTokenFlag}));
    for (const TimestampToken token : tokens) {
      EXPECT_EQ(dequeue_token(pacer, 1s), token);
      pacer.release_slot(token, MonotonicTime{1s});
    }
  };
  expect_order({kClientTokenFlag, 4, 3});
  expect_order({kClientTokenFlag, 3, 4});
}

TEST(TransmitPacer, UnreachableClientsDoNotLowerTheMeasuredRate) {
  TransmitPacer pacer(1);
  MonotonicTime now;
  for (int round = 0; round < 100; ++round) {
    for (std::uint16_t token = 1; token <= 20; ++token) {
      ASSERT_TRUE(pacer.enqueue_packet({.destination = {.event_port = token}, .token = token}));
    }
    while (const auto packet = pacer.dequeue_packet(now)) {
      ASSERT_FALSE(pacer.dequeue_packet(now));
      const bool is_reachable = packet->token > 10;
      now += is_reachable ? 100us : TransmitPacer::kSlotTimeout;
      if (is_reachable) pacer.release_slot(packet->token, now);
    }
  }
  EXPECT_NEAR(pacer.sample_server_rate(250ms).value(), 10'000, 1);
}

}  // namespace
}  // namespace synctree
