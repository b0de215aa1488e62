#include "clock/oscillator_monitor.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "clock/jump_guard.hpp"
#include "clock/page/oscillator_check.hpp"

namespace synctree {
namespace {

/// An oscillator that is 60 ppm from the host clock, and has been measured for 20 s.
class OscillatorMonitorTest : public testing::Test {
 protected:
  void SetUp() override { expect_no_jump(20s); }

  /// The reading falls at a random instant of a measurement that takes `width`.
  HostOffset measure_offset(Duration delay, Duration width = 2us) {
    host_time += delay;
    offset_ns += rate_ppb * to_seconds(delay);
    rate_ppb += drift_ppb_per_s * to_seconds(delay);
    const Duration low = round_to_duration(offset_ns) - Duration{random_engine()} % width;
    return {low, low + width, host_time};
  }

  OscillatorCheck run_check(Duration width = 2us) {
    return monitor.update_offset(measure_offset(62'500us, width), record, false);
  }

  OscillatorCheck check_as_reader(Duration delay = 1ms) {
    return monitor.get_forecast().check_offset(measure_offset(delay), record);
  }

  /// The lock follows the last measurement by `delay`, and is `step` ahead of `record`.
  [[nodiscard]] bool accepts_lock(Duration delay, Duration step) const {
    const OscillatorTime time{host_time + delay + round_to_duration(offset_ns)};
    const Duration gain = round_to_duration(rate_ppb * to_seconds(delay));
    return monitor.accepts_record({.activation_time = time,
                                   .base_time = record.compute_time(time) + gain + step,
                                   .has_locked = true});
  }

  void expect_no_jump(Duration duration) {
    for (const Duration end = host_time + duration; host_time < end;) {
      const OscillatorCheck check = run_check(random_engine() % 16 == 0 ? 300us : 2us);
      ASSERT_FALSE(check.is_reset);
      ASSERT_EQ(check.max_jump_ns, 0);
    }
  }

  std::minstd_rand random_engine;  // NOLINT(cert-msc32-c,cert-msc51-cpp): tests are repeatable.
  Duration host_time = 100s;
  double offset_ns = 0;
  double rate_ppb = 60'000;
  double drift_ppb_per_s = 0;
  ClockRecord record{.has_locked = true};
  OscillatorMonitor monitor{{}, {}};
};

TEST_F(OscillatorMonitorTest, DriftOfTwoCrystalsIsNoJump) {
  for (const double drift : {40, -40}) {
    drift_ppb_per_s = drift;
    expect_no_jump(1h);
  }
}

TEST_F(OscillatorMonitorTest, WideReadAfterAStopCoversAJumpThatNarrowReadsShow) {
  for (int check_count = 0; check_count < 1000; ++check_count) run_check(100ns);
  offset_ns += 2000;
  ASSERT_GE(monitor.get_forecast().check_offset(measure_offset(15s, 100ns), record).max_jump_ns,
            2000);
  HostOffset offset = measure_offset(1ms, 100ns);
  offset.low -= 2us;
  offset.high += 2us;
  EXPECT_TRUE(monitor.get_forecast().is_slow(offset));
  EXPECT_GE(monitor.get_forecast().check_offset(offset, record).max_jump_ns, 2000);
  EXPECT_GE(monitor.update_offset(offset, record, false).max_jump_ns, 2000);
}

TEST_F(OscillatorMonitorTest, PauseOnABusyHostIsNoJump) {
  for (int trial = 0; trial < 500; ++trial) {
    for (int index = 0; index < 160 + trial % 128; ++index)
      ASSERT_EQ(run_check(random_engine() % 4 == 0 ? 4us : 100ns).max_jump_ns, 0) << trial;
    ASSERT_EQ(monitor.update_offset(measure_offset(25s, 100ns), record, false).max_jump_ns, 0)
        << trial;
  }
}

TEST_F(OscillatorMonitorTest, DriftOfTheHostClockDuringAPauseIsCoveredButNotCalledAJump) {
  offset_ns += 8000;
  const OscillatorCheck check = monitor.update_offset(measure_offset(25s), record, false);
  EXPECT_GE(check.max_jump_ns, 8000);
  EXPECT_TRUE(check.may_be_drift);

  monitor = {select_jump_thresholds(Role::kRadio, true), {}};
  expect_no_jump(20s);
  offset_ns += 200'000;
  const OscillatorCheck jump = monitor.update_offset(measure_offset(25s), record, false);
  EXPECT_GE(jump.max_jump_ns, 200'000);
  EXPECT_FALSE(jump.may_be_drift);
}

TEST_F(OscillatorMonitorTest, JumpUnderAStoppedDaemonFailsReadsOrIsCoveredAtEveryAge) {
  offset_ns -= 1e6;
  EXPECT_TRUE(check_as_reader(60s).is_reset);
  for (int age_s = 60; age_s < 1000; ++age_s) {
    const OscillatorCheck check = check_as_reader(1s);
    const double rate_error_ns = double{monitor.get_forecast().rate_error_ppb} * age_s;
    ASSERT_TRUE(check.is_reset || check.max_jump_ns >= 1e6 - rate_error_ns) << age_s;
  }
}

TEST_F(OscillatorMonitorTest, ReadersCoverAPossibleJumpUntilARecordWithItIsInForce) {
  measure_offset(30s);
  offset_ns += 30'000;
  EXPECT_GE(run_check().max_jump_ns, 20'000);
  for (int publication_count = 0; publication_count < 2; ++publication_count) {
    expect_no_jump(1s);
    EXPECT_GE(check_as_reader().max_jump_ns, 20'000);
    monitor.count_publication(record);
  }
  EXPECT_EQ(check_as_reader().max_jump_ns, 0);
}

TEST_F(OscillatorMonitorTest, ResumedDaemonLetsReadersWaitForADriftThatAResetUndid) {
  const auto check_first_read = [&](Duration delay, Duration call_duration) {
    return JumpGuard{}.check_read(monitor.get_forecast(), measure_offset(delay), record, 0,
                                  call_duration);
  };
  offset_ns += 200e6;
  ASSERT_EQ(check_first_read(2h, 1s), JumpGuard::Verdict::kAccept);
  offset_ns -= 200e6;
  for (int index = 0; index < 3; ++index) {
    ASSERT_FALSE(run_check().is_reset);
    monitor.count_publication(record);
    EXPECT_EQ(check_first_read(0s, 11ms), JumpGuard::Verdict::kRepeat) << index;
  }
  expect_no_jump(250ms);
  EXPECT_EQ(check_first_read(0s, 10us), JumpGuard::Verdict::kAccept);
}

// See journal/bugs/relock-after-phc-reset-steps.md.
TEST_F(OscillatorMonitorTest, KnownFailureLockAfterAResetStepsByUnobservedDriftOver2Milliseconds) {
  record.activation_time = OscillatorTime{host_time};
  record.max_drift_ppb_per_s = 1;
  offset_ns += 4e6;
  ASSERT_FALSE(check_as_reader(1h).is_reset);
  offset_ns -= 4e6;
  ASSERT_TRUE(monitor.update_offset(measure_offset(1ms), record, true).is_reset);
  EXPECT_FALSE(accepts_lock(19s, 0s));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(accepts_lock(39s, 0s)), "accepts_lock");
}

TEST_F(OscillatorMonitorTest, PreemptedMeasurementDoesNotHideAReset) {
  offset_ns += 100'000;
  EXPECT_FALSE(run_check(10ms).is_reset);
  EXPECT_TRUE(run_check().is_reset);
  expect_no_jump(20s);
}

TEST_F(OscillatorMonitorTest, SlowReadsAfterAFastReadAreNoJump) {
  for (int trial = 0; trial < 100; ++trial) {
    monitor = {{}, {}};
    for (int index = 0; index < 320; ++index) {
      const OscillatorCheck check = run_check(index == 1 ? 1us : 60us);
      ASSERT_FALSE(check.is_reset);
      ASSERT_EQ(check.max_jump_ns, 0);
      ASSERT_EQ(check_as_reader().max_jump_ns, 0);
    }
  }
}

TEST_F(OscillatorMonitorTest, SlowReadsAfterAResetDoNotHideTheNextReset) {
  for (int trial = 0; trial < 100; ++trial) {
    offset_ns += 20'000;
    ASSERT_TRUE(run_check(6us).is_reset) << trial;
    for (int index = 0; index < 20; ++index) {
      ASSERT_FALSE(run_check(index == 0 ? 1us : 6us).is_reset);
    }
  }
}

TEST_F(OscillatorMonitorTest, ClearedAdjustmentBeforeASlowerReadIsNoReset) {
  for (const double clearable_ppb : {30'000, -60'000, 95'000}) {
    const auto is_reset = [&](Duration delay, Duration width) {
      return monitor
          .update_offset(measure_offset(delay, width), record, false, std::abs(clearable_ppb))
          .is_reset;
    };
    for (int trial = 0; trial < 200; ++trial) {
      for (int index = 0; index <= trial; ++index) ASSERT_FALSE(is_reset(62'500us, 100ns)) << trial;
      offset_ns += clearable_ppb / 16;
      ASSERT_FALSE(is_reset(62'500us, 100ns + trial * 20ns)) << trial;
      ASSERT_FALSE(is_reset(10us, 100ns)) << trial;
    }
  }
}

TEST_F(OscillatorMonitorTest, ClearedAdjustmentUnderAStoppedDaemonIsNoReset) {
  rate_ppb += 40'000;
  const OscillatorCheck check = monitor.update_offset(measure_offset(30s), record, false, 40'000);
  EXPECT_FALSE(check.is_reset);
  EXPECT_NEAR(check.max_jump_ns, 1.2e6, 30'000);
}

TEST_F(OscillatorMonitorTest, LockAfterAResetWaitsForTheErrorOfAClearedAdjustment) {
  const HostOffset offset = measure_offset(30s);
  ASSERT_TRUE(monitor.update_offset(offset, record, true, 40'000).is_reset);
  record.activation_time = OscillatorTime{host_time + offset.get_midpoint() + 11s};
  EXPECT_FALSE(monitor.accepts_record(record));
  record.activation_time += 2s;
  EXPECT_TRUE(monitor.accepts_record(record));
}

TEST_F(OscillatorMonitorTest, LockAfterAResetWaitsForAJumpThatReadersMayHaveCovered) {
  offset_ns += 100'000;
  ASSERT_GT(check_as_reader(60s).max_jump_ns, 0);
  ASSERT_TRUE(monitor.update_offset(measure_offset(1ms), record, true).is_reset);
  EXPECT_FALSE(accepts_lock(900ms, 0s));
  EXPECT_TRUE(accepts_lock(2s, 0s));
}

TEST_F(OscillatorMonitorTest, LockAfterAResetWaitsForItsStepAndNotForAWideBound) {
  record.error_ns = {-1e9, 1e9};
  ASSERT_TRUE(monitor.update_offset(measure_offset(1ms), record, true).is_reset);
  EXPECT_TRUE(accepts_lock(1s, 10us));
  EXPECT_FALSE(accepts_lock(39s, 4ms));
  EXPECT_TRUE(accepts_lock(45s, 4ms));
  monitor.discard_lost_clock();
  EXPECT_TRUE(accepts_lock(1s, 4ms));
}

TEST_F(OscillatorMonitorTest, ResetDuringALongStopDelaysTheLockByAbout20Seconds) {
  record.activation_time = OscillatorTime{host_time};
  record.max_drift_ppb_per_s = 1;
  ASSERT_TRUE(monitor.update_offset(measure_offset(24h), record, true).is_reset);
  EXPECT_FALSE(accepts_lock(19s, 0s));
  EXPECT_TRUE(accepts_lock(21s, 0s));
}

TEST_F(OscillatorMonitorTest, JumpThatTheHostClockProvesIsNoticedInEveryRole) {
  for (const Role role : {Role::kGrandmaster, Role::kRelay}) {
    monitor = {select_jump_thresholds(role, false), {}};
    for (int index = 0; index < 320; ++index) ASSERT_EQ(run_check(100ns).max_jump_ns, 0);
    offset_ns += 1200;
    const OscillatorCheck check = run_check(100ns);
    EXPECT_TRUE(role == Role::kRelay ? check.is_reset : check.max_jump_ns >= 1200);
  }
}

TEST_F(OscillatorMonitorTest, SlowReadOfAReaderCoversAJump) {
  offset_ns -= 22'000;
  HostOffset offset = measure_offset(1ms);
  offset.high += 40us;
  const OscillatorCheck check = monitor.get_forecast().check_offset(offset, record);
  const bool is_covered = check.is_reset || check.max_jump_ns >= 22'000;
  EXPECT_TRUE(is_covered);
}

TEST_F(OscillatorMonitorTest, ReadsThatStaySlowerAreConclusive) {
  for (int index = 0; index < 3; ++index) EXPECT_TRUE(run_check(30us).is_inconclusive);
  for (int index = 0; index < 100; ++index) ASSERT_FALSE(run_check(30us).is_inconclusive);
}

TEST_F(OscillatorMonitorTest, GrandmasterWithAWideBoundLocks20SecondsAfterAReset) {
  monitor = {select_jump_thresholds(Role::kGrandmaster, false), monitor.get_forecast()};
  record.error_ns = {-1e9, 1e9};
  ASSERT_TRUE(monitor.update_offset(measure_offset(1ms), record, true).is_reset);
  EXPECT_TRUE(accepts_lock(21s, 1s));
}

TEST_F(OscillatorMonitorTest, ChangedRateIsMeasuredAgain) {
  rate_ppb += 300'000;
  const OscillatorCheck check = run_check();
  EXPECT_TRUE(check.is_reset || check.max_jump_ns >= 18'750);
  expect_no_jump(20s);
}

TEST(HostOffsetTest, WidthCountsTheOscillatorReadOnce) {
  Duration previous_end{};
  Duration end = read_posix_clock(CLOCK_MONOTONIC_RAW);
  const HostOffset offset = measure_host_offset(OscillatorKind::kSteeredPhc, [&] {
    std::this_thread::sleep_for(10ms);
    previous_end = end;
    end = read_posix_clock(CLOCK_MONOTONIC_RAW);
    return OscillatorTime{end};
  });
  const Duration last_attempt = read_posix_clock(CLOCK_MONOTONIC_RAW) - previous_end;
  // The margin covers the steering of CLOCK_MONOTONIC.
  EXPECT_LE(offset.high - offset.low, last_attempt * 5 / 4);
}

}  // namespace
}  // namespace synctree
