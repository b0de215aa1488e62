#include "linux/transmit_timestamp_table.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace synctree {
namespace {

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

// A known failure: see journal/bugs/failed-sends-mismatch-timestamps.md.
TEST(TransmitTimestampTable, KnownFailureLostTimestampDisablesItsIdWhileRestartsContinue) {
  TransmitTimestampTable table(4);
  table.record_send(1, kNow);
  TimestampToken matched = 0;
  for (Duration time = 1s; time <= 60s; time += 1s) {
    table.restart_counter();
    table.record_send(2, kNow + time);
    matched = table.take_token(0);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(matched, 2), "matched");
}

RC_GTEST_PROP(TransmitTimestampTable, NeverReturnsTokenOfAnotherPacket, ()) {
  TransmitTimestampTable table(4);
  std::vector<std::pair<std::uint32_t, TimestampToken>> in_flight;
  std::uint32_t kernel_id = 0;
  for (TimestampToken token = 1; token < 200; ++token) {
    const int action = *rc::gen::resize(100, rc::gen::inRange(0, 20));
    if (action == 0) {
      kernel_id = 0;
      table.restart_counter();
    } else if (action < 11) {
      table.record_send(token, kNow);
      in_flight.emplace_back(kernel_id++, token);
    } else if (!in_flight.empty()) {
      std::swap(in_flight[*rc::gen::inRange<std::size_t>(0, in_flight.size())], in_flight.back());
      const TimestampToken matched = table.take_token(in_flight.back().first);
      RC_ASSERT(matched == 0U || matched == in_flight.back().second);
      in_flight.pop_back();
    }
  }
}

}  // namespace
}  // namespace synctree
