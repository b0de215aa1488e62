#include "linux/transmit_pacer.hpp"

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
  pacer.release_slot(7);
  EXPECT_EQ(dequeue_token(pacer, 0ms), 0);
  pacer.release_slot(1);
  EXPECT_EQ(dequeue_token(pacer, 0ms), 2);
  EXPECT_EQ(dequeue_token(pacer, TransmitPacer::kSlotTimeout - 1ns), 0);
  EXPECT_EQ(dequeue_token(pacer, TransmitPacer::kSlotTimeout), 3);
  EXPECT_FALSE(pacer.has_backlog());
}

TEST(TransmitPacer, AcceptsOnlyRequestsToParentsBeyondReplyBacklog) {
  TransmitPacer pacer(1);
  for (std::size_t count = 0; count < TransmitPacer::kMaxReplyBacklog; ++count) {
    ASSERT_TRUE(pacer.enqueue_packet({}));
  }
  EXPECT_FALSE(pacer.enqueue_packet({}));
  EXPECT_TRUE(pacer.enqueue_packet({.token = kClientTokenFlag}));
}

}  // namespace
}  // namespace synctree
