#include "clock/page_sample.hpp"

#include <gtest/gtest.h>

#include <random>

#include "clock/adjustment_history.hpp"

namespace synctree {
namespace {

class AdjustmentHistoryTest : public testing::Test {
 protected:
  void add_adjustment(double adjustment_ppb, bool is_jump = false) {
    const PhcSegment previous = log.get_newest_segment();
    const PhcTime start = previous.start + 62'500us;
    segments.push_back({.start = start,
                        .raw_start = previous.compute_raw_time(start),
                        .raw_fraction_ns = std::remainder(previous.compute_correction_ns(start), 1),
                        .adjustment_ppb = adjustment_ppb,
                        .rejects_timestamps = is_jump});
    log.begin_adjustment();
    log.commit_adjustment(history.add_segment(segments.back()));
  }

  AdjustmentLog log;
  AdjustmentHistory history;
  std::vector<PhcSegment> segments;
};

TEST_F(AdjustmentHistoryTest, ErrorCoversAdjustmentsThatLeftTheLog) {
  std::mt19937 random_engine{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is repeatable.
  for (const double amplitude_ppb : {0.4, 4.0, 1000.0, 100'000.0}) {
    std::uniform_real_distribution<double> distribution{-amplitude_ppb, amplitude_ppb};
    for (int count = 0; count < 200; ++count) {
      add_adjustment(count % 40 < 30 ? amplitude_ppb : distribution(random_engine));
      for (std::size_t age = 1; age <= 24 && segments.size() > 32; ++age) {
        const PhcSegment& actual = segments[segments.size() - age];
        PhcSample sample;
        ASSERT_TRUE(log.rewind_sample(actual.start + 1ms, sample));
        const Duration error = sample.compute_raw_time() - actual.compute_raw_time(sample.time);
        ASSERT_LE(to_nanoseconds(abs(error)), sample.pending_error_ns + 1);
        ASSERT_LE(sample.pending_error_ns, 5 * amplitude_ppb + 3);
      }
    }
  }
}

TEST_F(AdjustmentHistoryTest, TimestampBeforeAJumpIsRejected) {
  for (int count = 0; count < 40; ++count) add_adjustment(0);
  const PhcTime timestamp = segments.back().start;
  for (int count = 0; count < 24; ++count) {
    add_adjustment(0, count == 0);
    PhcSample sample;
    EXPECT_FALSE(log.rewind_sample(timestamp, sample));
  }
}

TEST(PageSample, TimeToBudgetEndsAtTheFirstExcess) {
  // The slew overtakes true time, which then catches up.
  PageSample sample;
  sample.record = {
      .slew_ppb = 1100, .slew_duration_s = 1, .slow_rate_ppb = {100, 100}, .has_locked = true};
  EXPECT_LT(sample.predict_reading(9s).bound_ns, 502);
  EXPECT_NEAR(to_seconds(sample.compute_time_to_budget(502)), 0.5, 0.001);
}

}  // namespace
}  // namespace synctree
