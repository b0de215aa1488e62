// The UTC offset of a node's own reference, across leap seconds and reboots.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "daemon/reference/utc_offset_tracker.hpp"
#include "util/file_writer.hpp"
#include "util/input_file.hpp"

namespace synctree {
namespace {

constexpr Duration kMidnight = std::chrono::sys_days{2027y / 7 / 1}.time_since_epoch();
constexpr Duration kHalfYear = 184 * 24h;
constexpr int kUnknown = -1;

UtcReport make_report(int utc_offset_s, int leap_s = 0) {
  return {static_cast<std::int16_t>(utc_offset_s), leap_s};
}

/// The parameter is the leap second at `kMidnight`, which tzdata lacks by default.
class UtcOffset : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(directory);
    write_file(directory / "table", "#@ 3991593600\n3644697600 36\n3692217600 37 # 1 Jan 2017\n");
    load_state();
  }
  void TearDown() override { std::filesystem::remove_all(directory); }

  void load_state(std::int16_t configured_offset_s = 37) {
    tracker = UtcOffsetTracker(UtcOffsetStore(path, configured_offset_s).load_state(),
                               directory / "table");
  }
  void reboot_host(std::int16_t configured_offset_s = 37) {
    UtcOffsetStore(path, 37).store_state(tracker.get_state());
    load_state(configured_offset_s);
  }
  /// Returns the offset at `elapsed` after `kMidnight`, when the clock has stepped back by `step`.
  int add_sample(Duration elapsed, const UtcReport& report = {}, bool is_continuous = true) {
    properties =
        tracker
            .add_sample({kMidnight + elapsed - step, has_phc ? std::nullopt : std::optional{-step},
                         report, is_continuous})
            .value_or(TimeProperties{kUnknown});
    return properties.current_utc_offset;
  }

  std::filesystem::path directory = testing::TempDir() + "utc-offset-" + std::to_string(getpid());
  std::filesystem::path path = directory / "store";
  UtcOffsetTracker tracker{{}};
  TimeProperties properties;
  Duration step{};
  bool has_phc = false;
  int leap_s = GetParam();
};

INSTANTIATE_TEST_SUITE_P(Leap, UtcOffset, testing::Values(1, -1));

TEST_P(UtcOffset, ChangesWithTheStepWhenTheReportIsEarlyOrLate) {
  for (const Duration lag : {-2s, 0s, 5s, 1000s}) {
    for (const Duration period : {125ms, 40'000ms}) {
      load_state();
      for (Duration time = -100s; time < 100s; time += period) {
        step = time >= 0s ? leap_s * 1s : 0s;
        ASSERT_EQ(add_sample(time, make_report(time >= lag ? 37 + leap_s : 37)), 37 + step / 1s)
            << to_seconds(time);
      }
    }
  }
}

TEST_P(UtcOffset, CountsAStepWithoutAReportAndKeepsItAcrossAReboot) {
  add_sample(-30s);
  step = leap_s * 1s;
  EXPECT_EQ(add_sample(30s), 37 + leap_s);
  reboot_host();
  EXPECT_EQ(add_sample(1h), 37 + leap_s);
}

TEST_P(UtcOffset, AStepAtAnotherTimeIsNotALeap) {
  for (const Duration time : {-24h, -12h, 12h}) {
    add_sample(time - 1s);
    step += leap_s * 1s;
    EXPECT_EQ(add_sample(time), 37);
  }
}

TEST_P(UtcOffset, FalseLeapEndsWhenTheClockStepsBack) {
  for (const UtcReport& report : {UtcReport{}, make_report(37)}) {
    for (const Duration delay : {2s, 20s, 7200s}) {
      std::filesystem::remove(path);
      load_state();
      for (Duration time = -20s; time < delay + 20s; time += 1s) {
        step = time >= 0s && time < delay ? leap_s * 1s : 0s;
        ASSERT_EQ(add_sample(time, report), 37 + step / 1s) << to_seconds(time);
      }
      reboot_host();
      EXPECT_EQ(add_sample(3h, report), 37);
    }
  }
}

TEST_P(UtcOffset, TrueLeapSurvivesALaterWrongSecond) {
  for (Duration time = -20s; time < 60s; time += 1s) {
    step = time >= 0s && time != 30s ? leap_s * 1s : 0s;
    ASSERT_EQ(add_sample(time, make_report(37, leap_s)), 37 + step / 1s) << to_seconds(time);
  }
}

TEST_P(UtcOffset, TrueLeapSurvivesAWrongStepInTheSameDirection) {
  for (Duration time = -20s; time < 60s; time += 1s) {
    step = time >= 0s ? leap_s * 1s : 0s;
    if (time == 30s) step *= 2;
    ASSERT_EQ(add_sample(time, make_report(37)), time >= 0s ? 37 + leap_s : 37) << to_seconds(time);
  }
}

TEST_P(UtcOffset, StepBackAfterARebootMakesTheOffsetUnknown) {
  add_sample(-20s, make_report(37));
  step = leap_s * 1s;
  add_sample(20s, make_report(37));
  reboot_host();
  step = leap_s * 2s;
  add_sample(59min, make_report(37, leap_s));
  for (const Duration time : {60min, 61min}) {
    step = leap_s * 2s;  // The second iteration reverses the step back.
    EXPECT_EQ(add_sample(time, make_report(37)), 37 + leap_s);
    step = leap_s * 1s;
    EXPECT_EQ(add_sample(time + 5s, make_report(37)), kUnknown);
  }
  reboot_host();
  EXPECT_EQ(add_sample(3h, make_report(37)), kUnknown);
  EXPECT_EQ(add_sample(4h, make_report(37 + leap_s)), 37 + leap_s);
  std::filesystem::remove(path);  // The recovery procedure for a false leap second.
  load_state();
  EXPECT_EQ(add_sample(5h, make_report(37)), 37);
}

TEST_P(UtcOffset, StepThatMayCorrectDriftDoesNotUndoALeap) {
  add_sample(-20s);
  step = leap_s * 1s;
  add_sample(20s);
  EXPECT_EQ(add_sample(24h, {}, false), 37 + leap_s);
  step = 0s;
  EXPECT_EQ(add_sample(24h + 5s), kUnknown);
  EXPECT_EQ(add_sample(25h, make_report(37 + leap_s)), 37 + leap_s);
}

TEST_P(UtcOffset, LeapThatMayHaveBeenSteppedBackUnobservedNeedsAnotherWitness) {
  add_sample(-20s);
  step = leap_s * 1s;
  add_sample(20s);
  step = 0s;
  EXPECT_EQ(add_sample(2h, {}, false), kUnknown);
  reboot_host();
  EXPECT_EQ(add_sample(3h), kUnknown);
  EXPECT_EQ(add_sample(3h + 1s, make_report(37)), kUnknown);
  for (const UtcReport& report : {make_report(37 + leap_s), make_report(37, leap_s)}) {
    load_state();
    EXPECT_EQ(add_sample(4h, report), 37 + leap_s);
    EXPECT_EQ(add_sample(5h), 37 + leap_s);
  }
  load_state(static_cast<std::int16_t>(37 + leap_s));
  EXPECT_EQ(add_sample(6h), 37 + leap_s);
  write_file(directory / "table", "3692217600 37\n4023388800 " + std::to_string(37 + leap_s));
  load_state();
  EXPECT_EQ(add_sample(7h), 37 + leap_s);
}

TEST_P(UtcOffset, OldOptionsDoNotUndoAReportedOffset) {
  EXPECT_EQ(add_sample(1h, make_report(37 + leap_s)), 37 + leap_s);
  EXPECT_EQ(add_sample(2h, make_report(37, leap_s)), kUnknown);
  EXPECT_EQ(add_sample(3h, make_report(37 + leap_s)), 37 + leap_s);
}

TEST_P(UtcOffset, OldOptionsAnnounceNoSecondLeapAfterAnotherReport) {
  has_phc = true;
  add_sample(-1h, make_report(37, leap_s));
  add_sample(1h, make_report(37 + leap_s));
  for (const Duration time : {-3600s, -5s, 60s})
    EXPECT_EQ(add_sample(kHalfYear + time, make_report(37, leap_s)), 37 + leap_s);
}

TEST_P(UtcOffset, ReportCorrectsAStepThatTheSystemTableRefutes) {
  write_file(directory / "table", "#@\t4038940800\n3692217600 37\n");
  add_sample(-20s, make_report(37));
  step = leap_s * 1s;
  add_sample(2s, make_report(37));
  reboot_host();
  EXPECT_EQ(add_sample(1h, make_report(37)), 37);
}

TEST_P(UtcOffset, WrongDatesLeaveNoTrace) {
  const UtcReport report = make_report(37, leap_s);
  Duration time = -240h;
  add_sample(time, report);
  for (const Duration error : {-2 * kHalfYear, kHalfYear, 4 * kHalfYear}) {
    const UtcState expected = tracker.get_state();
    add_sample((time += 1s) + error, report);
    add_sample((time += 1s) + error, report);
    EXPECT_EQ(add_sample(time += 1s, report), 37);
    EXPECT_EQ(tracker.get_state(), expected);
  }
}

TEST_P(UtcOffset, ContinuousClockThatStartsNearMidnightKeepsTheConfiguredOffset) {
  for (const Duration start : {-2s, 4s}) {
    load_state();
    for (Duration time = start; time < 20s; time += 1s) ASSERT_EQ(add_sample(time), 37);
  }
}

TEST_P(UtcOffset, OptionsThatNobodyChangesCountOnce) {
  for (const bool is_phc : {false, true}) {
    std::filesystem::remove(path);
    load_state();
    has_phc = is_phc;
    step = 0s;
    EXPECT_EQ(add_sample(-1h, make_report(37, leap_s)), 37);
    EXPECT_EQ(properties.get_leap_s(), leap_s);
    step = leap_s * 1s;
    for (const Duration time : {Duration{30s}, Duration{48h}, kHalfYear - 1h}) {
      EXPECT_EQ(add_sample(time, make_report(37, leap_s)), 37 + leap_s);
      EXPECT_EQ(properties.get_leap_s(), 0);
      reboot_host();
    }
  }
}

TEST_P(UtcOffset, CountsALateAndInexactStep) {
  add_sample(-20s, {.leap_s = leap_s});
  EXPECT_EQ(add_sample(5s, {.leap_s = leap_s}), 37);
  EXPECT_EQ(add_sample(14s, {.leap_s = leap_s}), kUnknown);
  step = leap_s * 1s + 700ns;
  EXPECT_EQ(add_sample(16s, {.leap_s = leap_s}), 37 + leap_s);
}

TEST_P(UtcOffset, CountsAnAnnouncedLeapThatWasSlewedDuringAnOutage) {
  add_sample(-20s, {.leap_s = leap_s});
  EXPECT_EQ(add_sample(20s, {.leap_s = leap_s}, false), 37 + leap_s);
}

TEST_P(UtcOffset, FalseAnnouncementNeedsAReportWithoutIt) {
  add_sample(-20s, make_report(37, leap_s));
  EXPECT_EQ(add_sample(20s, make_report(37, leap_s)), kUnknown);
  reboot_host();
  EXPECT_EQ(add_sample(1h, make_report(37, leap_s)), kUnknown);
  EXPECT_EQ(add_sample(2h, make_report(37)), 37);
}

TEST_P(UtcOffset, IncludesALeapSecondThatWasAnnouncedBeforeAnOutage) {
  add_sample(-1h, {.leap_s = leap_s});
  reboot_host();
  EXPECT_EQ(add_sample(-1min), 37);
  load_state();
  EXPECT_EQ(add_sample(-500ms), kUnknown);
  EXPECT_EQ(add_sample(1min), 37 + leap_s);
}

TEST_P(UtcOffset, IsUnknownAfterAnOutageAcrossAPossibleLeapSecond) {
  add_sample(-1h, make_report(37));
  reboot_host();
  EXPECT_EQ(add_sample(1h), kUnknown);
  reboot_host();
  EXPECT_EQ(add_sample(2h), kUnknown);
  EXPECT_EQ(add_sample(3h, make_report(37 + leap_s)), 37 + leap_s);
  EXPECT_EQ(add_sample(4h), 37 + leap_s);

  load_state();
  EXPECT_EQ(add_sample(5h), kUnknown);
  write_file(directory / "table", "#@\t4038940800\n3692217600 37\n");
  EXPECT_EQ(add_sample(6h), 37);
}

TEST_P(UtcOffset, StaysKnownWhileTheClockIsObserved) {
  for (Duration time = -20s; time < 20s; time += 1s) EXPECT_EQ(add_sample(time), 37);
}

TEST_P(UtcOffset, FirstReportWithAFlagAfterTheLeapIsAmbiguous) {
  EXPECT_EQ(add_sample(1h, make_report(37, leap_s)), kUnknown);
  EXPECT_EQ(add_sample(2h, make_report(37 + leap_s)), 37 + leap_s);
}

TEST_P(UtcOffset, ComesFromTheSystemTableWithoutAStore) {
  write_file(directory / "table", "3692217600 37\r\n\r\n4023388800 " + std::to_string(37 + leap_s) +
                                      " # 1 Jul 2027\r\n");
  EXPECT_EQ(add_sample(-5s), 37);
  load_state();
  EXPECT_EQ(add_sample(5s), 37 + leap_s);
  load_state();
  EXPECT_EQ(add_sample(1h, make_report(37)), 37 + leap_s);
  EXPECT_EQ(add_sample(2h, {.utc_offset_s = 37, .is_receiver_offset = true}), kUnknown);
}

TEST_P(UtcOffset, NewConfigurationReplacesTheStore) {
  add_sample(1h, make_report(37 + leap_s));
  reboot_host(39);
  EXPECT_EQ(add_sample(2h), 39);
}

TEST_P(UtcOffset, ReadsTheFilesOfReleasesUpTo060) {
  write_file(path, "3692217600 37\n3692217600 " + std::to_string(37 + leap_s) + "\n");
  load_state();
  EXPECT_EQ(add_sample(1h), 37 + leap_s);
  write_file(path,
             "3692217600 37\n3692217600 37\n4023388800 " + std::to_string(37 + leap_s) + "\n");
  load_state();
  EXPECT_EQ(add_sample(1h), 37 + leap_s);
}

TEST_P(UtcOffset, ReadsAnAnnouncementThatRelease060Wrote) {
  write_file(path, "3692217600 37\n3692217600 37\n3991852800 38\n");
  for (const Duration time : {-1h, 1h}) {
    load_state();
    EXPECT_EQ(add_sample(time - 365 * 24h), time < 0s ? 37 : 38);
  }
}

TEST_P(UtcOffset, DamagedFileIsKeptAndGivesNoOffset) {
  write_file(path, "3692217600 37\n");
  {
    UtcOffsetStore store(path, 37);
    store.store_state(store.load_state());
  }
  EXPECT_EQ(read_input_file(path, 100), "3692217600 37\n");
  load_state();
  EXPECT_EQ(add_sample(1h), kUnknown);
  EXPECT_EQ(add_sample(2h, make_report(37 + leap_s)), 37 + leap_s);
}

TEST_P(UtcOffset, StartWithTheNewOffsetDoesNotRepeatAListedLeapSecond) {
  write_file(directory / "table", "#@ 4100000000\n3692217600 37\n" +
                                      std::to_string(kMidnight / 1s + 2'208'988'800) + " " +
                                      std::to_string(37 + leap_s) + "\n");
  step = leap_s * 1s;
  for (const Duration start : {200ms, 2000ms, 5000ms, 12'000ms}) {
    load_state(static_cast<std::int16_t>(37 + leap_s));
    for (Duration elapsed = start; elapsed < 30s; elapsed += 1s) add_sample(elapsed);
    EXPECT_EQ(add_sample(30s), 37 + leap_s) << to_seconds(start);
  }
}

TEST_P(UtcOffset, FailedWriteIsRepeated) {
  add_sample(1h, make_report(37 + leap_s));
  std::filesystem::create_directory(path);
  {
    UtcOffsetStore store(path, 37);
    store.store_state(tracker.get_state());
    std::this_thread::sleep_for(100ms);
    std::filesystem::remove(path);
    for (int poll_count = 0; poll_count < 6000 && !std::filesystem::exists(path); ++poll_count) {
      store.flush_state();
      std::this_thread::sleep_for(10ms);
    }
  }
  EXPECT_EQ(UtcOffsetStore(path, 37).load_state(), tracker.get_state());
}

TEST_P(UtcOffset, CorrectedOffsetReplacesTheFileWithoutRoomForACopy) {
  UtcOffsetStore(path, 37).store_state({.offset_s = 39});
  const std::filesystem::path temporary_path = std::string(path) + ".new";
  std::filesystem::create_directory(temporary_path);
  UtcOffsetStore(path, 37).store_state({.offset_s = static_cast<std::int16_t>(37 + leap_s)});
  std::filesystem::remove(temporary_path);
  EXPECT_EQ(UtcOffsetStore(path, 37).load_state().offset_s, 37 + leap_s);
}

TEST_P(UtcOffset, CopiedFileGivesOnlyTheConfiguredOffset) {
  const auto restore_backup = [&](const UtcState& state) {
    UtcOffsetStore(path, 37).store_state(state);
    std::filesystem::copy_file(path, directory / "backup");
    std::filesystem::rename(directory / "backup", path);
    load_state();
  };
  restore_backup({.offset_s = 37, .expiry = kMidnight});
  EXPECT_EQ(add_sample(-1h), 37);
  restore_backup({.offset_s = 37, .expiry = kMidnight, .announced_leap_s = leap_s});
  EXPECT_EQ(add_sample(1h), kUnknown);
  restore_backup({.offset_s = static_cast<std::int16_t>(37 + leap_s), .expiry = kMidnight});
  EXPECT_EQ(add_sample(-2h), kUnknown);
  reboot_host();
  EXPECT_EQ(add_sample(-1h), kUnknown);
  EXPECT_EQ(add_sample(-59min, make_report(37)), 37);
  reboot_host();
  EXPECT_EQ(add_sample(-58min), 37);
}

// A file of release 0.6.0 has no identity. A snapshot restores the identity with the contents.
TEST_P(UtcOffset, KnownFailureSnapshotOrCopyWithoutAFileIdReturnsACorrectedOffset) {
  for (const bool is_snapshot : {false, true}) {
    UtcOffsetStore(path, 37).store_state(
        {.offset_s = static_cast<std::int16_t>(37 + leap_s), .expiry = kMidnight});
    const std::filesystem::path backup_path = directory / "backup";
    const std::string text = read_input_file(path, 4096);
    if (is_snapshot) {
      std::filesystem::create_hard_link(path, backup_path);
    } else {
      write_file(backup_path, text.substr(0, text.find("#file_id")));
    }
    UtcOffsetStore(path, 37).store_state({.offset_s = 37, .expiry = kMidnight});
    std::filesystem::rename(backup_path, path);
    load_state();
    const int offset_s = add_sample(-1h);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(offset_s, kUnknown), "kUnknown");
    EXPECT_EQ(offset_s, 37 + leap_s);
  }
}

}  // namespace
}  // namespace synctree
