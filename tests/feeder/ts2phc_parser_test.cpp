// Written logs of ts2phc 4, in the form that it has without CAP_SYS_TIME.
#include "feeder/ts2phc_parser.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace synctree {
namespace {

using testing::HasSubstr;

/// A whole minute of UTC. The host's clocks count from it.
constexpr Duration kStartTime = 1'899'999'960s;
constexpr Duration kUtcOffset = 37s;
constexpr Duration kUptime = 1000s;

class Ts2phcLog : public testing::Test {
 protected:
  FeederEvent parse_message(const std::string& message) {
    const Duration log_time = kUptime + elapsed;
    return parser.parse_line(
        fmt::format("ts2phc[{}.{:03}]: {}", log_time / 1s, log_time % 1s / 1ms, message),
        {log_time, log_time, kStartTime + elapsed + system_clock_error,
         kStartTime + kUtcOffset - kUptime});
  }

  void set_option(const std::string& name, const std::string& value) {
    const FeederEvent event =
        parse_message(fmt::format("config item (null).{} is {}", name, value));
    EXPECT_EQ(event.loss_reason, "");
  }

  void SetUp() override { start_ts2phc(); }

  /// Starts a new parser on the log of a version before 4.4.
  void start_ts2phc(bool is_free_running = true) {
    parser = {};
    nmea_delay.reset();
    set_option("free_running", is_free_running ? "1" : "0");
    set_option("ts2phc.nmea_serialport", "'/dev/ttyS0'");
  }

  void start_version_4_4(Duration delay_option = {}, bool is_free_running = true) {
    start_ts2phc(is_free_running);
    nmea_delay = delay_option;
    set_option("ts2phc.nmea_delay", std::to_string(delay_option.count()));
  }

  /// Logs the RMC of `epoch`, with two decimals, after `delay`.
  void send_rmc(Duration epoch, Duration delay) {
    elapsed = rmc_log_time = epoch + delay;
    epoch += receiver_error;
    rmc_time = kStartTime + epoch - epoch % 1s + epoch % 1s / 10;
    std::ignore = parse_message(fmt::format("nmea sentence: GNRMC,1746{:02}.{:02},A,",
                                            epoch % 1min / 1s, epoch % 1s / 10ms));
  }

  void stamp_edge(Duration time) {
    const Duration stamp = kStartTime + kUtcOffset + time;
    std::ignore = parse_message(
        fmt::format("adding tstamp {}.{:09} to clock /dev/ptp0", stamp / 1s, stamp % 1s / 1ns));
  }

  /// Logs an edge with the second that ts2phc gives it.
  FeederEvent send_edge(Duration time, Duration handling_delay = {}) {
    elapsed = time + handling_delay;
    stamp_edge(time);
    std::ignore = parse_message(fmt::format("nmea delay: {} ns", -rmc_time.count()));
    const Duration label = std::chrono::floor<std::chrono::seconds>(
        rmc_time + elapsed - rmc_log_time + (nmea_delay ? *nmea_delay + 1s : 500ms));
    return parse_message(
        fmt::format("/dev/ptp0 offset {:10}", (kStartTime + time - label).count()));
  }

  /// Returns the event of the last of the prompt pulses from `first_s` to `last_s`.
  FeederEvent send_pulses(int first_s, int last_s) {
    FeederEvent event;
    for (int second = first_s; second <= last_s; ++second) {
      send_rmc((second - 1) * 1s, 100ms);
      event = send_edge(second * 1s);
    }
    return event;
  }

  static bool is_accepted(const FeederEvent& event) {
    return event.pulse && event.loss_reason.empty();
  }
  static Duration get_offset(const FeederEvent& event) {
    return event.pulse.value().clock_time - event.pulse.value().true_time;
  }

  Ts2phcParser parser;
  std::optional<Duration> nmea_delay;
  Duration elapsed{};
  Duration rmc_time{};
  Duration rmc_log_time{};
  Duration receiver_error{};
  Duration system_clock_error{};
};

TEST_F(Ts2phcLog, NoNmeaDelayGivesAWrongSecond) {
  for (Duration option = -1500ms; option <= 2s; option += 50ms) {
    for (const Duration rmc_delay : {30ms, 160ms, 480ms}) {
      for (const Duration handling_delay : {0ms, 20ms}) {
        start_version_4_4(option);
        send_rmc(0s, rmc_delay);
        const FeederEvent event = send_edge(1s, handling_delay);
        EXPECT_EQ(is_accepted(event), get_offset(event) == 0s)
            << option / 1ms << ' ' << rmc_delay / 1ms << ' ' << handling_delay / 1ms;
        if (!is_accepted(event)) {
          EXPECT_THAT(event.loss_reason, HasSubstr("ts2phc.nmea_delay"));
        }
      }
    }
  }
}

TEST_F(Ts2phcLog, LogWithoutOptionsGivesNoWrongSecond) {
  for (Duration delay_option = -2125ms; delay_option < 2140ms; delay_option += 50ms) {
    parser = {};
    nmea_delay = delay_option;
    const FeederEvent event = send_pulses(5, 8);
    const bool is_right = delay_option > -900ms && delay_option < 100ms;
    EXPECT_EQ(is_accepted(event), is_right) << delay_option.count();
    EXPECT_EQ(get_offset(event) == 0s, is_right) << delay_option.count();
  }
}

TEST_F(Ts2phcLog, LogWithoutOptionsIsComparedWithTheLeapTable) {
  parser = Ts2phcParser({.leaps = {{kStartTime - 24h, 38}}});
  EXPECT_THAT(send_pulses(1, 3).loss_reason, HasSubstr("tzdata"));
}

// ts2phc reads 23:59:60 as 23:59:59, and has no time of day in either of those seconds.
TEST_F(Ts2phcLog, LogWithoutOptionsGivesNoWrongSecondAtALeapSecond) {
  constexpr int kLeapSecond = 60;
  for (int first_s = kLeapSecond - 6; first_s <= kLeapSecond + 3; ++first_s) {
    parser = Ts2phcParser({.leaps = {{kStartTime - 24h, 37}, {kStartTime + kLeapSecond * 1s, 38}}});
    for (int second = first_s; second <= kLeapSecond + 6; ++second) {
      const bool is_ambiguous = second == kLeapSecond || second == kLeapSecond + 1;
      receiver_error = second > kLeapSecond ? -1s : 0s;
      send_rmc((second - 1) * 1s, 100ms);
      elapsed = second * 1s;
      stamp_edge(elapsed);
      std::ignore = parse_message(fmt::format("nmea delay: {} ns", -rmc_time.count()));
      const FeederEvent event =
          parse_message(is_ambiguous ? "nmea: utc time stamp is ambiguous" : "/dev/ptp0 offset 0");
      // Only earlier pulses give the second of an ambiguous one.
      EXPECT_TRUE(is_accepted(event) || (is_ambiguous && first_s >= kLeapSecond - 3))
          << first_s << ' ' << second << ' ' << event.loss_reason;
      if (is_accepted(event)) {
        EXPECT_EQ(get_offset(event), 0s) << first_s << ' ' << second;
      }
    }
  }
}

TEST_F(Ts2phcLog, LogWithoutOptionsGivesNoSecondEdge) {
  parser = {};
  nmea_delay = 0s;
  send_rmc(0s, 300ms);
  EXPECT_TRUE(is_accepted(send_edge(1s)));
  EXPECT_FALSE(is_accepted(send_edge(1100ms)));
}

TEST_F(Ts2phcLog, CorrectNmeaDelayWithALatePulseEventIsRefused) {
  start_version_4_4(100ms);
  send_rmc(0s, 150ms);
  const FeederEvent event = send_edge(1s, 120ms);
  EXPECT_EQ(get_offset(event), -1s);
  EXPECT_THAT(event.loss_reason, HasSubstr("ts2phc.nmea_delay"));
}

TEST_F(Ts2phcLog, LatePulseEventIsUsedExactlyIfItsSecondIsRight) {
  for (const std::optional<Duration> option : {std::optional<Duration>{}, {0ms}, {-400ms}}) {
    for (Duration handling_delay = 20ms; handling_delay < 2s; handling_delay += 50ms) {
      start_ts2phc();
      if (option) start_version_4_4(*option);
      send_rmc(std::chrono::floor<std::chrono::seconds>(5s + handling_delay - 100ms), 100ms);
      const FeederEvent event = send_edge(5s, handling_delay);
      EXPECT_EQ(is_accepted(event), get_offset(event) == 0s) << handling_delay / 1ms;
    }
  }
}

TEST_F(Ts2phcLog, LateRmcIsRefusedBehindALatePulseEvent) {
  send_rmc(4s, 700ms);
  EXPECT_THAT(send_edge(5s, 600ms).loss_reason, HasSubstr("within 495 ms"));
}

TEST_F(Ts2phcLog, FiveRmcSentencesPerSecondNeedVersion44) {
  send_rmc(800ms, 50ms);
  const FeederEvent old_event = send_edge(1s);
  EXPECT_EQ(get_offset(old_event), 1s);
  EXPECT_THAT(old_event.loss_reason, HasSubstr("one RMC sentence per second"));

  start_version_4_4();
  send_rmc(800ms, 50ms);
  const FeederEvent event = send_edge(1s);
  EXPECT_TRUE(is_accepted(event));
  EXPECT_EQ(get_offset(event), 0s);
}

TEST_F(Ts2phcLog, FreeRunningClockUsesOnlyTheFirstOfTwoEdges) {
  start_version_4_4();
  set_option("ts2phc.extts_polarity", "6");
  send_rmc(0s, 148ms);
  EXPECT_FALSE(send_edge(1100ms).pulse);  // The log starts between the edges.
  for (Duration time = 2s; time < 5s; time += 1s) {
    send_rmc(time - 1s, 148ms);
    EXPECT_TRUE(is_accepted(send_edge(time)));
    const FeederEvent event = send_edge(time + 100ms);
    EXPECT_FALSE(event.pulse);
    EXPECT_EQ(event.loss_reason, "");
  }
}

TEST_F(Ts2phcLog, SecondEdgeThatSteersOrFollowsAWidePulseIsALoss) {
  for (const auto& [is_free_running, width] : {std::pair{false, 100ms}, {true, 480ms}}) {
    start_version_4_4(0s, is_free_running);
    set_option("ts2phc.extts_polarity", "6");
    send_rmc(0s, 490ms);
    std::ignore = send_edge(1s);
    const FeederEvent event = send_edge(1s + width);
    EXPECT_THAT(event.loss_reason, HasSubstr("wrong edge"));
    EXPECT_EQ(get_offset(event), width);
  }
}

TEST_F(Ts2phcLog, HoldoverOffsetIsReportedWithTheLoss) {
  ASSERT_TRUE(is_accepted(send_pulses(1, 3)));
  stamp_edge(4s + 200us);
  std::ignore = parse_message("nmea: no valid rmc fix");
  std::ignore = parse_message("source ts not valid");
  const FeederEvent event = parse_message("/dev/ptp0 offset     200000 s3 freq +200000 holdover");
  EXPECT_EQ(event.loss_reason, kNoFixReason);
  EXPECT_EQ(get_offset(event), 200us);
}

TEST_F(Ts2phcLog, HoldoverAtALeapSecondKeepsTheCountedPulse) {
  ASSERT_TRUE(is_accepted(send_pulses(1, 3)));
  for (const Duration time : {4s, 5s, 6s}) {
    elapsed = time;
    stamp_edge(time + 9ns);
    EXPECT_EQ(is_accepted(parse_message("nmea: utc time stamp is ambiguous")), time < 6s);
    const FeederEvent event = parse_message("/dev/ptp0 offset 9 s3 freq +9 holdover");
    EXPECT_EQ(event.pulse.has_value(), time == 6s);
  }
}

TEST_F(Ts2phcLog, UnknownLineIsALossWithUnknownSteering) {
  for (const std::string& message :
       {std::string("/dev/ptp0 offset 5 s3 freq +5 coasting"), std::string(2000, 'x'),
        std::string("failed to adjust the clock: Invalid argument")}) {
    const FeederEvent event = parse_message(message);
    EXPECT_THAT(event.loss_reason, HasSubstr("does not know"));
    EXPECT_TRUE(event.is_steering_unknown);
  }
}

TEST_F(Ts2phcLog, OutageOrFailedStartLeavesTheSteeringKnown) {
  for (const char* message :
       {"nmea source timed out", "failed to read from nmea source", "poll returns zero, no events",
        "cannot open /dev/ttyS0 : No such file", "checksum mismatch 0x11 != 0x12 on GPRMC",
        "nmea: rmc time stamp stale", "failed to add PPS sink",
        "ioctl SIOCETHTOOL failed: No such device", "unknown option x at line 2 in global section",
        "/dev/ptp0 lost holdover lock (offset     200000)",
        "/dev/ptp0 timestamp not valid, skipping", "sock_open: connect failed: refused"}) {
    EXPECT_FALSE(parse_message(message).is_steering_unknown) << message;
  }
}

TEST_F(Ts2phcLog, UnknownOptionMustBeOff) {
  start_version_4_4();
  set_option("ts2phc.new_feature", "0");
  set_option("ts2phc.pulserate", "1");
  EXPECT_TRUE(is_accepted(send_pulses(1, 1)));
  for (const char* name : {"ts2phc.new_feature", "ts2phc.pulserate", "ts2phc.master", "filter"}) {
    set_option(name, "2");
    EXPECT_THAT(send_pulses(2, 2).loss_reason, HasSubstr(name));
  }
}

TEST_F(Ts2phcLog, LogWithoutOptionsShowsWhetherTs2phcSteers) {
  parser = {};
  EXPECT_FALSE(send_pulses(1, 1).pulse.value().is_steered);
  std::ignore = parse_message("/dev/ptp0 master offset 5 s2 freq +5");
  EXPECT_TRUE(send_pulses(2, 2).pulse.value().is_steered);
}

TEST_F(Ts2phcLog, SourceMustBeNmea) {
  parser = {};
  set_option("free_running", "1");
  EXPECT_THAT(send_pulses(1, 1).loss_reason, HasSubstr("-s nmea"));
}

TEST_F(Ts2phcLog, OnlyAPiServoWithSmallGainsIsKnown) {
  for (const auto& [message, is_unknown] :
       {std::pair{"PI servo: sync interval 1.000 kp 0.700 ki 0.300000", false},
        {"PI servo: sync interval 1.000 kp 0.900 ki 0.300000", true},
        {"linreg: points 4 slope 1.0 intercept 0 err 0", true},
        {"config item (null).clock_servo is 1", true}}) {
    start_ts2phc();
    std::ignore = parse_message(message);
    EXPECT_EQ(send_pulses(1, 1).pulse.value().has_unknown_servo, is_unknown) << message;
  }
}

TEST_F(Ts2phcLog, SystemClockThatFollowsAChangedSecondIsMarked) {
  system_clock_error = 3s;  // A correction before the change does not count.
  std::ignore = send_pulses(1, 2);
  system_clock_error = 0s;
  std::ignore = send_pulses(3, 9);
  receiver_error = 1s;
  const PulseReport pulse = send_pulses(10, 14).pulse.value();
  EXPECT_TRUE(pulse.has_changed_second);
  EXPECT_FALSE(pulse.has_system_clock_moved);
  system_clock_error = 1s;
  EXPECT_TRUE(send_pulses(15, 20).pulse.value().has_system_clock_moved);
  receiver_error = 0s;
  EXPECT_FALSE(send_pulses(21, 25).pulse.value().has_changed_second);
}

}  // namespace
}  // namespace synctree
