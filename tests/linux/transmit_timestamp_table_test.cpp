#include "linux/udp/transmit_timestamp_table.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace synctree {
namespace {

using Bytes = std::vector<std::uint8_t>;

constexpr MonotonicTime kNow{100s};

TEST(TransmitTimestampTable, MatchesReorderedTimestampsOnceBeyondItsCapacity) {
  TransmitTimestampTable table(4);
  for (TimestampToken token = 100; token < 110; ++token) table.record_send(token, kNow);
  for (const std::uint32_t id : {9, 0, 5, 1}) {
    EXPECT_EQ(table.take_token(id), 100 + id);
    EXPECT_EQ(table.take_token(id), 0);
  }
  EXPECT_EQ(table.take_token(10), 0);
}

TEST(TransmitTimestampTable, ReusesIdOfLostTimestampOnlyAfterTimeout) {
  TransmitTimestampTable table(4);
  table.record_send(1, kNow);
  table.restart_counter();
  table.record_send(2, kNow + 1s);
  EXPECT_EQ(table.take_token(0), 0);
  table.restart_counter();
  table.record_send(3, kNow + TransmitTimestampTable::kTimestampTimeout);
  EXPECT_EQ(table.take_token(0), 0) << "packet 2 may still be in flight";
  table.restart_counter();
  table.record_send(4, kNow + 2 * TransmitTimestampTable::kTimestampTimeout);
  EXPECT_EQ(table.take_token(0), 4);
}

TEST(TransmitTimestampTable, IdOfLostTimestampStaysUsableWhileRestartsContinue) {
  TransmitTimestampTable table(4);
  table.record_send(100, kNow, Bytes{100});
  for (std::uint8_t token = 1; token <= 60; ++token) {
    table.restart_counter();
    table.record_send(token, kNow + token * 1s, Bytes{token});
    EXPECT_TRUE(table.needs_frames());
    EXPECT_EQ(table.take_token(0, Bytes{0xFF, token}), token);
    EXPECT_TRUE(table.needs_frames()) << "the next packet may reuse the identifier";
  }
  table.record_send(101, kNow + 60s + 2 * TransmitTimestampTable::kTimestampTimeout);
  EXPECT_FALSE(table.needs_frames());
}

TEST(TransmitTimestampTable, TimestampOfFailedSendMatchesNoLaterPacket) {
  for (const Bytes& later_payload : {Bytes{1}, Bytes{2}}) {
    TransmitTimestampTable table(4);
    table.record_send(0, kNow, Bytes{1});
    EXPECT_TRUE(table.needs_frames());
    table.restart_counter();
    table.record_send(7, kNow, later_payload);
    EXPECT_EQ(table.take_token(0, Bytes{1}), 0);
    EXPECT_EQ(table.take_token(0, later_payload), later_payload == Bytes{1} ? 0 : 7);
  }
}

RC_GTEST_PROP(TransmitTimestampTable, NeverReturnsTokenOfAnotherPacket, ()) {
  TransmitTimestampTable table(4);
  std::vector<std::pair<std::uint32_t, TimestampToken>> in_flight;
  std::uint32_t kernel_id = 0;
  const auto make_payload = [](TimestampToken token) {
    return Bytes{static_cast<std::uint8_t>(token % 3)};
  };
  for (TimestampToken token = 1; token < 200; ++token) {
    const int action = *rc::gen::resize(100, rc::gen::inRange(0, 20));
    if (action == 0) {
      kernel_id = 0;
      table.restart_counter();
    } else if (action < 11) {
      table.record_send(token, kNow, make_payload(token));
      in_flight.emplace_back(kernel_id++, token);
    } else if (!in_flight.empty()) {
      std::swap(in_flight[*rc::gen::inRange<std::size_t>(0, in_flight.size())], in_flight.back());
      const TimestampToken matched = table.take_token(
          in_flight.back().first, action < 18 ? make_payload(in_flight.back().second) : Bytes{});
      RC_ASSERT(matched == 0U || matched == in_flight.back().second);
      in_flight.pop_back();
    }
  }
}

}  // namespace
}  // namespace synctree
