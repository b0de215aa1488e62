#include "daemon/reference_monitor.hpp"

#include <algorithm>
#include <utility>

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

}  // namespace

std::optional<UtcReport> interpret_kernel_status(int clock_state, const timex& status,
                                                 double max_error_ns) {
  // chronyd maintains maxerror, but leaves STA_UNSYNC set unless it has `rtcsync`. ntpd, which uses
  // the kernel's PLL, starts with STA_UNSYNC and a small maxerror that means nothing.
  const auto has_flags = [&](int flags) { return (status.status & flags) == flags; };
  if (clock_state < 0 || has_flags(STA_CLOCKERR) || has_flags(STA_UNSYNC | STA_PLL) ||
      static_cast<double>(status.maxerror) * 1e3 + kKernelErrorStepNs > max_error_ns) {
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
                                   const DaemonConfig& config)
    : runtime_(runtime),
      config_(config.reference),
      node_config_(config.node),
      utc_offset_store_(config.state_file_path + ".utc", config_.utc_offset_s),
      poll_timer_(loop, [this] { poll_reference(); }) {
  const bool is_polled = config_.is_polled();
  lease_.time_properties.current_utc_offset = config_.utc_offset_s;
  lease_.time_properties.time_source = is_polled ? kTimeSourceOther : kTimeSourceGnss;
  if (config.runtime.timestamp_mode == TimestampMode::kSoftware) {
    system_timescale_.emplace(utc_offset_store_.load_offset(read_clock(CLOCK_REALTIME)));
  }
  if (is_polled || (node_config_.has_local_reference && system_timescale_)) {
    poll_timer_.set_period(kPollInterval);
    poll_reference();
  }
}

void ReferenceMonitor::renew_lease(MonotonicTime expiry, const UtcReport& report) {
  TimeProperties& properties = lease_.time_properties;
  properties.current_utc_offset = report.utc_offset_s.value_or(properties.current_utc_offset);
  if (system_timescale_) {
    const Duration realtime = read_clock(CLOCK_REALTIME);
    system_timescale_->add_sample({realtime, read_realtime_offset()}, report.utc_offset_s);
    properties.current_utc_offset = system_timescale_->get_utc_offset_s();
    lease_.tai_offset = system_timescale_->get_tai_offset();
    utc_offset_store_.store_offset(realtime, properties.current_utc_offset, report.leap_s);
  }
  properties.current_utc_offset_valid =
      report.utc_offset_s || config_.source == ReferenceSource::kSystemClock;
  properties.leap61 = report.leap_s > 0;
  properties.leap59 = report.leap_s < 0;
  properties.time_traceable = true;
  properties.frequency_traceable = true;
  apply_lease(expiry);
}

void ReferenceMonitor::revoke_lease() {
  lease_.time_properties.time_traceable = false;
  lease_.time_properties.frequency_traceable = false;
  apply_lease(read_monotonic_time());
}

void ReferenceMonitor::add_pulse(const PulseReport& pulse) {
  if (pulse.is_phc == system_timescale_.has_value()) {
    throw ControlError(
        R"(network.timestamping must be "hardware" for the pulses of ts2phc, and "software" for those of gpsd)");
  }
  node_config_.has_local_reference ? forward_pulse(pulse) : check_steered_clock(pulse);
}

void ReferenceMonitor::check_steered_clock(const PulseReport& pulse) {
  const MonotonicTime now = read_monotonic_time();
  const Duration age =
      read_clock(pulse.is_phc ? runtime_.get_clock_id() : CLOCK_REALTIME) - pulse.clock_time;
  if (age < 0s || age >= kPolledLeaseDuration)
    throw ControlError("the pulse is not from the last 2 s of the daemon's clock");
  if (pulse.clock_time - std::exchange(previous_pulse_time_, pulse.clock_time) >
      2 * kPolledLeaseDuration)
    agreeing_pulse_count_ = 0;
  if (std::abs(to_nanoseconds(pulse.clock_time - pulse.true_time)) >
      kServoErrorShare * node_config_.max_reference_error_ns) {
    agreeing_pulse_count_ = 0;
    revoke_lease();
    throw ControlError("the clock's offset from the pulse is above half of reference.max_error_ns");
  }
  agreeing_pulse_count_ = std::min(agreeing_pulse_count_ + 1, kMinAgreeingPulseCount);
  if (agreeing_pulse_count_ == kMinAgreeingPulseCount)
    renew_lease(now - age + kPolledLeaseDuration, {pulse.utc_offset_s, pulse.leap_s});
}

void ReferenceMonitor::forward_pulse(const PulseReport& report) {
  ReferencePulse pulse{
      .local_time = OscillatorTime{report.clock_time},
      .time = ReferenceTime{report.true_time},
      .time_properties = {.current_utc_offset = report.utc_offset_s.value_or(config_.utc_offset_s),
                          .leap61 = report.leap_s > 0,
                          .leap59 = report.leap_s < 0,
                          .current_utc_offset_valid = report.utc_offset_s.has_value()}};
  if (!report.is_phc) {
    if (!report.utc_offset_s)
      throw ControlError("the receiver reports no UTC offset, so --utc-offset-s is required");
    converter_.add_sample(read_cross_timestamp());
    const std::optional<CrossTimestamp> converted = converter_.convert_timestamp(report.clock_time);
    if (!converted) throw ControlError("the pulse is not from the recent past of the system clock");
    pulse.local_time = converted->raw_time;
    pulse.conversion_error_ns = to_nanoseconds(converted->uncertainty);
    pulse.time += *report.utc_offset_s * 1s;
  }
  runtime_.call_node([&](Node& node, Instant now) { node.add_reference_pulse(now, pulse); });
}

void ReferenceMonitor::poll_reference() {
  if (node_config_.has_local_reference) return converter_.add_sample(read_cross_timestamp());
  const MonotonicTime expiry = read_monotonic_time() + kPolledLeaseDuration;
  std::optional<UtcReport> report = UtcReport{};
  if (config_.source == ReferenceSource::kKernel) {
    timex status{};  // With no mode bits set, adjtimex only reads.
    const int clock_state = adjtimex(&status);
    report = interpret_kernel_status(clock_state, status, node_config_.max_reference_error_ns);
  }
  if (report) {
    renew_lease(expiry, *report);
  } else {
    revoke_lease();
  }
}

void ReferenceMonitor::apply_lease(MonotonicTime expiry) {
  runtime_.call_node([&](Node& node, Instant now) {
    lease_.duration = std::max(expiry, now.monotonic) - now.monotonic;
    node.set_reference_lease(now, lease_);
  });
}

}  // namespace synctree
