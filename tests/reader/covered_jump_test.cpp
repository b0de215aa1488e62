// Jumps of the oscillator that widen the bound and keep the epoch.
#include <gtest/gtest-spi.h>

#include <thread>

#include "clock/page/page_reader.hpp"
#include "tests/reader/page_fixture.hpp"

namespace synctree {
namespace {

TEST(CoveredJumpTest, TimestampFromBeforeTheCoveringRecordHasItsBound) {
  const auto page = std::make_unique<ClockPage>();
  OscillatorTime now{100s};
  for (const double bound_ns : {40'000, 100'000, 70'000, 71'000}) {
    ClockRecord record{.activation_time = now + 100ms,
                       .base_time = ReferenceTime{now.time_since_epoch()},
                       .error_ns = {-bound_ns, bound_ns},
                       .has_locked = true};
    record.checksum = record.compute_checksum(page->records.get_generation() + 1);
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

TEST(CoveredJumpTest, BackwardJumpOfASteeredPhcIsAReset) {
  OscillatorMonitor monitor{select_jump_thresholds(Role::kRadio, true), {.host_time = 100s}};
  const OscillatorCheck check =
      monitor.update_offset({-401us, -400us, 100s + 10ms}, {.has_locked = true}, false);
  EXPECT_TRUE(check.is_reset);
}

TEST(CoveredJumpTest, DriftDuringAPreemptedReadIsNotAReset) {
  const Duration start_time = read_posix_clock(CLOCK_MONOTONIC_RAW);
  const auto read_phc = [&] {
    const Duration now = read_posix_clock(CLOCK_MONOTONIC_RAW);
    return OscillatorTime{now + (now - start_time) / 5000};
  };
  OffsetForecast forecast{.rate_ppb = 200'000};
  forecast.set_offset(measure_host_offset(OscillatorKind::kPhc, read_phc));
  const HostOffset offset = measure_host_offset(OscillatorKind::kPhc, [&] {
    const OscillatorTime reading = read_phc();
    std::this_thread::sleep_for(200ms);
    return reading;
  });
  EXPECT_FALSE(forecast.check_offset(offset, {.has_locked = true}).is_reset);
}

/// A PHC at the host clock's rate, whose daemon stopped so long ago that drift explains 400 us.
class StoppedDaemonTest : public testing::Test {
 protected:
  void SetUp() override {
    const Duration stop_time = read_posix_clock(CLOCK_MONOTONIC_RAW) - 10s;
    ClockRecord record{.activation_time = OscillatorTime{stop_time}, .has_locked = true};
    record.checksum = record.compute_checksum(1);
    ASSERT_TRUE(page.records.publish_record(record, [] { return OscillatorTime{}; }));
    page.oscillator.kind = OscillatorKind::kPhc;
    page.reset_detector.update_offset({.host_time = stop_time}, record, false);
    page.forecasts.store_forecast(
        {.host_time = stop_time, .offset_error_ns = 200, .rate_error_ppb = 50'000});
  }

  synctree_result read_page(const PageReader& reader) {
    return reader.read_sample([&] { return read_posix_clock(CLOCK_MONOTONIC_RAW) + step; }, sample);
  }

  ClockPage page;
  Duration step{};
  PageSample sample;
};

TEST_F(StoppedDaemonTest, TimeOfANewReaderDoesNotPrecedeAReadBeforeABackwardJump) {
  for (int trial = 0; trial < 20; ++trial) {
    step = 0us;
    ASSERT_EQ(read_page({page, CLOCK_MONOTONIC_RAW}), SYNCTREE_OK);
    const ReferenceTime earlier_time = sample.compute_reading().time;
    step = -400us;
    ASSERT_EQ(read_page({page, CLOCK_MONOTONIC_RAW}), SYNCTREE_OK);
    EXPECT_GE(sample.compute_reading().time, earlier_time);
    EXPECT_GE(sample.compute_reading().bound_ns, 400'000);
  }
}

TEST_F(StoppedDaemonTest, NewReaderAllowsForAJumpThatUndoesADrift) {
  step = 400us;
  ASSERT_EQ(read_page({page, CLOCK_MONOTONIC_RAW}), SYNCTREE_OK);
  const ReferenceTime earlier_time = sample.compute_reading().time;
  step = 0us;
  ASSERT_EQ(read_page({page, CLOCK_MONOTONIC_RAW}), SYNCTREE_OK);
  EXPECT_GE(sample.compute_reading().time, earlier_time);
}

TEST_F(StoppedDaemonTest, OpenReaderFailsAtAJump) {
  for (const Duration jump : {-400us, 400us}) {
    const PageReader reader{page, CLOCK_MONOTONIC_RAW};
    step = 0us;
    ASSERT_EQ(read_page(reader), SYNCTREE_OK);
    step = jump;
    EXPECT_EQ(read_page(reader), SYNCTREE_ERROR_OSCILLATOR_RESET);
  }
}

/// A PHC that stopped at `kStopTime`, one second of host time before the read.
class StoppedPhcTest : public testing::Test {
 protected:
  static constexpr OscillatorTime kStopTime{100s};

  synctree_result publish_and_read(ClockRecord record) {
    record.checksum = record.compute_checksum(page.records.get_generation() + 1);
    EXPECT_TRUE(page.records.publish_record(record, [] { return OscillatorTime{}; }));
    page.records.set_initial_epoch(0);
    page.forecasts.store_forecast({});
    page.oscillator.kind = OscillatorKind::kPhc;
    const Duration host_time = read_posix_clock(CLOCK_MONOTONIC_RAW) - 1s;
    const Duration offset = kStopTime.time_since_epoch() - host_time;
    page.reset_detector.update_offset({offset, offset, host_time}, record, false);
    const PageReader reader{page, CLOCK_MONOTONIC_RAW};
    return reader.read_sample([] { return kStopTime.time_since_epoch(); }, sample);
  }

  ClockPage page;
  PageSample sample;
};

TEST_F(StoppedPhcTest, PageThatNeverLockedReadsAsFreeRunning) {
  ASSERT_EQ(publish_and_read({.activation_time = kStopTime + 1s}), SYNCTREE_OK);
  EXPECT_EQ(sample.compute_reading().state, ClockState::kFreeRunning);
}

TEST_F(StoppedPhcTest, ReadFailsIfTheNextRecordHasLocked) {
  EXPECT_EQ(publish_and_read({.activation_time = kStopTime + 1s, .has_locked = true}),
            SYNCTREE_ERROR_OSCILLATOR_RESET);
}

TEST(JumpGuardTest, ResetThatUndoesADriftNeverDecreasesTimeBetweenTwoReaders) {
  // Returns the oscillator time of a new reader's first read, unless that fails.
  const auto read_time = [](Duration start_time, Duration offset) -> std::optional<Duration> {
    JumpGuard guard;
    for (Duration time = start_time;; time += 100us) {
      const JumpGuard::Verdict verdict = guard.check_read(
          {.host_time = 1s}, {offset, offset, time}, {.has_locked = true}, 0, time - start_time);
      if (verdict == JumpGuard::Verdict::kAccept) return time + offset;
      if (verdict == JumpGuard::Verdict::kReject) return std::nullopt;
    }
  };
  for (const Duration drift : {-240ms, 5ms, 20ms, 240ms, 400ms, 3000ms}) {
    const std::optional<Duration> earlier_time = read_time(24h, drift);
    EXPECT_TRUE(earlier_time || drift > 250ms) << drift.count();
    EXPECT_GE(read_time(24h + 1us, 0s).value(), earlier_time) << drift.count();
  }
}

TEST(JumpGuardTest, KnownFailureReadsFailAfterALongDriftUnderAStoppedDaemon) {
  const auto is_accepted = [](Duration drift) {
    return JumpGuard{}.check_read({.host_time = 1s}, {drift, drift, 10'000s},
                                  {.has_locked = true}) == JumpGuard::Verdict::kAccept;
  };
  EXPECT_TRUE(is_accepted(249ms));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_accepted(251ms)), "is_accepted");
}

TEST(JumpGuardTest, ReadsResumeOnceTheSlewLimitCoversAStepOrInANewEpoch) {
  JumpGuard guard;
  const auto is_accepted = [&](Duration host_time, Duration offset, std::uint32_t epoch = 0) {
    return guard.check_read({.host_time = 1s, .offset = epoch * 37s}, {offset, offset, host_time},
                            {.epoch = epoch, .has_locked = true}) == JumpGuard::Verdict::kAccept;
  };
  EXPECT_TRUE(is_accepted(100s, -200us));
  EXPECT_TRUE(is_accepted(200s, -400us));
  EXPECT_FALSE(is_accepted(200'010ms, -300us));
  EXPECT_FALSE(is_accepted(201s, -300us));
  EXPECT_TRUE(is_accepted(203s, -300us));
  EXPECT_FALSE(is_accepted(204s, 5ms));
  EXPECT_TRUE(is_accepted(205s, 37s, 1));
}

}  // namespace
}  // namespace synctree
