#include "daemon/reference/reference_monitor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "daemon/event_log.hpp"
#include "daemon/reference/kernel_status.hpp"
#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

constexpr Duration kPollInterval = 125ms;
constexpr Duration kPolledLeaseDuration = 2s;
/// A servo that is still converging crosses zero, so one small offset shows nothing.
constexpr int kMinAgreeingPulseCount = 4;
/// The share of `max_error_ns` for the measured offset. The rest is for the receiver and its cable.
constexpr double kServoErrorShare = 0.5;
/// A reference of pulses cannot be lost before the next one is due. The kernel's `maxerror` has a
/// margin for as long.
constexpr Duration kPulsePeriod = 1s;

UtcReport get_utc_report(const PulseReport& pulse) {
  return {pulse.utc_offset_s, pulse.leap_s,
          pulse.is_receiver_offset ? UtcOrigin::kReceiver : UtcOrigin::kSetting};
}

}  // namespace

ReferenceMonitor::ReferenceMonitor(EventLoop& loop, NodeRuntime& runtime,
                                   const DaemonConfig& config, AlarmSet& alarms,
                                   LeapTableMonitor& leap_table_monitor)
    : runtime_(runtime),
      config_(config.reference),
      node_config_(config.node),
      has_phc_(config.runtime.timestamp_mode == TimestampMode::kHardware),
      lease_keeper_(runtime, config, alarms, leap_table_monitor,
                    [this] { agreeing_pulse_count_ = 0; }),
      second_checker_(runtime, config, lease_keeper_),
      missed_pulse_file_(config.control_socket_path),
      poll_timer_(loop, [this] { poll_reference(); }) {
  poll_timer_.set_period(kPollInterval);
  poll_reference();
}

void ReferenceMonitor::renew_lease(const LeaseTimes& times, const UtcReport& report) {
  lease_keeper_.renew_lease(times, report);
  if (missed_pulses_ && missed_pulse_file_.try_delete()) missed_pulses_.reset();
}

void ReferenceMonitor::refuse_pulse(std::optional<Duration> offset,
                                    std::optional<Duration> clock_time) {
  const MonotonicTime now = read_monotonic_time();
  const Duration age = clock_time ? std::min(measure_age(*clock_time), now.time_since_epoch()) : 0s;
  lease_keeper_.end_lease({.measured_offset = offset, .measurement_time = now - age});
}

Duration ReferenceMonitor::measure_age(Duration clock_time) const {
  return read_clock(has_phc_ ? runtime_.get_clock_id() : CLOCK_REALTIME) - clock_time;
}

bool ReferenceMonitor::is_excessive_offset(Duration offset) const {
  return std::abs(to_nanoseconds(offset)) > kServoErrorShare * node_config_.max_reference_error_ns;
}

void ReferenceMonitor::check_missed_pulses() {
  std::optional<MissedPulses> pulses;
  try {
    pulses = missed_pulse_file_.read_summary();
  } catch (const std::runtime_error& error) {
    pulses = {round_to_duration(node_config_.max_steering_ppb * to_seconds(kPulsePeriod))};
    if (pulses != missed_pulses_)
      log_event(LogLevel::kWarning, "state_file_ignored", {{"error", error.what()}});
  }
  if (std::exchange(missed_pulses_, pulses) != pulses && pulses &&
      is_excessive_offset(pulses->max_offset))
    lease_keeper_.end_lease(
        {.missed_offset = std::max(pulses->max_offset, pulses->max_offset_sum)});
}

void ReferenceMonitor::add_pulse(const PulseReport& pulse) {
  if (pulse.is_phc != has_phc_) {
    throw ControlError(
        R"(network.timestamping must be "hardware" for the pulses of ts2phc, and "software" for those of gpsd)");
  }
  if (const std::optional<int> index = runtime_.find_phc_index();
      pulse.phc_index && index && pulse.phc_index != index) {
    throw ControlError(fmt::format(
        "the pulses are from /dev/ptp{}, but /dev/ptp{} stamps the packets; correct ts2phc.conf",
        *pulse.phc_index, *index));
  }
  if (pulse.is_steered && node_config_.has_local_reference) {
    lease_keeper_.end_lease();
    throw ControlError(
        "ts2phc steers the PHC of a relay or radio; set free_running 1 in ts2phc.conf");
  }
  if (has_phc_ && node_config_.reference_timescale != kTaiTimescale)
    throw ControlError(R"(reference.timescale must be "tai" for the pulses of ts2phc)");
  node_config_.has_local_reference ? forward_pulse(pulse) : check_steered_clock(pulse);
}

void ReferenceMonitor::count_second(PulseReport& pulse) {
  if (!second_counter_) return;
  const HostClocks clocks{.raw = read_clock(CLOCK_MONOTONIC_RAW),
                          .realtime = read_clock(CLOCK_REALTIME)};
  const Duration age = measure_age(pulse.clock_time);
  const bool was_paused = read_clock(CLOCK_MONOTONIC_RAW) - clocks.raw > kPollInterval;
  if (!was_paused) second_counter_->add_pulse(pulse, age, clocks);
  if (!second_counter_->has_changed_second()) return;
  // The step of a restarted ts2phc makes the node free-running too, so a PHC keeps its count.
  if (!has_phc_ && runtime_.get_status().clock.state == ClockState::kFreeRunning)
    return reset_second_count();
  second_counter_->mark_changed_second(pulse);
}

void ReferenceMonitor::check_steered_clock(PulseReport pulse) {
  count_second(pulse);
  const MonotonicTime now = read_monotonic_time();
  Duration age = measure_age(pulse.clock_time);
  Duration offset = pulse.clock_time - pulse.true_time;
  // The kernel and gpsd apply a leap second at different pulses.
  if (lease_keeper_.keeps_utc() &&
      is_near_leap_time(pulse.clock_time + kPulsePeriod / 2, kLeapStepMargin) &&
      abs(offset) < 1500ms) {
    offset -= std::chrono::round<std::chrono::seconds>(offset);
    if (age < 0s) age += 1s;
  }
  check_missed_pulses();
  if (is_excessive_offset(offset)) {
    refuse_pulse(offset, pulse.clock_time);
    if (has_phc_ && abs(offset) >= kMinStepOffset) {
      if (second_checker_.can_step_clock(pulse, age)) throw ControlError(kStepRequiredMessage);
      throw ControlError(
          "the PHC is 0.5 s or more from the pulse; if that persists and the receiver's time is "
          "correct, restart synctree-ts2phc, which steps the PHC");
    }
    throw ControlError("the clock's offset from the pulse is above half of reference.max_error_ns");
  }
  if (pulse.has_unknown_servo && node_config_.holdover_budget_ns) {
    refuse_pulse(offset, pulse.clock_time);
    throw ControlError(
        "reference.holdover_budget_ns needs ts2phc's PI servo, with gains that add up to at most "
        "1");
  }
  if (age < 0s || age >= kPolledLeaseDuration)
    throw ControlError("the pulse is not from the last 2 s of the daemon's clock");
  const MonotonicTime time = now - age;
  if (time < previous_pulse_time_ + kPulsePeriod / 2) return;  // gpsd reports it for each device.
  if (time > std::exchange(previous_pulse_time_, time) + 2 * kPolledLeaseDuration)
    agreeing_pulse_count_ = 0;
  agreeing_pulse_count_ = std::min(agreeing_pulse_count_ + 1, kMinAgreeingPulseCount);
  if (agreeing_pulse_count_ < kMinAgreeingPulseCount) return;
  if (has_phc_) {
    const Duration tai_time = pulse.true_time + age;
    second_checker_.check_second(
        tai_time, lease_keeper_.resolve_utc(tai_time, 0s, get_utc_report(pulse), now),
        pulse.has_changed_second || pulse.has_late_sentence, pulse.has_system_clock_moved);
  } else if (pulse.has_changed_second && pulse.has_system_clock_moved) {
    lease_keeper_.end_lease();
    throw ControlError(runtime_.get_status().clock.state == ClockState::kFreeRunning
                           ? kRestartRequiredMessage
                           : kChangedSecondMessage);
  }
  // A jump of the clock since the pulse would falsify `age`, so the issue time assumes its limit.
  renew_lease({now - kPolledLeaseDuration, time + kPulsePeriod, time + kPolledLeaseDuration, time},
              get_utc_report(pulse));
  if (!second_counter_) second_counter_.emplace();
}

void ReferenceMonitor::forward_pulse(const PulseReport& report) {
  ReferencePulse pulse{.local_time = OscillatorTime{report.clock_time},
                       .time = ReferenceTime{report.true_time}};
  if (!has_phc_) {
    converter_.add_sample(read_cross_timestamp());
    const std::optional<CrossTimestamp> converted = converter_.convert_timestamp(report.clock_time);
    if (!converted) throw ControlError("the pulse is not from the recent past of the system clock");
    pulse.local_time = converted->raw_time;
    pulse.conversion_error_ns = to_nanoseconds(converted->uncertainty);
  }
  pulse.time_properties = lease_keeper_.resolve_utc(
      report.true_time, report.true_time - pulse.local_time.time_since_epoch(),
      get_utc_report(report), read_monotonic_time() + kPolledLeaseDuration);
  pulse.time += lease_keeper_.get_tai_offset(pulse.time_properties);
  const Duration age = read_clock(runtime_.get_clock_id()) - pulse.local_time.time_since_epoch();
  if (age >= 0s)
    second_checker_.check_second(pulse.time.time_since_epoch() + age, pulse.time_properties,
                                 report.has_late_sentence, report.has_system_clock_moved);
  runtime_.call_node([&](Node& node, Instant now) { node.add_reference_pulse(now, pulse); });
}

void ReferenceMonitor::poll_reference() try {
  if (node_config_.has_local_reference && !has_phc_) converter_.add_sample(read_cross_timestamp());
  if (!config_.is_polled() && !node_config_.has_local_reference) check_missed_pulses();
  if (!config_.is_polled()) return second_checker_.check_holdover_second();
  const MonotonicTime now = read_monotonic_time();
  const bool is_true_time = config_.source == ReferenceSource::kSystemClock;
  const std::optional<UtcReport> status =
      read_kernel_status(is_true_time ? HUGE_VAL : node_config_.max_reference_error_ns);
  if (!status && !is_true_time) return lease_keeper_.end_lease();
  UtcReport report = lease_keeper_.keeps_utc() ? status.value_or(UtcReport{}) : UtcReport{};
  // Nobody declares the kernel's offset, so the table overrides it.
  const auto listed_s = node_config_.leap_table.find_offset_s(read_clock(CLOCK_REALTIME));
  if (is_true_time || (listed_s && report.utc_offset_s != listed_s)) report.utc_offset_s.reset();
  renew_lease({now, now + kPulsePeriod, now + kPolledLeaseDuration, now + kPulsePeriod}, report);
} catch (const ControlError&) {
  return;  // The lease is revoked, and an alarm has the cause.
}

}  // namespace synctree
