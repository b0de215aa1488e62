#include "server_harness.hpp"

namespace synctree::samples {
namespace {

constexpr SessionTlv make_leaving_radio(std::uint8_t distance) {
  return {.short_exchange = true, .overflow_distance = distance};
}

class OverflowTest : public ServerTest {
 protected:
  OverflowTest() {
    set_max_clients(2);
    request_grants(1, kActiveRadio);
    request_grants(2, kActiveRadio);
  }

  /// `client` asks every 250 ms. Returns the distance in the next reply to client 1.
  int repeat_requests(std::uint32_t client, std::uint8_t distance, Duration duration) {
    for (const Duration end_time = now + duration; now < end_time; run_for(250ms)) {
      request_grants(client, make_leaving_radio(distance));
      read_distance(2);
    }
    return read_distance(1);
  }

  int read_distance(std::uint32_t client) {
    const SourceStatus status = send_delay_req(client, ++sequence_id)->message.status.value();
    EXPECT_EQ(status.draining, status.overflow_distance != 0);
    return status.overflow_distance;
  }

  std::uint16_t sequence_id = 0;
};

TEST_F(OverflowTest, StatesOneMoreThanTheNearestDeniedRadio) {
  EXPECT_EQ(repeat_requests(3, 4, 1s), 5);
  EXPECT_EQ(repeat_requests(4, 0, 2s), 1);
  EXPECT_EQ(repeat_requests(3, 4, 1s), 1);
  run_for(2s);
  EXPECT_EQ(read_distance(1), 0);
}

TEST_F(OverflowTest, EndsAtTheMaximumDistance) {
  EXPECT_EQ(repeat_requests(3, kMaxOverflowDistance, 2s), 0);
  EXPECT_EQ(repeat_requests(3, kMaxOverflowDistance - 1, 2s), kMaxOverflowDistance);
}

TEST_F(OverflowTest, NextServerDoesNotRestartTheOverflowThatCausedItsOwn) {
  ASSERT_EQ(repeat_requests(3, 0, 2s), 1);
  EXPECT_EQ(repeat_requests(4, 2, 4s), 0);
  EXPECT_EQ(repeat_requests(4, 2, 2s), 3);
}

TEST_F(OverflowTest, GivesAFreedSlotOnlyToARadioFromNearer) {
  ASSERT_EQ(repeat_requests(3, 1, 1s), 2);
  ASSERT_GT(request_grants(2, kStandbyRadio), 0);
  repeat_requests(4, 3, 750ms);
  EXPECT_EQ(server.get_counters().preemption_count, 0);
  ASSERT_GT(request_grants(3, make_leaving_radio(1)), 0);
  EXPECT_EQ(read_distance(3), 0);
  EXPECT_EQ(read_distance(1), 2);
}

TEST(OverflowDistance, SurvivesEncodingBesideTheNeed) {
  const SessionTlv session{.rate_need = RateNeed::kHigh, .overflow_distance = kMaxOverflowDistance};
  MessageBuffer buffer;
  Message decoded;
  ASSERT_TRUE(decode_message(
      encode_message({.type = MessageType::kSignaling, .session = session}, buffer), decoded));
  EXPECT_EQ(decoded.session, session);
}

}  // namespace
}  // namespace synctree::samples
