#include "feeder/gpsd_parser.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace synctree {
namespace {

constexpr Duration kMidnight = std::chrono::sys_days{2027y / 7 / 1}.time_since_epoch();

/// The system clock follows the receiver's UTC.
class GpsdReports : public testing::Test {
 protected:
  /// Returns whether the last of `pulse_count` pulses has a changed second.
  bool send_pulses(int pulse_count, const std::string& fix_members = "") {
    bool has_changed_second = false;
    for (int index = 0; index < pulse_count; ++index) {
      raw_time += 1s;
      utc_time += 1s;
      const HostClocks clocks{raw_time + 2ms, raw_time + 2ms, utc_time + 2ms};
      std::ignore = parser.parse_line(R"({"class":"TPV","mode":3)" + fix_members + "}", clocks);
      const std::string report = fmt::format(
          R"({{"class":"PPS","real_sec":{0},"real_nsec":0,"clock_sec":{0},"clock_nsec":0}})",
          utc_time / 1s);
      has_changed_second = parser.parse_line(report, clocks).pulse.value().has_changed_second;
    }
    return has_changed_second;
  }

  GpsdParser parser;
  Duration raw_time = 1000s;
  Duration utc_time = kMidnight - 24h;
};

TEST_F(GpsdReports, ChangedSecondIsMarkedUntilItReturnsOrForAnHour) {
  EXPECT_FALSE(send_pulses(10));
  utc_time += 1s;
  EXPECT_TRUE(send_pulses(100));
  utc_time -= 1s;
  EXPECT_FALSE(send_pulses(1));
  utc_time += 48h;
  EXPECT_TRUE(send_pulses(3500));
  EXPECT_FALSE(send_pulses(200));
}

TEST_F(GpsdReports, LeapSecondIsNoChange) {
  utc_time = kMidnight - 60s;
  EXPECT_FALSE(send_pulses(59));
  utc_time -= 1s;
  EXPECT_FALSE(send_pulses(60));
}

TEST_F(GpsdReports, LeapSecondInAnOutageIsNoChange) {
  utc_time = kMidnight - 5min;
  EXPECT_FALSE(send_pulses(10));
  raw_time += 10min;
  utc_time += 10min - 1s;
  EXPECT_FALSE(send_pulses(10));
}

TEST_F(GpsdReports, CorrectedLeapSecondCountIsNoChange) {
  EXPECT_FALSE(send_pulses(10));
  EXPECT_FALSE(send_pulses(10, R"(,"leapseconds":16)"));
  utc_time -= 2s;
  EXPECT_FALSE(send_pulses(10, R"(,"leapseconds":18)"));
}

}  // namespace
}  // namespace synctree
