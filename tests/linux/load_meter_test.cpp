#include "linux/loop/load_meter.hpp"

#include <gtest/gtest.h>

#include <sstream>

#include "linux/loop/kernel_time_meter.hpp"

namespace synctree {
namespace {

class LoadMeterTest : public testing::Test {
 protected:
  void run_intervals(int count, double work_rate, double cpu_share, bool has_backlog = false,
                     Duration interval = LoadMeter::kSampleInterval) {
    for (int index = 0; index < count; ++index) {
      meter.record_work(static_cast<std::uint64_t>(work_rate * to_seconds(interval)));
      meter.record_poll(has_backlog);
      now += interval;
      cpu_time += round_to_duration(cpu_share * to_nanoseconds(interval));
      ASSERT_TRUE(meter.is_sample_due(now));
      load = meter.sample_load(now, cpu_time,
                               round_to_duration(other_kernel_share * to_nanoseconds(interval)));
    }
  }

  [[nodiscard]] double get_max_work_rate() const { return static_cast<double>(load.max_work_rate); }

  MonotonicTime now{1000s};
  Duration cpu_time = 5s;
  double other_kernel_share = 0;
  LoadMeter meter{0.8};
  ServerLoad load = meter.sample_load(now, cpu_time);
};

TEST_F(LoadMeterTest, AdmissionConvergesToTheCpuLimitFromBelow) {
  double cpu_share = 0;
  for (int index = 0; index < 16; ++index) {
    cpu_share = 0.02 + get_max_work_rate() * 1e-6;
    EXPECT_LE(cpu_share, 0.8);
    run_intervals(1, get_max_work_rate(), cpu_share);
  }
  EXPECT_GT(cpu_share, 0.78);
}

TEST_F(LoadMeterTest, FollowsARiseOfTheCost) {
  run_intervals(40, 400'000, 0.4);
  run_intervals(40, 400'000, 1);
  EXPECT_NEAR(get_max_work_rate(), 320'000, 5000);
}

TEST_F(LoadMeterTest, CountsReceiveWorkOutsideTheThread) {
  other_kernel_share = 0.1;
  run_intervals(80, 400'000, 0.4);
  EXPECT_TRUE(meter.needs_kernel_time());
  EXPECT_NEAR(get_max_work_rate(), 640'000, 10'000);
}

TEST_F(LoadMeterTest, KernelTimeOfOtherProgramsTakesAThirdOfTheCapacityAtMost) {
  other_kernel_share = 0.8;
  run_intervals(80, 60'000, 0.2);
  EXPECT_GT(get_max_work_rate(), 160'000);
}

TEST(KernelTimeMeterTest, ParsesTheLineOfItsCore) {
  const auto parse = [](int cpu_index) {
    std::istringstream text(
        "cpu  9 9 9 9 9 9 9 9 0 0\ncpu10 9 9 9 9 9 9 9 9 0 0\ncpu1 1 2 4 8 16 32 64 128 0 0\nintr "
        "5\n");
    return parse_non_kernel_time(text, cpu_index);
  };
  EXPECT_EQ(parse(1), (1 + 2 + 8 + 16 + 128) * 10ms);
  EXPECT_EQ(parse(2), std::nullopt);
}

TEST_F(LoadMeterTest, FullThreadAdmitsMoreOnlyAfterALastingFallOfTheCost) {
  run_intervals(80, 400'000, 0.8);
  run_intervals(40, 400'000, 0.5);
  EXPECT_LT(get_max_work_rate(), 410'000);
  run_intervals(240, 400'000, 0.5);
  EXPECT_GT(get_max_work_rate(), 620'000);
}

TEST_F(LoadMeterTest, ThreadWithATenthOfABusyCoreKeepsItsCapacity) {
  run_intervals(40, 30'000, 0.1);
  EXPECT_NEAR(get_max_work_rate(), 240'000, 5000);
}

TEST_F(LoadMeterTest, StarvedThreadIsLimitedToTheWorkThatItCompletes) {
  run_intervals(8, 100'000, 0.1, true);
  EXPECT_NEAR(get_max_work_rate(), 90'000, 1);
  run_intervals(36, 90'000, 0.09);
  EXPECT_LT(get_max_work_rate(), 100'000);
  run_intervals(124, 90'000, 0.09);
  EXPECT_GT(get_max_work_rate(), 600'000);
}

TEST_F(LoadMeterTest, LimitReturnsInTwentyFiveSecondsFromAnyStarvation) {
  run_intervals(8, 2000, 0.002, true);
  for (int index = 0; index < 100; ++index) {
    run_intervals(1, get_max_work_rate(), get_max_work_rate() * 1e-6);
  }
  EXPECT_GT(get_max_work_rate(), 700'000);
}

TEST_F(LoadMeterTest, FullThreadReadmitsItsClientsSoonAfterALinkOutage) {
  constexpr double kFullWorkRate = 740'000;
  run_intervals(80, kFullWorkRate, 0.76);
  run_intervals(60, 0, 0.02);
  for (int index = 0; index < 20; ++index) {
    const double work_rate = std::min(get_max_work_rate(), kFullWorkRate);
    run_intervals(1, work_rate, 0.02 + work_rate * 1e-6);
  }
  EXPECT_GT(get_max_work_rate(), kFullWorkRate);
}

TEST_F(LoadMeterTest, OtherWorkOnTheThreadLeavesAMinimumCapacity) {
  run_intervals(40, 0, 1);
  EXPECT_EQ(load.max_work_rate, 16'384);
}

TEST_F(LoadMeterTest, OnlyAPersistentBacklogIsOverload) {
  run_intervals(1, 0, 0, true, 60s);
  EXPECT_FALSE(load.is_congested);
  for (int index = 1; index < 8; ++index) {
    EXPECT_FALSE(load.is_overloaded);
    run_intervals(1, 400'000, 1, true);
    EXPECT_TRUE(load.is_congested);
  }
  EXPECT_TRUE(load.is_overloaded);
  run_intervals(1, 400'000, 1);
  EXPECT_FALSE(load.is_overloaded);
}

TEST_F(LoadMeterTest, RepeatedSheddingIsOverload) {
  for (int index = 0; index < 3; ++index) {
    EXPECT_FALSE(load.is_overloaded);
    meter.record_shed_request();
    run_intervals(1, 400'000, 0.95);
    EXPECT_TRUE(load.is_congested);
  }
  EXPECT_TRUE(load.is_overloaded);
}

}  // namespace
}  // namespace synctree
