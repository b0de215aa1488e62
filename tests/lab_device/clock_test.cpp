#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/timex.h>

#include <condition_variable>
#include <thread>

#include "linux/posix_clock.hpp"
#include "tests/lab_device/device_fixture.hpp"

namespace synctree::lab {
namespace {

constexpr std::array kSystemClockIds{
    CLOCK_REALTIME,      CLOCK_REALTIME_COARSE, CLOCK_REALTIME_ALARM,
    CLOCK_TAI,           CLOCK_MONOTONIC,       CLOCK_MONOTONIC_COARSE,
    CLOCK_MONOTONIC_RAW, CLOCK_BOOTTIME,        CLOCK_BOOTTIME_ALARM};

TestScenario make_skewed_scenario(const std::string& timestamping = "hardware") {
  return {.settings =
              fmt::format("initial_offset_ns = [8e10, 9e10]\ntimestamping = '{}'", timestamping),
          .oscillator = "offset_ppb = 500_000"};
}

/// Expects that the recent `reading` is neither TAI nor UTC.
void expect_wrong_date(Duration reading) {
  const Duration tai = to_reference_time(read_scenario_time()).time_since_epoch();
  EXPECT_GT(std::chrono::abs(reading - tai), 10s);
  EXPECT_GT(std::chrono::abs(reading - (tai - 37s)), 10s);
}

/// Returns an interval that contains `clock_id` minus scenario time minus `origin`.
Interval measure_offset_ns(clockid_t clock_id, Duration origin) {
  Interval narrowest{-1e30, 1e30};
  for (int attempt = 0; attempt < 100; ++attempt) {
    const ScenarioTime before = read_scenario_time();
    const Duration reading = read_clock(clock_id) - origin;
    const Interval offset{to_nanoseconds(reading - read_scenario_time()),
                          to_nanoseconds(reading - before)};
    if (offset.get_width() < narrowest.get_width()) narrowest = offset;
  }
  return narrowest;
}

void expect_packets_hide_true_time() {
  const EventSocket sender(kFirstRelayNode);
  const EventSocket receiver(kSecondRelayNode);
  sender.send_payload(kSecondRelayNode, "payload");
  EXPECT_EQ(receiver.receive_message(MSG_PEEK | MSG_TRUNC).value().payload, "payload");
  for (const auto& message : {receiver.receive_message(), sender.receive_message(MSG_ERRQUEUE)}) {
    expect_wrong_date(message.value().hardware_time);
    expect_wrong_date(message.value().software_time);
    // Not the host's clock either.
    EXPECT_LT(std::chrono::abs(message->software_time - kScenarioEpoch.time_since_epoch()), 3h);
  }
  timespec timestamp{};
  EXPECT_EQ(::ioctl(receiver.get_descriptor(), SIOCGSTAMPNS, &timestamp), -1);

  sender.send_payload(kSecondRelayNode, "payload");
  std::array<char, 64> buffer{};
  EXPECT_EQ(::read(receiver.get_descriptor(), buffer.data(), buffer.size()), 7);
}

TEST(TrueTime, EveryClockHasPhaseAndFrequencyError) {
  if (!enter_device_process(make_skewed_scenario())) return;
  std::vector<clockid_t> clock_ids(kSystemClockIds.begin(), kSystemClockIds.end());
  clock_ids.push_back(open_hardware_clock(kFirstRelayNode));
  for (const clockid_t clock_id : clock_ids) {
    SCOPED_TRACE(clock_id);
    const Duration origin = read_clock(clock_id);
    expect_wrong_date(origin);
    const Interval first = measure_offset_ns(clock_id, origin);
    std::this_thread::sleep_for(200ms);
    const Interval second = measure_offset_ns(clock_id, origin);
    EXPECT_TRUE(second.low > first.high || second.high < first.low);
  }
}

TEST(TrueTime, LegacyCallsReadTheSkewedSystemClock) {
  if (!enter_device_process(make_skewed_scenario())) return;
  const std::int64_t first_second = read_clock(CLOCK_REALTIME) / 1s;
  timeval time_of_day{};
  timespec c_time{};
  timex kernel_state{};
  ntptimeval ntp_time{};
  ::gettimeofday(&time_of_day, nullptr);
  ::timespec_get(&c_time, TIME_UTC);
  ::adjtimex(&kernel_state);
  ::ntp_gettimex(&ntp_time);
  for (const time_t second : {::time(nullptr), time_of_day.tv_sec, c_time.tv_sec,
                              kernel_state.time.tv_sec, ntp_time.time.tv_sec}) {
    EXPECT_GE(second, first_second);
    EXPECT_LE(second, read_clock(CLOCK_REALTIME) / 1s);
  }
}

TEST(TrueTime, PacketsHideItInHardwareMode) {
  if (enter_device_process(make_skewed_scenario())) expect_packets_hide_true_time();
}

TEST(TrueTime, PacketsHideItInKernelMode) {
  if (enter_device_process(make_skewed_scenario("kernel"))) expect_packets_hide_true_time();
}

TEST(TrueTime, GrandmasterClockAndHostTimestampsAreUnavailable) {
  if (!enter_device_process(make_skewed_scenario())) return;
  EXPECT_THROW(static_cast<void>(open_hardware_clock(kGrandmasterNode)), std::system_error);
  EXPECT_THROW(EventSocket{kGrandmasterNode}, std::system_error);
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM, 0));
  const int enabled = 1;
  EXPECT_EQ(::setsockopt(socket.get(), SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof enabled), -1);
}

TEST(Steering, AdjustsOnlyTheSteerableClock) {
  if (!enter_device_process({}, SteerableClock::kHardwareClock)) return;
  const clockid_t phc = open_hardware_clock(kFirstRelayNode);
  const Duration origin = read_clock(phc);
  const Interval before = measure_offset_ns(phc, origin);
  timex request{.modes = ADJ_SETOFFSET | ADJ_NANO, .time = {2, 500}};
  EXPECT_EQ(::clock_adjtime(CLOCK_REALTIME, &request), -1);
  EXPECT_EQ(::clock_adjtime(open_hardware_clock(kSecondRelayNode), &request), -1);
  EXPECT_EQ(errno, EPERM);
  ASSERT_EQ(::clock_adjtime(phc, &request), TIME_OK);
  const Interval stepped = measure_offset_ns(phc, origin + 2s + 500ns);
  EXPECT_TRUE(stepped.low <= before.high && before.low <= stepped.high);

  request = {.modes = ADJ_FREQUENCY, .freq = 400 << 16};
  ASSERT_EQ(::clock_adjtime(phc, &request), TIME_OK);
  std::this_thread::sleep_for(101ms);
  EXPECT_GT(measure_offset_ns(phc, origin + 2s + 500ns).high - stepped.low, 40'000);
}

TEST(Steering, SettingTheSystemClockStaysInTheDevice) {
  if (!enter_device_process({}, SteerableClock::kSystemClock)) return;
  // The process lacks CAP_SYS_TIME, so success shows that the kernel did not get the call.
  const timeval value{1'900'000'000, 0};
  ASSERT_EQ(::settimeofday(&value, nullptr), 0);
  EXPECT_NEAR(::time(nullptr), value.tv_sec, 30);
}

TEST(Timers, DeadlinesFollowTheSkewedClocks) {
  if (!enter_device_process(make_skewed_scenario())) return;
  for (const clockid_t clock_id : {CLOCK_MONOTONIC, CLOCK_REALTIME}) {
    itimerspec timer{.it_value = to_timespec(read_clock(clock_id) + 20ms)};
    ASSERT_EQ(::clock_nanosleep(clock_id, TIMER_ABSTIME, &timer.it_value, nullptr), 0);
    EXPECT_GE(read_clock(clock_id), to_duration(timer.it_value));

    const FileDescriptor descriptor(::timerfd_create(clock_id, 0));
    timer.it_value = to_timespec(read_clock(clock_id) + 20ms);
    ASSERT_EQ(::timerfd_settime(descriptor.get(), TFD_TIMER_ABSTIME, &timer, nullptr), 0);
    std::uint64_t expiration_count = 0;
    ASSERT_GT(::read(descriptor.get(), &expiration_count, sizeof expiration_count), 0);
    EXPECT_GE(read_clock(clock_id), to_duration(timer.it_value));
  }
  std::mutex mutex;
  std::unique_lock lock(mutex);
  EXPECT_EQ(std::condition_variable().wait_for(lock, 20ms), std::cv_status::timeout);
}

TEST(TrueTime, ProcessThatOutlivesItsPowerCycleKeepsItsPhase) {
  TestScenario scenario = make_skewed_scenario();
  scenario.oscillator = "";
  scenario.events =
      "{ at_s = 3, action = 'crash', nodes = ['first'], power_cycle = true, duration_s = 0 }";
  if (!enter_device_process(scenario)) return;
  const clockid_t clock_id = open_hardware_clock(kFirstRelayNode);
  const Duration origin = read_clock(clock_id);
  const Interval offset_ns = measure_offset_ns(clock_id, origin);
  std::this_thread::sleep_for(3s);
  EXPECT_TRUE(measure_offset_ns(clock_id, origin).overlaps(offset_ns));
}

}  // namespace
}  // namespace synctree::lab
