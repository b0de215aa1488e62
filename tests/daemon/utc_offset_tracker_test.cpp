// The UTC offset of a node's own reference, across leap seconds and restarts.
#include "daemon/reference/utc_offset_tracker.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

/// The first possible leap second that the built-in table lacks.
const Duration kMidnight = kBuiltInLeapTable.end_time;
const Duration kHalfYear = find_next_leap_time(kMidnight) - kMidnight;
constexpr int kUnknown = -1;

UtcReport make_report(int utc_offset_s, int leap_s = 0, UtcOrigin origin = UtcOrigin::kCaller) {
  return {static_cast<std::int16_t>(utc_offset_s), leap_s, origin};
}

UtcReport make_setting(int utc_offset_s, int leap_s = 0) {
  return make_report(utc_offset_s, leap_s, UtcOrigin::kSetting);
}

/// The parameter is the leap second at `kMidnight`.
class UtcOffset : public testing::TestWithParam<int> {
 protected:
  void restart_daemon(std::optional<std::int16_t> configured_s = {},
                      std::optional<std::int16_t> stored_s = {}) {
    tracker.emplace(table, configured_s, stored_s);
  }
  void update_table(bool has_leap) {
    table = {.end_time = kMidnight + kHalfYear};
    if (has_leap) table.leaps = {{kMidnight, new_offset_s}};
  }
  /// Returns the offset at `elapsed` after `kMidnight`, when the clock has stepped back by `step`.
  int add_sample(Duration elapsed, const UtcReport& report = {}, bool is_continuous = true) {
    properties =
        tracker.value()
            .add_sample({kMidnight + elapsed - step, has_phc ? std::nullopt : std::optional{-step},
                         report, is_continuous})
            .value_or(TimeProperties{kUnknown});
    return properties.current_utc_offset;
  }

  LeapTable table;
  std::optional<UtcOffsetTracker> tracker{std::in_place, table};
  TimeProperties properties;
  Duration step{};
  bool has_phc = false;
  int leap_s = GetParam();
  std::int16_t new_offset_s = static_cast<std::int16_t>(37 + leap_s);
};

INSTANTIATE_TEST_SUITE_P(Leap, UtcOffset, testing::Values(1, -1));

TEST_P(UtcOffset, ChangesWithTheStepWhenTheReportIsEarlyOrLate) {
  for (const bool is_listed : {false, true}) {
    if (is_listed) update_table(true);
    for (const Duration lag : {-2s, 0s, 5s, 1000s}) {
      for (const Duration period : {125ms, 40'000ms}) {
        restart_daemon();
        for (Duration time = -100s; time < 100s; time += period) {
          step = time >= 0s ? leap_s * 1s : 0s;
          ASSERT_EQ(add_sample(time, make_report(time >= lag ? new_offset_s : 37)), 37 + step / 1s)
              << to_seconds(time);
        }
      }
    }
  }
}

TEST_P(UtcOffset, TableAloneAnnouncesAndAppliesALeapSecond) {
  update_table(true);
  EXPECT_EQ(add_sample(-25h), 37);
  EXPECT_EQ(properties, TimeProperties{.current_utc_offset_valid = true});
  EXPECT_EQ(add_sample(-1h), 37);
  EXPECT_EQ(properties.get_leap_s(), leap_s);
  step = leap_s * 1s;
  EXPECT_EQ(add_sample(0s), new_offset_s);
  EXPECT_EQ(properties.get_leap_s(), 0);
}

TEST_P(UtcOffset, TableOverridesOldOptionsAfterARestart) {
  update_table(true);
  for (const UtcReport& report : {UtcReport{}, make_report(37), make_setting(37),
                                  make_setting(37, leap_s), UtcReport{.leap_s = leap_s}}) {
    restart_daemon(37);
    for (const Duration time : {Duration{5s}, Duration{1h}, kHalfYear - 1h}) {
      EXPECT_EQ(add_sample(time, report), new_offset_s);
      EXPECT_EQ(properties.get_leap_s(), 0);
    }
  }
}

TEST_P(UtcOffset, StartAtAListedLeapSecondWaitsForItsEnd) {
  update_table(true);
  for (const Duration start : {-3s, -1s, 0s, 2s}) {
    restart_daemon(new_offset_s);
    EXPECT_EQ(add_sample(start), kUnknown);
    EXPECT_EQ(add_sample(4s), new_offset_s);
    EXPECT_EQ(add_sample(30s), new_offset_s);
  }
}

TEST_P(UtcOffset, ListedMidnightWithoutALeapSecondCostsNothing) {
  update_table(false);
  for (const Duration start : {-20s, -2s, 4s}) {
    restart_daemon();
    for (Duration time = start; time < 20s; time += 1s) ASSERT_EQ(add_sample(time, {}, false), 37);
  }
}

TEST_P(UtcOffset, ClockThatDoesNotTakeAListedLeapSecondGivesNoOffset) {
  update_table(true);
  add_sample(-20s);
  EXPECT_EQ(add_sample(5s), 37);
  EXPECT_EQ(add_sample(1h, make_report(new_offset_s)), kUnknown);
  EXPECT_EQ(add_sample(25h), new_offset_s);
}

TEST_P(UtcOffset, ReceiverWithAnotherOffsetThanTheTableGivesNone) {
  update_table(true);
  EXPECT_EQ(add_sample(-2h, make_report(new_offset_s, 0, UtcOrigin::kReceiver)), kUnknown);
  EXPECT_EQ(add_sample(2h, make_report(37, 0, UtcOrigin::kReceiver), false), kUnknown);
  EXPECT_EQ(add_sample(3h, make_report(new_offset_s, 0, UtcOrigin::kReceiver)), new_offset_s);
}

TEST_P(UtcOffset, StartAfterTheTableNeedsAnOffsetThatCannotBeOld) {
  for (const UtcReport& report :
       {UtcReport{}, make_setting(37), make_setting(37, leap_s), make_report(37, leap_s)}) {
    restart_daemon(37);
    EXPECT_EQ(add_sample(1h, report), kUnknown);
  }
  for (const UtcReport& report :
       {make_report(37), make_report(37, 0, UtcOrigin::kReceiver), make_setting(new_offset_s)}) {
    restart_daemon();
    EXPECT_EQ(add_sample(1h, report), report.utc_offset_s);
    EXPECT_EQ(add_sample(2h, {}, false), report.utc_offset_s);
  }
  restart_daemon(new_offset_s);
  EXPECT_EQ(add_sample(1h), new_offset_s);
  restart_daemon(new_offset_s);
  EXPECT_EQ(add_sample(kHalfYear + 1h), kUnknown);
}

TEST_P(UtcOffset, IsUnknownAfterAnOutageAcrossAnUnlistedMidnightUntilTheTableIsUpdated) {
  add_sample(-1h, make_setting(37));
  EXPECT_EQ(add_sample(1h, make_setting(37), false), kUnknown);
  update_table(true);
  EXPECT_EQ(add_sample(2h, make_setting(37)), new_offset_s);
}

TEST_P(UtcOffset, StaysKnownWhileTheClockIsObserved) {
  for (Duration time = -20s; time < 20s; time += 1s) EXPECT_EQ(add_sample(time), 37);
  EXPECT_EQ(add_sample(25h), 37);
  EXPECT_EQ(add_sample(48h, {}, false), 37);
  update_table(true);  // The clock was smeared.
  EXPECT_EQ(add_sample(49h), new_offset_s);
}

TEST_P(UtcOffset, ClockOnTaiKeepsOnlyAReportedOffsetAcrossAnUnlistedMidnight) {
  has_phc = true;
  for (const UtcReport& report : {UtcReport{}, make_setting(37), make_report(37)}) {
    restart_daemon();
    EXPECT_EQ(add_sample(-20s, report), 37);
    for (const Duration time : {1s, 20s})
      EXPECT_EQ(add_sample(time, report), report.origin == UtcOrigin::kCaller ? 37 : kUnknown);
  }
}

TEST_P(UtcOffset, OutageOnTheDayAfterAnUnlistedMidnightMayHideASlew) {
  add_sample(-20s);
  EXPECT_EQ(add_sample(20s), 37);
  EXPECT_EQ(add_sample(1h, {}, false), kUnknown);
}

TEST_P(UtcOffset, CountsAnUnannouncedStepThatIsUpToAnHourLate) {
  for (const Duration delay : {0s, 20s, 3000s}) {
    restart_daemon();
    for (Duration time = -20s; time < delay + 20s; time += 1s) {
      step = time >= delay ? leap_s * 1s : 0s;
      ASSERT_EQ(add_sample(time, make_report(37)), 37 + step / 1s) << to_seconds(time);
    }
  }
}

TEST_P(UtcOffset, AStepAtAnotherTimeIsNotALeap) {
  update_table(false);
  for (const Duration time : {-24h, -12h, 12h}) {
    add_sample(time - 1s);
    step += leap_s * 1s;
    EXPECT_EQ(add_sample(time), 37);
  }
}

// Without a report, the step back may be a wrong second after a true leap second.
TEST_P(UtcOffset, FalseLeapEndsWhenTheClockStepsBack) {
  for (const bool has_report : {false, true}) {
    for (const Duration delay : {2s, 20s, 7200s}) {
      restart_daemon();
      const UtcReport report = has_report ? make_report(37) : UtcReport{};
      for (Duration time = -20s; time < delay + 60s; time += 1s) {
        step = time >= 0s && time < delay ? leap_s * 1s : 0s;
        const bool is_known = time < delay || (has_report && time >= kMaxUtcReportAge);
        ASSERT_EQ(add_sample(time, report), is_known ? 37 + step / 1s : kUnknown)
            << to_seconds(time) << " of " << to_seconds(delay);
      }
    }
  }
}

TEST_P(UtcOffset, TrueLeapSurvivesALaterWrongSecond) {
  for (const int error_s : {-1, 1}) {
    restart_daemon();
    for (Duration time = -20s; time < 60s; time += 1s) {
      step = (time >= 0s ? leap_s * 1s : 0s) + (time == 30s ? error_s * 1s : 0s);
      const int expected_s = time == 30s ? kUnknown : time >= 0s ? new_offset_s : 37;
      ASSERT_EQ(add_sample(time, make_setting(37, leap_s)), expected_s) << to_seconds(time);
    }
  }
}

TEST_P(UtcOffset, OldOptionsDoNotUndoAReportedOffset) {
  has_phc = true;
  add_sample(1h, make_report(new_offset_s));
  for (const Duration time : {Duration{2h}, kHalfYear - 1h, kHalfYear - 5s, kHalfYear + 60s})
    EXPECT_EQ(add_sample(time, make_report(37, leap_s)), new_offset_s);
}

TEST_P(UtcOffset, OptionsThatNobodyChangesCountOnce) {
  for (const bool is_phc : {false, true}) {
    for (const UtcReport& report :
         {make_report(37, leap_s), make_setting(37, leap_s), UtcReport{.leap_s = leap_s}}) {
      restart_daemon();
      has_phc = is_phc;
      step = 0s;
      EXPECT_EQ(add_sample(-1h, report), 37);
      EXPECT_EQ(properties.get_leap_s(), leap_s);
      step = leap_s * 1s;
      for (const Duration time : {Duration{30s}, Duration{48h}, kHalfYear - 1h}) {
        EXPECT_EQ(add_sample(time, report), new_offset_s);
        EXPECT_EQ(properties.get_leap_s(), 0);
      }
      const bool is_observable = !is_phc || report.origin == UtcOrigin::kCaller;
      EXPECT_EQ(add_sample(kHalfYear + 1h, report), is_observable ? new_offset_s : kUnknown);
    }
  }
}

TEST_P(UtcOffset, WrongDatesLeaveNoTrace) {
  const UtcReport report = make_setting(37, leap_s);
  Duration time = -240h;
  for (const Duration error : {-2 * kHalfYear, kHalfYear, 4 * kHalfYear}) {
    add_sample(time, report);
    step = -error;
    add_sample(time += 1s, report);
    add_sample(time += 1s, report);
    step = 0s;
    EXPECT_EQ(add_sample(time += 1s, report), 37);
  }
}

TEST_P(UtcOffset, CountsALateAndInexactStep) {
  add_sample(-20s, {.leap_s = leap_s});
  EXPECT_EQ(add_sample(5s, {.leap_s = leap_s}), 37);
  EXPECT_EQ(add_sample(14s, {.leap_s = leap_s}), kUnknown);
  step = leap_s * 1s + 700ns;
  EXPECT_EQ(add_sample(16s, {.leap_s = leap_s}), new_offset_s);
}

TEST_P(UtcOffset, CountsAnAnnouncedLeapThatWasSlewedDuringAnOutage) {
  add_sample(-20s, {.leap_s = leap_s});
  EXPECT_EQ(add_sample(-500ms, {.leap_s = leap_s}, false), kUnknown);
  EXPECT_EQ(add_sample(20s, {.leap_s = leap_s}, false), new_offset_s);
}

TEST_P(UtcOffset, FalseAnnouncementNeedsAReportWithoutIt) {
  for (const bool has_outage : {false, true}) {
    restart_daemon();
    add_sample(-20s, make_report(37, leap_s));
    EXPECT_EQ(add_sample(20s, make_report(37, leap_s)), kUnknown);
    EXPECT_EQ(add_sample(60s, make_report(37, leap_s), !has_outage), kUnknown);
    EXPECT_EQ(add_sample(61s, make_report(37)), 37);
  }
}

TEST_P(UtcOffset, TableRefutesAFalseAnnouncement) {
  update_table(false);
  for (Duration time = -20s; time < 20s; time += 1s)
    ASSERT_EQ(add_sample(time, make_setting(37, leap_s)), 37);
}

TEST_P(UtcOffset, OptionThatContradictsTheTableEndsWhenItIsRemoved) {
  EXPECT_EQ(add_sample(-2h, make_setting(new_offset_s)), new_offset_s);
  EXPECT_EQ(add_sample(-1h), 37);
}

TEST_P(UtcOffset, CallerWithoutAnOffsetMakesItNotValid) {
  EXPECT_EQ(add_sample(-1h, {.origin = UtcOrigin::kCaller}), 37);
  EXPECT_FALSE(properties.current_utc_offset_valid);
}

TEST_P(UtcOffset, RestoredFileNeverReturnsACorrectedOffset) {
  restart_daemon({}, new_offset_s);
  EXPECT_EQ(add_sample(-2h), kUnknown);
  EXPECT_EQ(add_sample(-1h, make_report(37)), 37);
  restart_daemon(new_offset_s, new_offset_s);
  EXPECT_EQ(add_sample(-1h), new_offset_s);
  update_table(true);
  for (const std::int16_t stored_s : {std::int16_t{37}, new_offset_s}) {
    restart_daemon({}, stored_s);
    EXPECT_EQ(add_sample(1h), new_offset_s);
  }
}

}  // namespace
}  // namespace synctree
