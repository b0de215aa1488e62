// Conversions, forecasts, reasons, the system clock and the monitor, through the C API.
#include <poll.h>

#include <thread>

#include "clock/page/step_detector.hpp"
#include "clock/published_clock.hpp"
#include "tests/reader/page_fixture.hpp"

namespace synctree {
namespace {

/// The oscillator is CLOCK_REALTIME, so the system clock's error is known exactly.
class RadioCallsTest : public PageFixture {
 protected:
  void SetUp() override {
    PageFixture::SetUp();
    oscillator_kind = OscillatorKind::kRealtime;
    writer = std::make_unique<PageWriter>(page_path, oscillator_kind, "",
                                          [this] { return read_oscillator(); });
    ASSERT_EQ(open_reader(), SYNCTREE_OK);
  }

  void TearDown() override {
    synctree_close_monitor(monitor);
    PageFixture::TearDown();
  }

  void commit_record() {
    do {
      record.activation_time = read_oscillator() + kActivationDelay;
      record.base_time = ReferenceTime{record.activation_time.time_since_epoch() + tai_offset};
    } while (!writer->publish_record(record));
  }

  void activate_record() {
    commit_record();
    std::this_thread::sleep_for(kActivationDelay + 1ms);
  }

  synctree_result convert_timestamp(OscillatorTime time) {
    return synctree_convert_timestamp(reader, time.time_since_epoch().count(), &timestamp);
  }

  std::string read_reason() {
    synctree_reason reason{};
    EXPECT_EQ(synctree_read_with_reason(reader, &reading, &reason), SYNCTREE_OK);
    return synctree_get_reason_name(reason);
  }

  synctree_system_reading read_system_clock(synctree_system_clock clock = SYNCTREE_CLOCK_REALTIME) {
    synctree_system_reading result{};
    EXPECT_EQ(synctree_read_system_clock(reader, clock, &result), SYNCTREE_OK);
    return result;
  }

  bool poll_monitor(int timeout_ms) {
    pollfd request{synctree_get_monitor_descriptor(monitor), POLLIN};
    return poll(&request, 1, timeout_ms) == 1;
  }

  synctree_status wait_for_change() {
    synctree_status status{};
    for (int wake_count = 0; wake_count < 20 && status.has_changed == 0; ++wake_count) {
      EXPECT_TRUE(poll_monitor(10'000));
      EXPECT_EQ(synctree_read_monitor(monitor, &status), SYNCTREE_OK);
    }
    EXPECT_EQ(status.has_changed, 1);
    return status;
  }

  std::unique_ptr<PageWriter> writer;
  Duration tai_offset = 37s;
  ClockRecord record{.error_ns = {-100, 100},
                     .lock_expiry = OscillatorTime::max(),
                     .phase_budget_ns = 1e6,
                     .time_properties = {.current_utc_offset_valid = true},
                     .has_locked = true,
                     .unlock_reason = UnlockReason::kNone};
  synctree_timestamp timestamp{};
  synctree_monitor* monitor = nullptr;
};

TEST_F(RadioCallsTest, TimestampConvertsWithTheRecordThatWasInForce) {
  record.rate_ppb = 900;
  activate_record();
  ASSERT_EQ(read_page(), SYNCTREE_OK);
  record.slew_ppb = 90'000;
  record.slew_duration_s = 1;
  activate_record();
  ASSERT_EQ(synctree_convert_timestamp(reader, reading.oscillator_ns, &timestamp), SYNCTREE_OK);
  EXPECT_EQ(timestamp.time_ns, reading.time_ns);
  EXPECT_EQ(timestamp.bound_ns, reading.bound_ns);
}

TEST_F(RadioCallsTest, TimestampOutsideTheEpochOrTheAgeLimitIsRejected) {
  const OscillatorTime before_lock = read_oscillator();
  EXPECT_EQ(convert_timestamp(before_lock - 2s), SYNCTREE_ERROR_OUT_OF_RANGE);
  activate_record();
  for (const OscillatorTime time :
       {before_lock, before_lock + 1h, OscillatorTime::min(), OscillatorTime::max()}) {
    EXPECT_EQ(convert_timestamp(time), SYNCTREE_ERROR_OUT_OF_RANGE);
  }
  const OscillatorTime before_reset = read_oscillator();
  ++record.epoch;
  activate_record();
  EXPECT_EQ(convert_timestamp(before_reset), SYNCTREE_ERROR_OUT_OF_RANGE);
}

TEST_F(RadioCallsTest, SystemTimestampBoundGrowsWithItsAge) {
  const std::int64_t time_ns = read_posix_clock(CLOCK_REALTIME).count();
  activate_record();
  ASSERT_EQ(synctree_convert_system_timestamp(reader, time_ns, 0, &timestamp), SYNCTREE_OK);
  EXPECT_LE(std::abs(timestamp.time_ns - time_ns - tai_offset.count()), timestamp.bound_ns - 100);
  ASSERT_EQ(synctree_convert_system_timestamp(reader, time_ns, 1e8, &timestamp), SYNCTREE_OK);
  EXPECT_GT(timestamp.bound_ns, kActivationDelay.count() / 9);
  EXPECT_EQ(synctree_convert_system_timestamp(reader, time_ns, NAN, &timestamp),
            SYNCTREE_ERROR_INVALID_ARGUMENT);
  ASSERT_EQ(open_reader(), SYNCTREE_OK);
  EXPECT_EQ(synctree_convert_system_timestamp(reader, time_ns, 0, &timestamp),
            SYNCTREE_ERROR_OUT_OF_RANGE);
}

TEST(StepDetector, ExcludesEveryTimestampThatMayPrecedeAStep) {
  const StepDetector detector({.offset = 0s, .realtime = 100s});
  EXPECT_EQ(detector.check_clock({0s, 110s}), 100s);
  EXPECT_EQ(detector.check_clock({1ns, 120s}), 120s);
  EXPECT_EQ(detector.check_clock({1ns - 1s, 130s}), 131s);  // A leap second repeats 130 s.
  EXPECT_EQ(detector.check_clock({1ns - 1s, 140s}), 131s);
  EXPECT_EQ(detector.check_clock({1ns - 38s, 150s}), 187s);
}

TEST(StepDetector, ExcludesTheValuesThatAStepBeforeItsConstructionRepeats) {
  ClockPage page{.realtime_offset = Duration{5s}};
  const StepDetector::Reading now{4s, 100s};
  EXPECT_EQ(StepDetector(now, page).check_clock(now), 101s);
  page.realtime_offset = now.offset;
  page.realtime_continuous_since = 100'900ms;
  EXPECT_EQ(StepDetector(now, page).check_clock(now), 100'900ms);
}

TEST_F(RadioCallsTest, DeadlineInvertsTheClockAcrossTheEndOfASlew) {
  record.rate_ppb = 100'000;
  record.slew_ppb = 90'000;
  record.slew_duration_s = 30;
  activate_record();
  synctree_deadline deadline{};
  for (const Duration distance : {0s, 20s, 3000s}) {
    const ReferenceTime target = record.base_time + distance;
    ASSERT_EQ(synctree_compute_deadline(reader, target.time_since_epoch().count(), &deadline),
              SYNCTREE_OK);
    const OscillatorTime time{Duration{deadline.oscillator_ns}};
    EXPECT_LE(abs(record.compute_time(time) - target), 1ns);
    EXPECT_NEAR(deadline.bound_ns, record.compute_bound_ns(time) + 1, 1);
  }
  EXPECT_EQ(synctree_compute_deadline(reader, INT64_MIN, &deadline), SYNCTREE_ERROR_OUT_OF_RANGE);
}

TEST_F(RadioCallsTest, MonotonicDeadlineIsTheRemainingTimeAhead) {
  activate_record();
  const Duration target = read_oscillator().time_since_epoch() + 5s;
  const Duration before = read_posix_clock(CLOCK_MONOTONIC);
  synctree_deadline deadline{};
  ASSERT_EQ(synctree_compute_deadline(reader, (target + tai_offset).count(), &deadline),
            SYNCTREE_OK);
  EXPECT_GE(Duration{deadline.monotonic_ns}, before + target - read_posix_clock(CLOCK_REALTIME));
  EXPECT_LE(Duration{deadline.monotonic_ns}, read_posix_clock(CLOCK_MONOTONIC) + 5s);
}

TEST_F(RadioCallsTest, TimeToBudgetFollowsTheGrowthOfTheBound) {
  const auto compute_remaining_ns = [this](std::int64_t budget_ns) {
    std::int64_t remaining_ns = -1;
    EXPECT_EQ(synctree_compute_time_to_budget(reader, budget_ns, &remaining_ns), SYNCTREE_OK);
    return remaining_ns;
  };
  EXPECT_EQ(compute_remaining_ns(INT64_MAX), 0);
  activate_record();
  EXPECT_EQ(compute_remaining_ns(102), 0);
  EXPECT_EQ(compute_remaining_ns(103), SYNCTREE_UNBOUNDED);
  record.max_drift_ppb_per_s = 2;
  activate_record();
  const Duration remaining{compute_remaining_ns(102 + 100 * 100)};
  EXPECT_LE(remaining, 100s);
  EXPECT_GE(remaining + (read_oscillator() - record.activation_time), 99'900ms);
}

TEST_F(RadioCallsTest, ReasonNamesWhatEndedTheLock) {
  EXPECT_EQ(read_reason(), "unknown");
  activate_record();
  EXPECT_EQ(read_reason(), "none");
  record.phase_budget_ns = 50;
  activate_record();
  EXPECT_EQ(read_reason(), "bound_over_budget");
  record.lock_expiry = read_oscillator();
  activate_record();
  EXPECT_EQ(read_reason(), "stale_chain");
  record.unlock_reason = UnlockReason::kDisputed;
  activate_record();
  EXPECT_EQ(read_reason(), "disputed");
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(read_reason(), "daemon_stopped");
}

TEST_F(RadioCallsTest, SystemClockIsLockedOnlyNearThePublishedTime) {
  EXPECT_EQ(read_system_clock().bound_ns, SYNCTREE_UNBOUNDED);
  for (const Duration error : {0us, -300us, 2000us}) {
    tai_offset = 37s - error;
    activate_record();
    const synctree_system_reading clock = read_system_clock();
    EXPECT_GE(clock.bound_ns, abs(error).count() + 100);
    EXPECT_NEAR(clock.offset_ns, error.count(), clock.bound_ns - std::abs(clock.offset_ns));
    EXPECT_EQ(clock.state, error < 1ms ? SYNCTREE_LOCKED : SYNCTREE_FREE_RUNNING);
  }
}

TEST_F(RadioCallsTest, OnlyRealtimeNeedsAValidUtcOffset) {
  tai_offset = std::chrono::round<std::chrono::seconds>(read_posix_clock(CLOCK_TAI) -
                                                        read_posix_clock(CLOCK_REALTIME));
  record.time_properties = {};
  record.lock_expiry = read_oscillator();
  activate_record();
  EXPECT_EQ(read_system_clock().bound_ns, SYNCTREE_UNBOUNDED);
  EXPECT_EQ(read_system_clock(SYNCTREE_CLOCK_TAI).state, SYNCTREE_HOLDOVER);
}

TEST_F(RadioCallsTest, MonitorReportsALockItsExpiryAndATruncation) {
  ASSERT_EQ(synctree_open_monitor(page_path.c_str(), &monitor), SYNCTREE_OK);
  EXPECT_EQ(wait_for_change().state, SYNCTREE_FREE_RUNNING);
  record.lock_expiry = read_oscillator() + 1500ms;
  commit_record();
  EXPECT_TRUE(poll_monitor(0));
  EXPECT_EQ(wait_for_change().state, SYNCTREE_LOCKED);
  writer.reset();
  const synctree_status status = wait_for_change();
  EXPECT_EQ(status.state, SYNCTREE_HOLDOVER);
  EXPECT_EQ(status.reason, SYNCTREE_REASON_DAEMON_STOPPED);
  std::filesystem::resize_file(page_path, 0);
  EXPECT_TRUE(poll_monitor(0));
  EXPECT_EQ(wait_for_change().read_result, SYNCTREE_ERROR_STALE_PAGE);
}

TEST_F(RadioCallsTest, MonitorOfAMissingPageSetsErrno) {
  EXPECT_EQ(synctree_open_monitor((page_path.string() + ".absent").c_str(), &monitor),
            SYNCTREE_ERROR_SYSTEM);
  EXPECT_EQ(errno, ENOENT);
  EXPECT_EQ(synctree_get_monitor_descriptor(monitor), -1);
}

TEST_F(RadioCallsTest, TimestampBeforeAFirstLockThatLeftTheRingIsRefused) {
  const OscillatorTime time = read_oscillator();
  for (std::size_t count = 0; count < kClockPageSlotCount; ++count) activate_record();
  EXPECT_EQ(convert_timestamp(time), SYNCTREE_ERROR_OUT_OF_RANGE);
}

}  // namespace
}  // namespace synctree
