#include <gtest/gtest.h>

#include "daemon/reference_monitor.hpp"

namespace synctree {
namespace {

constexpr Duration kMidnight = 20'000 * 24h;
constexpr Duration kRealtimeOffset = kMidnight - 100s;

/// Renews every `period` across a leap at monotonic time 100 s, which is reported `lag` later.
void check_continuity(int leap_s, Duration lag, Duration period) {
  SystemTimescale timescale(37);
  for (Duration monotonic = 0s; monotonic < 200s; monotonic += period) {
    const Duration offset = kRealtimeOffset - (monotonic >= 100s ? leap_s * 1s : 0s);
    timescale.add_sample({monotonic + offset, offset}, 37 + (monotonic >= 100s + lag ? leap_s : 0));
    ASSERT_EQ(timescale.get_tai_offset(), kRealtimeOffset + 37s) << to_seconds(monotonic);
  }
  EXPECT_EQ(timescale.get_utc_offset_s(), 37 + leap_s);
}

TEST(SystemTimescale, TaiIsContinuousAcrossALeapWhenTheReportIsEarlyOrLate) {
  for (const int leap_s : {-1, 1}) {
    for (const Duration lag : {-2s, 0s, 5s}) {
      check_continuity(leap_s, lag, 125ms);
      check_continuity(leap_s, lag, 40s);
    }
  }
}

TEST(SystemTimescale, CountsALeapWithoutAReportedOffset) {
  SystemTimescale timescale(37);
  timescale.add_sample({kMidnight - 30s, kRealtimeOffset}, std::nullopt);
  timescale.add_sample({kMidnight + 30s, kRealtimeOffset - 1s}, std::nullopt);
  EXPECT_EQ(timescale.get_utc_offset_s(), 38);
}

TEST(SystemTimescale, AStepAtNoonIsNotALeap) {
  SystemTimescale timescale(37);
  timescale.add_sample({kMidnight + 12h, kRealtimeOffset}, std::nullopt);
  timescale.add_sample({kMidnight + 12h, kRealtimeOffset - 1s}, std::nullopt);
  EXPECT_EQ(timescale.get_utc_offset_s(), 37);
}

std::optional<UtcReport> interpret_with_2_ms_limit(int clock_state, const timex& status) {
  return interpret_kernel_status(clock_state, status, 2e6);
}

TEST(KernelStatus, IsHealthyOnlyWhileMaxerrorIsWithinTheDeclaredError) {
  EXPECT_EQ(interpret_with_2_ms_limit(TIME_OK, {.maxerror = 1500}), UtcReport{});
  EXPECT_EQ(interpret_with_2_ms_limit(TIME_OK, {.maxerror = 1501}), std::nullopt);
  EXPECT_EQ(interpret_with_2_ms_limit(TIME_ERROR, {.status = STA_UNSYNC}), UtcReport{});
  EXPECT_EQ(interpret_with_2_ms_limit(TIME_ERROR, {.status = STA_UNSYNC | STA_PLL}), std::nullopt);
  EXPECT_EQ(interpret_with_2_ms_limit(TIME_ERROR, {.status = STA_CLOCKERR}), std::nullopt);
  EXPECT_EQ(interpret_with_2_ms_limit(-1, {}), std::nullopt);
}

TEST(KernelStatus, ReportsTheUtcOffsetAndAPendingLeap) {
  EXPECT_EQ(interpret_with_2_ms_limit(TIME_INS, {.tai = 37}), (UtcReport{37, 1}));
  EXPECT_EQ(interpret_with_2_ms_limit(TIME_DEL, {.tai = 37}), (UtcReport{37, -1}));
  EXPECT_EQ(interpret_with_2_ms_limit(TIME_WAIT, {.status = STA_INS, .tai = 1}), UtcReport{});
  EXPECT_EQ(interpret_with_2_ms_limit(TIME_ERROR, {.status = STA_UNSYNC | STA_INS, .tai = 37}),
            (UtcReport{37, 1}));
}

}  // namespace
}  // namespace synctree
