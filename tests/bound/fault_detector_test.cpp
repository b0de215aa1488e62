#include "integrity/fault_detector.hpp"

#include <gtest/gtest.h>

namespace synctree {
namespace {

TimeSet make_set(Duration time, Interval error_ns) {
  return {OscillatorTime{time}, ReferenceTime{time}, error_ns, {-50, 50}, {100, 0.1, 0}};
}

/// The source's lower end is lowest at 1 s, and the node's upper end at 0 s and at 2 s.
bool detect_conflict(double source_low_ns) {
  FaultDetector detector;
  bool has_conflict = false;
  for (const Duration time : {0s, 1s, 2s}) {
    const TimeSet own_set = make_set(time, {-200, time == 1s ? 30.0 : 0.0});
    const TimeSet source_set = make_set(time, {time == 1s ? source_low_ns : -20, 200});
    EXPECT_TRUE(own_set.overlaps(source_set));
    EXPECT_TRUE(detector.track_joint_set(source_set, own_set));
    has_conflict |= detector.empties_joint_set(own_set) || detector.empties_joint_set(source_set);
  }
  return has_conflict;
}

TEST(FaultDetectorTest, SetsThatAlwaysOverlapConflictIfNoCourseOfTimeFitsBoth) {
  EXPECT_FALSE(detect_conflict(0));
  EXPECT_TRUE(detect_conflict(1));
}

TEST(WidthRestorerTest, RestoresTheMarginThatADoubtfulFloorHasRemoved) {
  const auto restore_radius_ns = [](double floor_width_ns, bool is_answering) {
    FaultDetector detector;
    detector.add_width(-20, true);
    detector.add_link_width(10, -100, floor_width_ns);
    WidthRestorer restorer;
    restorer.add_source(detector, is_answering);
    return restorer.widen_set(make_set(0s, {-45, 45})).get_radius_ns();
  };
  EXPECT_EQ(restore_radius_ns(0, true), 45);
  EXPECT_EQ(restore_radius_ns(410, false), 45);
  EXPECT_NEAR(restore_radius_ns(410, true), 245, 0.01);
}

}  // namespace
}  // namespace synctree
