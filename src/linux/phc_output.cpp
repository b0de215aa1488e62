#include "linux/phc_output.hpp"

#include <sys/timex.h>

#include <algorithm>
#include <array>

#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

// One second of updates. The next update repairs a single failure.
constexpr int kReportedFailureCount = 16;

}  // namespace

PhcLimits measure_phc_limits(const Oscillator& phc, const RuntimeConfig& config) {
  if (phc.get_max_adjustment_ppb() <= 0) {
    throw std::runtime_error("steer_phc needs an adjustable PHC, but max_adj is 0 for " +
                             phc.get_device_path());
  }
  timex query{};
  check_system_call(clock_adjtime(phc.get_clock_id(), &query), "cannot read the PHC's frequency");
  std::array<Duration, 5> latencies{};
  for (Duration& latency : latencies) {
    timex request{.modes = ADJ_FREQUENCY, .freq = query.freq};
    const OscillatorTime start_time = phc.read_device_time();
    clock_adjtime(phc.get_clock_id(), &request);
    latency = phc.read_device_time() - start_time;
  }
  std::ranges::sort(latencies);
  return {
      .max_adjustment_ppb = static_cast<double>(phc.get_max_adjustment_ppb()),
      .resolution_ppb = config.phc_resolution_ppb.value_or(phc.get_driver_traits().resolution_ppb),
      .adjustment_latency = latencies[latencies.size() / 2],
      .lifetime = phc.get_driver_traits().link_change_clears_adjustment
                      ? AdjustmentLifetime::kClearable
                      : AdjustmentLifetime::kLasting};
}

NodeConfig add_steering_errors(NodeConfig config, const PhcLimits& limits) {
  const double burst_ns = PhcSteering::compute_error_burst_ns(limits);
  config.oscillator.max_wander_ppb += limits.resolution_ppb + burst_ns / PhcSteering::kErrorRefillS;
  config.max_timestamp_error_ns += burst_ns;
  return config;
}

PhcOutput::PhcOutput(EventLoop& loop, PageWriter& page, const Settings& settings,
                     ResultCallback report_result, WarningCallback report_warning)
    : clock_id_(settings.phc.get_clock_id()),
      page_(page),
      steering_(*this, page.get_adjustment_log(), settings.oscillator, page.get_record(),
                settings.limits),
      report_result_(std::move(report_result)),
      report_warning_(std::move(report_warning)),
      timer_(loop, [this] { update_steering(); }) {
  if (settings.phc.get_driver_traits().link_change_clears_adjustment) {
    watched_interface_name_ = settings.interface_name;
  }
  timer_.set_period(PhcSteering::kUpdateInterval);
}

void PhcOutput::update_steering() {
  if (!watched_interface_name_.empty() && has_carrier(watched_interface_name_) != has_carrier_) {
    has_carrier_ = !has_carrier_;
    steering_.invalidate_adjustment();
  }
  const SteeringResult result = steering_.update(page_.get_record());
  report_result_(result);
  failure_count_ = result.error ? std::min(failure_count_, kReportedFailureCount) + 1 : 0;
  if (failure_count_ != kReportedFailureCount) return;
  report_warning_("phc_adjustment_failed",
                  result.error == std::errc::result_out_of_range
                      ? "the oscillator's frequency error exceeds the PHC's max_adj"
                      : result.error.message());
}

PhcOutput::~PhcOutput() {
  try {
    steering_.hold_frequency(page_.get_record());
  } catch (const std::system_error&) {
    // The device is gone, so no slew is left to end.
  }
}

bool PhcOutput::publish_record(const ClockRecord& record) {
  return steering_.accept_record(page_.get_record(), record) && page_.publish_record(record);
}

PhcTime PhcOutput::read_time() { return PhcTime{read_clock(clock_id_)}; }

double PhcOutput::read_adjustment_ppb() {
  timex query{};
  check_system_call(clock_adjtime(clock_id_, &query), "cannot read the PHC's frequency");
  return static_cast<double>(query.freq) * kFrequencyUnitPpb;
}

void PhcOutput::set_adjustment(double adjustment_ppb) {
  timex request{.modes = ADJ_FREQUENCY, .freq = std::lrint(adjustment_ppb / kFrequencyUnitPpb)};
  check_system_call(clock_adjtime(clock_id_, &request), "cannot set the PHC's frequency");
}

void PhcOutput::step_time(Duration step) {
  const timespec offset = to_timespec(step);
  timex request{.modes = ADJ_SETOFFSET | ADJ_NANO, .time = {offset.tv_sec, offset.tv_nsec}};
  check_system_call(clock_adjtime(clock_id_, &request), "cannot step the PHC");
}

}  // namespace synctree
