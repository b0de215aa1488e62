#include "daemon/metrics/performance_records.hpp"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace synctree {
namespace {

class PerformanceRecordsTest : public testing::Test {
 protected:
  /// The offset alternates between -30 and -10 ns, and the downstream delay by 2 ns.
  void run_for(Duration duration, ClockState state = ClockState::kLocked) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 1s) {
      const double sign = now_.time_since_epoch() / 1s % 2 == 0 ? 1 : -1;
      NodeStatus status{.clock = {.bound_ns = 500, .state = state}};
      status.parents.push_back(
          {.active = true, .offset_ns = 20 + 10 * sign, .delays_ns = {1e8 + sign, 2e8}});
      records_.add_sample(now_, status);
      status.parents[0].offset_ns = 1e6;
      records_.add_sample(now_ + 100ms, status);
    }
  }

  PerformanceRecords records_;
  MonotonicTime now_{1000s};
};

TEST_F(PerformanceRecordsTest, RecordHasTheStatisticsOfItsLockedSeconds) {
  run_for(10min);
  run_for(6min, ClockState::kHoldover);
  const Json records = records_.encode_records();
  ASSERT_EQ(records.size(), 3);
  EXPECT_TRUE(records[0]["offset_ns"].empty());
  EXPECT_EQ(records[0]["complete"], false);
  const Json& record = records[1];
  EXPECT_EQ(record["complete"], true);
  EXPECT_EQ(record["locked_s"], 599);
  EXPECT_EQ(record["max_bound_ns"], 500);
  EXPECT_EQ(record["offset_ns"]["minimum"], -30);
  EXPECT_EQ(record["offset_ns"]["maximum"], -10);
  EXPECT_NEAR(record["offset_ns"]["average"], -20, 1e-6);
  EXPECT_NEAR(record["downstream_delay_ns"]["stddev"], 1, 1e-6);
  EXPECT_NEAR(record["mean_path_delay_ns"]["average"], 1.5e8, 1e-3);
  EXPECT_EQ(records[2]["index"], 97);
}

TEST_F(PerformanceRecordsTest, PauseLeavesIncompleteRecordsAndOldOnesExpire) {
  run_for(50h);
  now_ += 20min;
  run_for(30min);
  const Json records = records_.encode_records();
  ASSERT_EQ(records.size(), 99);
  for (std::size_t index = 0; index < records.size(); ++index) {
    EXPECT_EQ(records[index]["index"], index);
    EXPECT_EQ(records[index]["complete"], index == 1 || (index > 4 && index != 97)) << index;
  }
}

}  // namespace
}  // namespace synctree
