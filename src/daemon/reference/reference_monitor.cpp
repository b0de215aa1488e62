#include "daemon/reference/reference_monitor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "core/leap_second.hpp"
#include "daemon/event_log.hpp"
#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

constexpr Duration kPollInterval = 125ms;
constexpr Duration kPolledLeaseDuration = 2s;
// TAI - UTC was 10 s in 1972. A smaller kernel value means that nothing has set it.
constexpr int kMinUtcOffsetS = 10;
/// A servo that is still converging crosses zero, so one small offset shows nothing.
constexpr int kMinAgreeingPulseCount = 4;
/// The share of `max_error_ns` for the measured offset. The rest is for the receiver and its cable.
constexpr double kServoErrorShare = 0.5;
/// A reference of pulses cannot be lost before the next one is due. The kernel's `maxerror` has a
/// margin for as long.
constexpr Duration kPulsePeriod = 1s;
/// The largest error of a system clock that can check the second of a pulse.
constexpr Duration kMaxSystemClockError = 250ms;
/// Below the 16 s that the kernel reports for a clock that is not synchronized.
constexpr Duration kMaxKernelError = 8s;
constexpr const char* kChangedSecondMessage =
    "the receiver's time has changed by whole seconds, and no independent system clock confirms "
    "it; wait for its almanac, correct a late RMC, or restart the feeder to accept the new time";
constexpr const char* kUnknownOffsetMessage =
    "TAI - UTC is unknown, because a leap second may have been missed; pass the present offset, "
    "without --leap-s, in FEED_OPTIONS or else as `synctreectl reference renew --utc-offset-s N`, "
    "or "
    "delete the state file's .utc file and restart with the present reference.utc_offset_s";
constexpr const char* kOutdatedFileMessage =
    "the state file's .utc file cannot be written, so a start would take an outdated TAI - UTC; "
    "repair the disk before the next start";

UtcState load_utc_state(UtcOffsetStore& store, ReferenceSource source) {
  const UtcState state = store.load_state();
  // A clock that is declared to be true time has no reference that could confirm the offset.
  const bool never_expires = source == ReferenceSource::kSystemClock;
  return never_expires && state.is_known ? UtcState{state.offset_s} : state;
}

std::optional<UtcReport> read_kernel_status(double max_error_ns) {
  timex status{};  // With no mode bits set, adjtimex only reads.
  const int clock_state = adjtimex(&status);
  return interpret_kernel_status(clock_state, status, max_error_ns);
}

/// Rounds `offset`, a pulse's UTC minus the system clock. Empty if the system clock's error may
/// explain the result.
std::optional<std::chrono::seconds> verify_system_offset(Duration offset) {
  const auto whole_offset = std::chrono::round<std::chrono::seconds>(offset);
  const Duration max_error = std::max(abs(whole_offset), 1s) - kMaxSystemClockError;
  // A pulse is wrong only by whole seconds, so any other offset is the system clock's error.
  if (abs(offset - whole_offset) > kMaxSystemClockError ||
      !read_kernel_status(to_nanoseconds(std::min(max_error, kMaxKernelError))))
    return std::nullopt;
  return whole_offset;
}

UtcReport get_utc_report(const PulseReport& pulse) {
  return {pulse.utc_offset_s, pulse.leap_s, pulse.is_receiver_offset};
}

}  // namespace

std::optional<UtcReport> interpret_kernel_status(int clock_state, const timex& status,
                                                 double max_error_ns) {
  // chronyd maintains maxerror, but leaves STA_UNSYNC set unless it has `rtcsync`. ntpd, which uses
  // the kernel's PLL, starts with STA_UNSYNC and a small maxerror that means nothing.
  const auto has_flags = [&](int flags) { return (status.status & flags) == flags; };
  // systemd-timesyncd resets maxerror while the PLL still has to remove `offset`.
  const double pending_offset_ns =
      std::abs(static_cast<double>(status.offset)) * (has_flags(STA_NANO) ? 1 : 1e3);
  if (clock_state < 0 || has_flags(STA_CLOCKERR) || has_flags(STA_UNSYNC | STA_PLL) ||
      static_cast<double>(status.maxerror) * 1e3 + pending_offset_ns + kKernelErrorStepNs >
          max_error_ns) {
    return std::nullopt;
  }
  UtcReport report;
  if (status.tai >= kMinUtcOffsetS) report.utc_offset_s = static_cast<std::int16_t>(status.tai);
  const bool is_state_hidden = clock_state == TIME_ERROR;
  if (is_state_hidden ? has_flags(STA_INS) : clock_state == TIME_INS) report.leap_s = 1;
  if (is_state_hidden ? has_flags(STA_DEL) : clock_state == TIME_DEL) report.leap_s = -1;
  return report;
}

ReferenceMonitor::ReferenceMonitor(EventLoop& loop, NodeRuntime& runtime,
                                   const DaemonConfig& config, AlarmSet& alarms)
    : runtime_(runtime),
      alarms_(alarms),
      config_(config.reference),
      node_config_(config.node),
      has_phc_(config.runtime.timestamp_mode == TimestampMode::kHardware),
      steers_system_clock_(!config.chrony_socket_path.empty()),
      utc_offset_store_(config.state_file_path + ".utc", config_.utc_offset_s),
      utc_offset_tracker_(load_utc_state(utc_offset_store_, config_.source)),
      second_verdict_file_(config.control_socket_path),
      missed_pulse_file_(config.control_socket_path),
      poll_timer_(loop, [this] { poll_reference(); }) {
  poll_timer_.set_period(kPollInterval);
  poll_reference();
}

TimeProperties ReferenceMonitor::resolve_utc(Duration time, std::optional<Duration> realtime_offset,
                                             const UtcReport& report, MonotonicTime expiry) {
  const UtcState& state = utc_offset_tracker_.get_state();
  // The node rejects these, and they must not outlast their report.
  if (!is_possible_date(ReferenceTime{time}) ||
      (report.utc_offset_s && !is_possible_utc_offset(*report.utc_offset_s, ReferenceTime{time}))) {
    return {.current_utc_offset = report.utc_offset_s.value_or(state.offset_s)};
  }
  const bool is_continuous =
      read_monotonic_time() < std::exchange(report_expiry_, expiry) + kMaxUtcReportAge ||
      config_.source == ReferenceSource::kSystemClock;
  const std::optional<TimeProperties> properties =
      utc_offset_tracker_.add_sample({realtime_offset ? time : time - state.offset_s * 1s,
                                      realtime_offset, report, is_continuous});
  utc_offset_store_.store_state(state);
  const bool needs_offset = !properties && (realtime_offset || report.utc_offset_s);
  alarms_.update_alarm(
      Alarm::kUtcOffsetUnknown,
      needs_offset ? std::optional<std::string>{kUnknownOffsetMessage} : std::nullopt);
  if (!properties && realtime_offset) {
    revoke_lease();
    throw ControlError(kUnknownOffsetMessage);
  }
  return properties.value_or(TimeProperties{.current_utc_offset = state.offset_s});
}

void ReferenceMonitor::renew_lease(const LeaseTimes& times, const UtcReport& report) {
  const MonotonicTime expiry = times.expiry;
  ReferenceLease lease{.issue_time = times.issue_time, .measurement_time = times.measurement_time};
  TimeProperties& properties = lease.time_properties;
  if (has_phc_) {
    properties = resolve_utc(read_clock(runtime_.get_clock_id()), std::nullopt, report, expiry);
  } else {
    // One reading of CLOCK_REALTIME gives both values, so that a step cannot separate them.
    const Duration offset = read_realtime_offset();
    properties = resolve_utc(read_clock(CLOCK_MONOTONIC) + offset, offset, report, expiry);
    lease.tai_offset = offset + properties.current_utc_offset * 1s;
  }
  properties.current_utc_offset_valid |= config_.source == ReferenceSource::kSystemClock;
  properties.time_traceable = properties.frequency_traceable = true;
  properties.time_source = config_.is_polled() ? kTimeSourceOther : kTimeSourceGnss;
  runtime_.call_node([&](Node& node, Instant now) {
    lease.duration = std::max(expiry, now.monotonic) - now.monotonic;
    lease.confirmed_duration = times.confirmed_expiry - now.monotonic;
    node.set_reference_lease(now, lease);
  });
  if (missed_pulses_ && missed_pulse_file_.try_delete()) missed_pulses_.reset();
}

void ReferenceMonitor::revoke_lease(const ReferenceLease& loss) {
  agreeing_pulse_count_ = 0;
  report_expiry_ = std::min(report_expiry_, read_monotonic_time());
  runtime_.call_node([&](Node& node, Instant now) { node.set_reference_lease(now, loss); });
}

void ReferenceMonitor::refuse_pulse(std::optional<Duration> offset,
                                    std::optional<Duration> clock_time) {
  const MonotonicTime now = read_monotonic_time();
  const Duration age = clock_time ? std::min(measure_age(*clock_time), now.time_since_epoch()) : 0s;
  revoke_lease({.measured_offset = offset, .measurement_time = now - age});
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
    revoke_lease({.missed_offset = std::max(pulses->max_offset, pulses->max_offset_sum)});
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
    revoke_lease();
    throw ControlError(
        "ts2phc steers the PHC of a relay or radio; set free_running 1 in ts2phc.conf");
  }
  // A refusal depends on the UTC offset, so it ends if the operator withdraws that.
  if (!pulse.utc_offset_s && system_offset_ != 0s && has_phc_) system_offset_.reset();
  node_config_.has_local_reference ? forward_pulse(pulse) : check_steered_clock(pulse);
}

void ReferenceMonitor::check_steered_clock(const PulseReport& pulse) {
  const MonotonicTime now = read_monotonic_time();
  Duration age = measure_age(pulse.clock_time);
  Duration offset = pulse.clock_time - pulse.true_time;
  // The kernel and gpsd apply a leap second at different pulses.
  if (!has_phc_ && is_near_leap_time(pulse.clock_time + kPulsePeriod / 2, kLeapStepMargin) &&
      abs(offset) < 1500ms) {
    offset -= std::chrono::round<std::chrono::seconds>(offset);
    if (age < 0s) age += 1s;
  }
  check_missed_pulses();
  if (is_excessive_offset(offset)) {
    refuse_pulse(offset, pulse.clock_time);
    if (has_phc_ && abs(offset) >= kMinStepOffset) {
      if (can_step_clock(pulse, age)) throw ControlError(kStepRequiredMessage);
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
    check_second(tai_time, resolve_utc(tai_time, std::nullopt, get_utc_report(pulse), now),
                 pulse.has_changed_second || pulse.has_late_sentence, pulse.has_system_clock_moved);
  } else if (pulse.has_changed_second && pulse.has_system_clock_moved) {
    revoke_lease();
    throw ControlError(runtime_.get_status().clock.state == ClockState::kFreeRunning
                           ? kRestartRequiredMessage
                           : kChangedSecondMessage);
  }
  // A jump of the clock since the pulse would falsify `age`, so the issue time assumes its limit.
  renew_lease({now - kPolledLeaseDuration, time + kPulsePeriod, time + kPolledLeaseDuration, time},
              get_utc_report(pulse));
}

void ReferenceMonitor::forward_pulse(const PulseReport& report) {
  ReferencePulse pulse{.local_time = OscillatorTime{report.clock_time},
                       .time = ReferenceTime{report.true_time}};
  std::optional<Duration> realtime_offset;
  if (!has_phc_) {
    if (!report.utc_offset_s)
      throw ControlError("the receiver reports no UTC offset, so --utc-offset-s is required");
    converter_.add_sample(read_cross_timestamp());
    const std::optional<CrossTimestamp> converted = converter_.convert_timestamp(report.clock_time);
    if (!converted) throw ControlError("the pulse is not from the recent past of the system clock");
    pulse.local_time = converted->raw_time;
    pulse.conversion_error_ns = to_nanoseconds(converted->uncertainty);
    realtime_offset = report.true_time - pulse.local_time.time_since_epoch();
  }
  pulse.time_properties = resolve_utc(report.true_time, realtime_offset, get_utc_report(report),
                                      read_monotonic_time() + kPolledLeaseDuration);
  if (!has_phc_) pulse.time += pulse.time_properties.current_utc_offset * 1s;
  const Duration age = read_clock(runtime_.get_clock_id()) - pulse.local_time.time_since_epoch();
  if (age >= 0s)
    check_second(pulse.time.time_since_epoch() + age, pulse.time_properties,
                 report.has_late_sentence, report.has_system_clock_moved);
  runtime_.call_node([&](Node& node, Instant now) { node.add_reference_pulse(now, pulse); });
}

void ReferenceMonitor::update_system_offset(Duration tai_time, const TimeProperties& properties) {
  const Duration raw_offset = tai_time - read_clock(CLOCK_MONOTONIC_RAW);
  if (abs(raw_offset - std::exchange(raw_tai_offset_, raw_offset)) >= kPulsePeriod / 2 &&
      system_offset_ == 0s)
    system_offset_.reset();
  const auto stored = second_verdict_file_.take_verdict(raw_offset, properties.current_utc_offset);
  if (steers_system_clock_ || !properties.current_utc_offset_valid) return;
  if (stored) system_offset_ = stored;
  if (system_offset_ == 0s) return;
  const Duration utc_time = tai_time - properties.current_utc_offset * 1s;
  if (is_near_leap_time(utc_time, kMaxUtcReportAge)) return;
  const Duration offset = utc_time - read_clock(CLOCK_REALTIME);
  // An unsynchronized system clock confirms nothing, but its agreement ends its own refusal.
  if (const auto verified = verify_system_offset(offset);
      verified || abs(offset) < kPulsePeriod / 2)
    system_offset_ = verified;
}

bool ReferenceMonitor::can_step_clock(const PulseReport& pulse, Duration age) const {
  return pulse.utc_offset_s && !steers_system_clock_ &&
         verify_system_offset(pulse.true_time + age - *pulse.utc_offset_s * 1s -
                              read_clock(CLOCK_REALTIME)) == 0s &&
         runtime_.get_status().clock.state == ClockState::kFreeRunning;
}

// The node is still right if its receiver has only now changed to the wrong second.
void ReferenceMonitor::check_node_second(Duration pulse_offset) {
  const Duration start = read_clock(CLOCK_MONOTONIC_RAW);
  const ClockReading clock = runtime_.get_status().clock;
  const auto offset = std::chrono::round<std::chrono::seconds>(
      clock.time.time_since_epoch() - (start + raw_tai_offset_ - pulse_offset));
  if (clock.state != ClockState::kFreeRunning) update_node_offset(offset);
}

void ReferenceMonitor::check_holdover_second() {
  if (!second_verdict_file_.has_unconfirmed_pulses() || node_offset_ == 0s ||
      steers_system_clock_ || read_monotonic_time() < second_check_time_ + kPolledLeaseDuration ||
      !read_kernel_status(to_nanoseconds(kMaxKernelError)))
    return;
  const Duration start = read_clock(CLOCK_REALTIME);
  const NodeStatus status = runtime_.get_status();
  const bool was_paused = abs(read_clock(CLOCK_REALTIME) - start) > kPollInterval;
  const TimeProperties& properties = status.grandmaster.time_properties;
  const Duration utc_time =
      status.clock.time.time_since_epoch() - properties.current_utc_offset * 1s;
  if (was_paused || status.clock.state != ClockState::kHoldover ||
      !properties.current_utc_offset_valid || is_near_leap_time(utc_time, kMaxUtcReportAge))
    return;
  if (const auto offset = verify_system_offset(utc_time - start)) update_node_offset(*offset);
}

void ReferenceMonitor::update_node_offset(std::chrono::seconds offset) {
  if (std::exchange(node_offset_, offset) != offset && offset != 0s)
    revoke_lease({.measured_offset = offset, .is_time_refuted = true});
}

void ReferenceMonitor::check_second(Duration tai_time, const TimeProperties& properties,
                                    bool is_doubtful, bool has_system_clock_moved) {
  second_check_time_ = read_monotonic_time();
  const auto previous_offset = system_offset_;
  update_system_offset(tai_time, properties);
  if (has_system_clock_moved && system_offset_ == 0s) system_offset_.reset();
  second_verdict_file_.store_verdict(system_offset_, raw_tai_offset_,
                                     properties.current_utc_offset);
  if (const auto offset = system_offset_.value_or(0s); offset != 0s) {
    if (system_offset_ != previous_offset) check_node_second(offset);
    revoke_lease({.measured_offset = offset});
    throw ControlError(fmt::format(
        "the receiver's UTC is {:+} s from the synchronized system clock; wait for its almanac, or "
        "correct the delay of RMC, --utc-offset-s or the system clock",
        offset.count()));
  }
  if (!is_doubtful || system_offset_) return node_offset_.reset();
  revoke_lease();
  throw ControlError(kChangedSecondMessage);
}

void ReferenceMonitor::poll_reference() try {
  utc_offset_store_.flush_state();
  alarms_.update_alarm(Alarm::kUtcFileOutdated,
                       utc_offset_store_.is_file_outdated()
                           ? std::optional<std::string>{kOutdatedFileMessage}
                           : std::nullopt);
  if (node_config_.has_local_reference && !has_phc_) converter_.add_sample(read_cross_timestamp());
  if (!config_.is_polled() && !node_config_.has_local_reference) check_missed_pulses();
  if (!config_.is_polled()) return check_holdover_second();
  const MonotonicTime now = read_monotonic_time();
  const std::optional<UtcReport> report =
      config_.source == ReferenceSource::kKernel
          ? read_kernel_status(node_config_.max_reference_error_ns)
          : UtcReport{};
  if (report) {
    renew_lease({now, now + kPulsePeriod, now + kPolledLeaseDuration, now + kPulsePeriod}, *report);
  } else {
    revoke_lease();
  }
} catch (const ControlError&) {
  return;  // The lease is revoked, and an alarm has the cause.
}

}  // namespace synctree
