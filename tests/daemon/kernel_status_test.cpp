#include <gtest/gtest.h>

#include "daemon/reference/kernel_status.hpp"

namespace synctree {
namespace {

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

TEST(KernelStatus, AddsTheOffsetThatThePllHasNotRemovedYet) {
  EXPECT_EQ(interpret_with_2_ms_limit(TIME_OK, {.offset = -500, .maxerror = 1000}), UtcReport{});
  EXPECT_EQ(interpret_with_2_ms_limit(TIME_OK, {.offset = -501, .maxerror = 1000}), std::nullopt);
  EXPECT_EQ(interpret_with_2_ms_limit(TIME_OK, {.offset = 1'500'000, .status = STA_NANO}),
            UtcReport{});
  EXPECT_EQ(interpret_with_2_ms_limit(TIME_OK, {.offset = 1'500'001, .status = STA_NANO}),
            std::nullopt);
}

}  // namespace
}  // namespace synctree
