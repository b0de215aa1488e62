#include "lab/runner/lab_health.hpp"

#include <gmock/gmock.h>

#include "tests/lab_model/test_scenario.hpp"

namespace synctree::lab {
namespace {

using testing::HasSubstr;
using testing::Optional;

std::optional<std::string> find_void_reason(const LabHealth& health,
                                            const std::string& settings = "") {
  Scenario scenario = TestScenario{.settings = settings}.parse_text();
  scenario.duration = 100s;
  return describe_live_run(scenario, std::array{HostSummary{health}}).void_reason;
}

TEST(LabHealth, BusyDaemonIsNotAnOverloadButBusyRadioHostIs) {
  const SchedulerUsage usage{.run_time = 4990ms, .wait_time = 10ms, .timeslice_count = 100};
  EXPECT_FALSE(is_overloaded(usage, 5s, false));
  EXPECT_TRUE(is_overloaded(usage, 5s, true));
}

CrossingStatistics make_crossing(int slow_window_count, int slow_window_stride = 1) {
  CrossingStatistics crossing;
  for (int index = 0; index < 420; ++index) {
    const bool is_slow =
        index % slow_window_stride == 0 && index / slow_window_stride < slow_window_count;
    LatencyHistogram window;
    window.add_latency(is_slow ? 25ms : 3ms);
    crossing.add_window(window);
  }
  return crossing;
}

TEST(LabHealth, SlowCrossingsVoidARunByTheirStreakOrTheirSum) {
  EXPECT_EQ(make_crossing(4).find_void_reason(420s), std::nullopt);
  EXPECT_THAT(make_crossing(5).find_void_reason(420s), Optional(HasSubstr("for 5 s")));
  EXPECT_EQ(make_crossing(9, 2).find_void_reason(420s), std::nullopt);
  EXPECT_THAT(make_crossing(10, 2).find_void_reason(420s), Optional(HasSubstr("for 10 s")));
}

/// Host 7 sends 10 packets for each of 4,200 statuses, which is 1% of the receiver's traffic.
std::optional<std::string> find_sender_void_reason(const auto& is_lost) {
  LossTracker losses;
  for (int sent_count = 1; sent_count <= 42'000; ++sent_count) {
    if (!is_lost(sent_count)) losses.record_packet();
    if (sent_count % 10 == 0) losses.record_status(sent_count * 10ms, sent_count);
  }
  CrossingStatistics crossing;
  for (int index = 0; index < 4'200'000; ++index) crossing.latencies.add_latency(3ms);
  crossing.add_sender(7, losses);
  return crossing.find_void_reason(420s);
}

TEST(LabHealth, OtherHostsTrafficDoesNotHideTheLossesOfOneSender) {
  EXPECT_EQ(find_sender_void_reason([](int index) { return index % 60 == 0; }), std::nullopt);
  EXPECT_THAT(find_sender_void_reason([](int index) { return index % 40 == 0; }),
              Optional(HasSubstr("from host 7 were lost")));
}

TEST(LabHealth, OutageOfPacketsVoidsARunAlthoughStatusesArrive) {
  EXPECT_EQ(find_sender_void_reason([](int index) { return index / 90 == 50; }), std::nullopt);
  EXPECT_THAT(
      find_sender_void_reason([](int index) { return index / 130 == 50 && index % 7 != 0; }),
      Optional(HasSubstr("from host 7 were lost")));
}

TEST(LabHealth, LostAndLateCrossingsShareOneLimit) {
  CrossingStatistics crossing = make_crossing(0);
  crossing.lost_packet_count = 5;
  EXPECT_EQ(crossing.find_void_reason(420s), std::nullopt);
  crossing.late_packet_count = 5;
  EXPECT_THAT(crossing.find_void_reason(420s), Optional(HasSubstr("1.2% of the packets")));
}

TEST(LabHealth, OnlyLongOrContinuousWaitsAreAnOverload) {
  EXPECT_FALSE(is_overloaded({100ms, 3s, 500}, 5s, false));
  EXPECT_TRUE(is_overloaded({100ms, 3s, 20}, 5s, false));
  EXPECT_TRUE(is_overloaded({1s, 4s, 500}, 5s, false));
}

TEST(LabHealth, UnansweredRequestsAreAnOverloadOnlyOnABusyServerThatWaits) {
  const PacketCounts shed{.request_count = 100'000, .reply_count = 73'000};
  EXPECT_TRUE(has_starved_service({2s, 2s, 2000}, shed, 5s));
  EXPECT_FALSE(has_starved_service({4900ms, 100ms, 2000}, shed, 5s));
  EXPECT_FALSE(has_starved_service({100ms, 2s, 2000}, shed, 5s));
  EXPECT_FALSE(has_starved_service({2s, 2s, 2000}, {.request_count = 100, .reply_count = 99}, 5s));
}

TEST(LabHealth, HostDelayIsAnOverloadOnlyIfItAffectsMostPackets) {
  EXPECT_TRUE(has_standing_host_delay({.received_count = 95, .long_delayed_count = 70}));
  EXPECT_FALSE(has_standing_host_delay({.received_count = 9500, .long_delayed_count = 700}));
  EXPECT_FALSE(has_standing_host_delay({.received_count = 3, .long_delayed_count = 3}));
}

TEST(LabHealth, ManyShortStallsVoidARun) {
  EXPECT_FALSE(find_void_reason({.sampling = {.sample_count = 100, .late_sample_count = 2}}));
  EXPECT_THAT(find_void_reason({.sampling = {.sample_count = 100, .late_sample_count = 4}}),
              Optional(HasSubstr("stalled for 4.0 s")));
}

TEST(LabHealth, HostClockStepVoidsOnlyKernelTimestamps) {
  const LabHealth health{.has_realtime_stepped = true};
  EXPECT_FALSE(find_void_reason(health));
  EXPECT_TRUE(find_void_reason(health, "timestamping = 'kernel'"));
}

TEST(LabHealth, RunIsVoidOnlyPastALimit) {
  EXPECT_FALSE(find_void_reason({.sampling = {.record_count = 100, .max_lag = 900ms}}));
  EXPECT_THAT(find_void_reason({.sampling = {.max_lag = 2s}}), Optional(HasSubstr("2.0 s behind")));
  EXPECT_THAT(find_void_reason({.sampling = {.record_count = 100, .missed_record_count = 1}}),
              Optional(HasSubstr("missed 1 of 100")));
  EXPECT_EQ(find_void_reason({.load = {.overload = "starved"}}), "starved");
}

}  // namespace
}  // namespace synctree::lab
