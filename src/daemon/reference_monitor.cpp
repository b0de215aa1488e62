#include "daemon/reference_monitor.hpp"

#include <algorithm>

#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

constexpr Duration kPollInterval = 125ms;
constexpr Duration kPolledLeaseDuration = 2s;
// TAI - UTC was 10 s in 1972. A smaller kernel value means that nothing has set it.
constexpr int kMinUtcOffsetS = 10;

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
  const bool is_polled = config_.source != ReferenceSource::kLease;
  lease_.time_properties.current_utc_offset = config_.utc_offset_s;
  lease_.time_properties.time_source = is_polled ? kTimeSourceOther : kTimeSourceGnss;
  if (config.runtime.timestamp_mode == TimestampMode::kSoftware) {
    system_timescale_.emplace(utc_offset_store_.load_offset(read_clock(CLOCK_REALTIME)));
  }
  if (is_polled) {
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

void ReferenceMonitor::poll_reference() {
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
