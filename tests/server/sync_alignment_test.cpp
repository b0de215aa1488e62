#include <random>

#include "server_harness.hpp"

namespace synctree::samples {
namespace {

constexpr Duration kPeriod = 62'500us;
constexpr int kPeriodCount = 150;

class SyncAlignmentTest : public ServerTest {
 protected:
  SyncAlignmentTest() {
    server.set_load({.max_work_rate = 500});
    request_grants(1, kStandardClient);
  }

  /// Returns whether the server sent a Sync together with its Delay_Resp.
  bool send_request() { return send_delay_req(1, 0)->message.type == MessageType::kSync; }

  void expect_standard_sync_intervals(int max_count_error) const {
    std::vector<Duration> times;
    for (const SentMessage& record : sent) {
      if (record.message.type == MessageType::kSync) times.push_back(record.time);
    }
    std::size_t outlier_count = 0;
    for (std::size_t index = 1; index < times.size(); ++index) {
      if (std::chrono::abs(times[index] - times[index - 1] - kPeriod) > 0.3 * kPeriod)
        ++outlier_count;
    }
    EXPECT_LE(outlier_count, times.size() / 10);
    EXPECT_NEAR(times.size(), (now - start_time) / kPeriod, max_count_error);
  }

  Duration start_time = now;
};

class PeriodicRequestTest : public SyncAlignmentTest, public testing::WithParamInterface<int> {};

TEST_P(PeriodicRequestTest, SyncJoinsTheRequestsWithinOneSecond) {
  run_for(kPeriod * GetParam() / 8);
  for (int index = 0; index < kPeriodCount; ++index) {
    EXPECT_TRUE(send_request() || index < 16) << index;
    run_for(kPeriod);
  }
  expect_standard_sync_intervals(1);
}

INSTANTIATE_TEST_SUITE_P(Phases, PeriodicRequestTest, testing::Range(0, 8));

TEST_F(SyncAlignmentTest, SyncStaysJoinedWhileABacklogGrows) {
  for (int index = 0; index < kPeriodCount; ++index) {
    EXPECT_TRUE(send_request() || index < 16) << index;
    const Duration growth = index >= 32 && queueing_time < 25ms ? 5ms : 0ms;
    queueing_time += growth;
    run_for(kPeriod + growth);
  }
  expect_standard_sync_intervals(1);
}

TEST_F(SyncAlignmentTest, RandomRequestsKeepTheSyncRate) {
  std::minstd_rand random(1);
  while (now < start_time + kPeriod * kPeriodCount) {
    send_request();
    run_for(Duration{std::uniform_int_distribution<std::int64_t>(0, 2 * kPeriod.count())(random)});
  }
  expect_standard_sync_intervals(2);
}

TEST_F(SyncAlignmentTest, RequestsThatFollowEachSyncKeepTheSyncRate) {
  for (int request_count = 0; now < start_time + kPeriod * kPeriodCount; run_for(1ms)) {
    for (; request_count < count_sent(MessageType::kSync); ++request_count) send_request();
  }
  expect_standard_sync_intervals(2);
}

TEST_F(SyncAlignmentTest, LightlyLoadedServerKeepsItsSchedule) {
  server.set_load({.max_work_rate = 5000});
  for (int index = 0; index < kPeriodCount; ++index) {
    EXPECT_FALSE(send_request());
    run_for(kPeriod);
  }
  expect_standard_sync_intervals(0);
}

}  // namespace
}  // namespace synctree::samples
