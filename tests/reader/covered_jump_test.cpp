// Jumps of the oscillator that widen the bound and keep the epoch.
#include <gtest/gtest-spi.h>

#include "clock/page/page_reader.hpp"
#include "tests/reader/page_fixture.hpp"

namespace synctree {
namespace {

TEST(CoveredJumpTest, TimestampFromBeforeTheCoveringRecordHasItsBound) {
  const auto page = std::make_unique<ClockPage>();
  OscillatorTime now{100s};
  for (const double bound_ns : {40'000, 100'000, 70'000, 71'000}) {
    const ClockRecord record{.activation_time = now + 100ms,
                             .base_time = ReferenceTime{now.time_since_epoch()},
                             .error_ns = {-bound_ns, bound_ns},
                             .has_locked = true};
    ASSERT_TRUE(page->records.publish_record(record, [&] { return now; }));
    now += 200ms;
  }
  const PageReader reader{*page, CLOCK_MONOTONIC_RAW};
  for (const auto& [age, expected_bound_ns] : {std::pair{600ms, 100'000}, {200ms, 70'000}}) {
    PageSample sample;
    ASSERT_EQ(page->records.read_sample([&] { return now; }, sample), ReadStatus::kOk);
    ASSERT_EQ(reader.rewind_sample(now.time_since_epoch() - age, sample), SYNCTREE_OK);
    EXPECT_NEAR(sample.compute_reading().bound_ns, expected_bound_ns, 10);
  }
}

// Expected failure: a backward jump decreases the published time, so it should end the epoch.
TEST(CoveredJumpTest, BackwardJumpOfASteeredPhcIsAReset) {
  OscillatorMonitor monitor{select_jump_thresholds(Role::kRadio, true), {.host_time = 100s}};
  const OscillatorCheck check =
      monitor.update_offset({-401us, -400us, 100s + 10ms}, {.has_locked = true}, false);
  EXPECT_GE(check.max_jump_ns, 400'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(check.is_reset), "is_reset");
}

}  // namespace
}  // namespace synctree
