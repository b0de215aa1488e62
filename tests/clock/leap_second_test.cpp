#include "core/leap_second.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

constexpr ReferenceTime kMidnight{20'000 * 24h + 37s};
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
  EXPECT_EQ(tracker.update_properties(kInsertion, kMidnight + 2h), kInsertion);
}

}  // namespace
}  // namespace synctree
