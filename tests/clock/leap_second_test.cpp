#include "core/leap_second.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

constexpr ReferenceTime kMidnight{std::chrono::sys_days{2027y / 7 / 1}.time_since_epoch() + 37s};
constexpr TimeProperties kInsertion{.current_utc_offset = 37, .leap61 = true};
constexpr TimeProperties kDeletion{.current_utc_offset = 37, .leap59 = true};

TEST(LeapSecond, OffsetChangesAtTheStartOfTheInsertedOrDeletedSecond) {
  const ReferenceTime report_time = kMidnight - 24h;
  EXPECT_EQ(apply_leap_second(kInsertion, report_time, kMidnight - 1ns), kInsertion);
  EXPECT_EQ(apply_leap_second(kInsertion, report_time, kMidnight), TimeProperties{38});
  EXPECT_EQ(apply_leap_second(kDeletion, report_time, kMidnight - 1s - 1ns), kDeletion);
  EXPECT_EQ(apply_leap_second(kDeletion, report_time, kMidnight - 1s), TimeProperties{36});
}

TEST(LeapSecondTracker, AppliesAStaleReportOnce) {
  LeapSecondTracker tracker;
  EXPECT_EQ(tracker.update_properties(kInsertion, kMidnight - 1h), kInsertion);
  for (const Duration age : {0h, 1h, 25h, 1000h}) {
    EXPECT_EQ(tracker.update_properties(kInsertion, kMidnight + age), TimeProperties{38});
  }
}

TEST(LeapSecondTracker, NewReportReplacesAnAppliedLeap) {
  LeapSecondTracker tracker;
  EXPECT_EQ(tracker.update_properties(kInsertion, kMidnight - 1h), kInsertion);
  EXPECT_EQ(tracker.update_properties({37}, kMidnight + 1h), TimeProperties{37});
  constexpr ReferenceTime kNewYear = kMidnight + 184 * 24h;
  EXPECT_EQ(tracker.update_properties(kInsertion, kNewYear - 2h), kInsertion);
}

constexpr TimeProperties make_valid_report(int utc_offset_s, int leap_s = 0) {
  return {static_cast<std::int16_t>(utc_offset_s), leap_s == 1, leap_s == -1, true};
}

TEST(LeapSecondTracker, OffsetAndFlagMayChangeInAnyOrder) {
  for (const int leap_s : {1, -1}) {
    for (const Duration offset_lag : {-5s, -1s, 0s, 5s}) {
      for (const Duration flag_lag : {-5s, 0s, 5s, 600s}) {
        LeapSecondTracker tracker;
        for (Duration time = -100s; time < 700s; time += 250ms) {
          const TimeProperties report = make_valid_report(37 + (time < offset_lag ? 0 : leap_s),
                                                          time < flag_lag ? leap_s : 0);
          const bool has_leaped = time >= std::min(leap_s, 0) * 1s;
          ASSERT_EQ(tracker.update_properties(report, kMidnight + time),
                    has_leaped ? make_valid_report(37 + leap_s) : make_valid_report(37, leap_s));
        }
      }
    }
  }
}

TEST(LeapSecondTracker, FirstReportWithAFlagAfterTheLeapIsNotValid) {
  for (const std::int16_t utc_offset_s : std::array<std::int16_t, 2>{37, 38}) {
    EXPECT_EQ(LeapSecondTracker{}.update_properties(make_valid_report(utc_offset_s, 1), kMidnight),
              TimeProperties{utc_offset_s});
  }
}

TEST(LeapSecondTracker, EarlyFlagCountsOnlyOnTheLastDayOfTheHalfYear) {
  LeapSecondTracker tracker;
  const ReferenceTime start = kMidnight - 171 * 24h;
  EXPECT_FALSE(tracker.update_properties(make_valid_report(37, 1), start).current_utc_offset_valid)
      << "the flag may be that of the last leap second";
  EXPECT_EQ(tracker.update_properties(make_valid_report(37), start), make_valid_report(37));
  for (ReferenceTime time = kMidnight - 170 * 24h; time < kMidnight; time += 6h) {
    ASSERT_EQ(tracker.update_properties(make_valid_report(37, 1), time),
              make_valid_report(37, time < kMidnight - 24h ? 0 : 1));
  }
}

TEST(LeapSecondTracker, ImpossibleOffsetGivesTheLastOneAsNotValid) {
  LeapSecondTracker tracker;
  EXPECT_EQ(tracker.update_properties(make_valid_report(38), kMidnight), make_valid_report(38));
  for (const int utc_offset_s : {0, 18, 51}) {
    EXPECT_EQ(tracker.update_properties(make_valid_report(utc_offset_s), kMidnight),
              TimeProperties{38});
  }
}

TEST(UtcVote, NeedsAMajorityOfTheValidAndPossibleReports) {
  const auto run_vote = [](const std::vector<TimeProperties>& reports) {
    return vote_on_utc(reports.front(), reports, kMidnight - 1h);
  };
  const TimeProperties correct = make_valid_report(37);
  EXPECT_EQ(run_vote({make_valid_report(38), correct, correct}), correct);
  EXPECT_EQ(run_vote({make_valid_report(37, 1), correct, correct}), correct);
  EXPECT_EQ(run_vote({correct, make_valid_report(37, 1), make_valid_report(37, 1)}),
            make_valid_report(37, 1));
  EXPECT_EQ(run_vote({make_valid_report(51), make_valid_report(51), correct}), correct);
  EXPECT_EQ(run_vote({TimeProperties{38}, correct}), correct);
  EXPECT_EQ(run_vote({make_valid_report(38), correct}), TimeProperties{38});
  EXPECT_EQ(run_vote({kInsertion}), kInsertion);
}

TEST(LeapSecond, OldRecordIsValidOnlyUntilALeapSecondThatItDoesNotAnnounce) {
  const auto is_valid = [](int leap_s, Duration report_time, Duration time) {
    return apply_leap_second(make_valid_report(37, leap_s), kMidnight + report_time,
                             kMidnight + time)
        .current_utc_offset_valid;
  };
  EXPECT_TRUE(is_valid(0, -48h, -1s));
  EXPECT_FALSE(is_valid(0, -5s, 0s));
  EXPECT_TRUE(is_valid(0, -100ms, 1h));
  for (const int leap_s : {1, -1}) {
    EXPECT_TRUE(is_valid(leap_s, -24h, 183 * 24h));
    EXPECT_FALSE(is_valid(leap_s, -24h, 185 * 24h));
  }
}

TEST(LeapSecondTracker, SourceThatTimesOutJustAfterMidnightMayHaveMissedALeap) {
  for (const Duration delay : {3s, 30s}) {
    LeapSecondTracker tracker;
    const TimeProperties report = make_valid_report(37);
    EXPECT_EQ(tracker.update_properties(report, kMidnight + delay), report);
    EXPECT_EQ(tracker.update_properties(report, kMidnight + 1h, false).current_utc_offset_valid,
              delay == 30s);
  }
}

TEST(LeapSecondTracker, ReportExpiresInHoldoverUnlessItAnnouncedTheLeap) {
  for (const int leap_s : {0, 1, -1}) {
    LeapSecondTracker tracker;
    const TimeProperties report = make_valid_report(37, leap_s);
    const TimeProperties later = make_valid_report(37 + leap_s);
    EXPECT_EQ(tracker.update_properties(report, kMidnight - 2h), report);
    EXPECT_EQ(tracker.update_properties(report, kMidnight - 5s, false), report);
    EXPECT_EQ(tracker.update_properties(later, kMidnight + 1h, false).current_utc_offset_valid,
              leap_s != 0);
    EXPECT_EQ(tracker.update_properties(later, kMidnight + 2h), later);
  }
}

}  // namespace
}  // namespace synctree
