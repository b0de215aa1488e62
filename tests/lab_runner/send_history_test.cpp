#include "lab/hosts/send_history.hpp"

#include <gmock/gmock.h>

namespace synctree::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr MonotonicTime kStartTime{1s};

/// Each datagram holds its sequence number.
void add_datagrams(SendHistory& history, int count, MonotonicTime now) {
  for (int index = 0; index < count; ++index) {
    history.add_datagram({static_cast<std::uint8_t>(history.get_next_sequence())}, now);
  }
}

TEST(SendHistory, RetransmitsAgainOnlyAfterALaterDatagramHasPassedTheCopy) {
  SendHistory history;
  add_datagrams(history, 3, kStartTime);
  EXPECT_THAT(history.take_retransmission(0, 1, kStartTime + 20ms), ElementsAre(0));
  add_datagrams(history, 1, kStartTime + 25ms);
  EXPECT_THAT(history.take_retransmission(0, 2, kStartTime + 35ms), IsEmpty());
  EXPECT_THAT(history.take_retransmission(0, 3, kStartTime + 50ms), ElementsAre(0));
}

TEST(SendHistory, RetransmitsNothingIntoAQueue) {
  SendHistory history;
  add_datagrams(history, 2, kStartTime);
  EXPECT_THAT(history.take_retransmission(0, 1, kStartTime + 100ms), IsEmpty());
}

TEST(SendHistory, RetransmitsALossThatSparseTrafficRevealsLate) {
  SendHistory history;
  add_datagrams(history, 1, kStartTime);
  add_datagrams(history, 1, kStartTime + 100ms);
  EXPECT_THAT(history.take_retransmission(0, 1, kStartTime + 105ms), ElementsAre(0));
}

TEST(SendHistory, IgnoresExpiredAndUnsentSequenceNumbers) {
  SendHistory history;
  const MonotonicTime now = kStartTime + 1s;
  EXPECT_THAT(history.take_retransmission(0, 1, now), IsEmpty());
  add_datagrams(history, 1, kStartTime);
  add_datagrams(history, 2, now);
  EXPECT_THAT(history.take_retransmission(0, 2, now), IsEmpty());
  EXPECT_THAT(history.take_retransmission(1, 0, now), IsEmpty());
  EXPECT_THAT(history.take_retransmission(1, 3, now), IsEmpty());
  EXPECT_THAT(history.take_retransmission(UINT64_MAX, 2, now), IsEmpty());
  EXPECT_THAT(history.take_retransmission(1, 2, now), ElementsAre(1));
}

}  // namespace
}  // namespace synctree::lab
