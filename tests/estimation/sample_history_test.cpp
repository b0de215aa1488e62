#include "estimation/sample_history.hpp"

#include <gtest/gtest.h>

namespace synctree::estimation {
namespace {

constexpr double kPeriodS = 1.0 / 32;

TEST(SampleHistory, ThinningKeepsTheSamplesAtTheFloorAtAnyRate) {
  constexpr int kSampleCount = 320;
  constexpr int kIdlePeriod = 10;
  for (const double rate_ppb : {-50'000.0, 0.0, 50'000.0}) {
    SampleHistory history;
    for (int index = 0; index < kSampleCount; ++index) {
      const double time_s = index * kPeriodS;
      history.add_sample({time_s, rate_ppb * time_s + (index % kIdlePeriod == 0 ? 0 : 1000)}, 0, 0);
    }
    const auto is_at_floor = [&](Sample sample) {
      return sample.delay_ns < rate_ppb * sample.time_s + 1;
    };
    EXPECT_EQ(std::ranges::count_if(history.get_samples_since(0), is_at_floor),
              kSampleCount / kIdlePeriod);
  }
}

TEST(SampleHistory, FullHistoryCoversItsMinimumSpan) {
  SampleHistory history;
  for (int index = 0; index < 3000; ++index) {
    const double time_s = index * kPeriodS;
    history.add_sample({time_s, static_cast<double>(index * 7919 % 1000)}, 0, 0);
    ASSERT_LE(history.get_samples_since(0).front().time_s,
              std::max(time_s - SampleHistory::kMinSpanS, 0.0));
  }
}

}  // namespace
}  // namespace synctree::estimation
