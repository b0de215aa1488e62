#include "linux/phc/phc_output.hpp"

#include <fmt/format.h>
#include <sys/timex.h>

#include <algorithm>
#include <array>

#include "clock/page/oscillator_check.hpp"
#include "clock/slew_policy.hpp"
#include "linux/posix_clock.hpp"

namespace synctree {
namespace {

// One second of updates. The next update repairs a single failure.
constexpr int kReportedFailureCount = 16;

double read_frequency_ppb(clockid_t clock_id) {
  timex query{};
  check_system_call(clock_adjtime(clock_id, &query), "cannot read the PHC's frequency");
  return static_cast<double>(query.freq) * PhcDevice::kFrequencyUnitPpb;
}

timex make_frequency_request(double adjustment_ppb) {
  return {.modes = ADJ_FREQUENCY,
          .freq = std::lrint(adjustment_ppb / PhcDevice::kFrequencyUnitPpb)};
}

void set_frequency(clockid_t clock_id, double adjustment_ppb) {
  timex request = make_frequency_request(adjustment_ppb);
  check_system_call(clock_adjtime(clock_id, &request), "cannot set the PHC's frequency");
}

}  // namespace

PhcLimits measure_phc_limits(const Oscillator& phc, const RuntimeConfig& config) {
  if (phc.get_max_adjustment_ppb() <= 0) {
    throw std::runtime_error("steer_phc needs an adjustable PHC, but max_adj is 0 for " +
                             phc.get_device_path());
  }
  const double adjustment_ppb = read_frequency_ppb(phc.get_clock_id());
  std::array<Duration, 5> latencies{};
  for (Duration& latency : latencies) {
    timex request = make_frequency_request(adjustment_ppb);
    const OscillatorTime start_time = phc.read_device_time();
    clock_adjtime(phc.get_clock_id(), &request);
    latency = phc.read_device_time() - start_time;
  }
  std::ranges::sort(latencies);
  return {
      .max_adjustment_ppb = static_cast<double>(phc.get_max_adjustment_ppb()),
      .resolution_ppb = config.phc_resolution_ppb.value_or(phc.get_driver_traits().resolution_ppb),
      .adjustment_latency = latencies[latencies.size() / 2],
      .lifetime = config.phc_keeps_adjustment.value_or(phc.get_driver_traits().keeps_adjustment)
                      ? AdjustmentLifetime::kLasting
                      : AdjustmentLifetime::kClearable};
}

void clear_leftover_adjustment(const Oscillator& phc, const std::function<void()>& discard_time,
                               const WarningCallback& report_warning) {
  FileDescriptor device;
  double adjustment_ppb = 0;
  try {
    device = open_file(phc.get_device_path(), O_RDWR);  // Even the query needs write access.
    adjustment_ppb = read_frequency_ppb(make_dynamic_clock_id(device.get()));
  } catch (const std::system_error& error) {
    report_warning("phc_adjustment_unknown", error.what());
  }
  if (adjustment_ppb == 0) return;
  discard_time();
  set_frequency(make_dynamic_clock_id(device.get()), 0);
  report_warning(
      "oscillator_reset",
      fmt::format("a frequency adjustment of {:.0f} ppb was left in the PHC, and is now cleared",
                  adjustment_ppb));
}

NodeConfig add_steering_errors(NodeConfig config, const PhcLimits& limits) {
  const double burst_ns = PhcSteering::compute_error_burst_ns(limits);
  config.oscillator.max_wander_ppb += limits.resolution_ppb + burst_ns / PhcSteering::kErrorRefillS;
  config.max_timestamp_error_ns += burst_ns;
  config.driver = {limits.resolution_ppb, limits.lifetime == AdjustmentLifetime::kLasting};
  return config;
}

PhcOutput::PhcOutput(EventLoop& loop, PageWriter& page, const Settings& settings,
                     ResultCallback report_result, WarningCallback report_warning)
    : clock_id_(settings.phc.get_clock_id()),
      page_(page),
      steering_(*this, page.get_adjustment_writer(), settings.oscillator, page.get_record(),
                settings.limits),
      report_result_(std::move(report_result)),
      report_warning_(std::move(report_warning)),
      timer_(loop, [this] { update_steering(); }) {
  if (settings.limits.lifetime == AdjustmentLifetime::kClearable) {
    links_.emplace(settings.interface_names, settings.phc.get_attachment().phc_index);
    link_state_hash_ = links_->read_state_hash();
  }
  if (links_ || !can_transmit({.frequency_bound_ppb = settings.limits.resolution_ppb})) {
    report_warning_(
        "phc_frequency_bound_wide",
        "the driver may clear or coarsely round an adjustment, which keeps the transmit gate "
        "closed; "
        "if it does neither, set output.phc_keeps_adjustment and output.phc_resolution_ppb");
  }
  timer_.set_period(PhcSteering::kUpdateInterval);
}

bool PhcOutput::is_locked(const ClockRecord& record, OscillatorTime now) const {
  const PhcSegment segment = page_.get_page().adjustments.get_newest_segment();
  const Duration elapsed = now - segment.raw_start;
  const PhcSample sample{
      segment.start + elapsed + round_to_duration(segment.adjustment_ppb * to_seconds(elapsed)),
      segment};
  return sample.compute_reading(record).bound_ns <= record.phase_budget_ns;
}

bool PhcOutput::may_have_lost_adjustment() const {
  return links_ &&
         (links_->read_state_hash() != link_state_hash_ ||
          read_monotonic_time() - update_time_.load() > PhcSteering::kMinLinkFlapDuration);
}

void PhcOutput::update_steering() {
  const MonotonicTime now = read_monotonic_time();
  const std::size_t link_state_hash = links_ ? links_->read_state_hash() : 0;
  if (link_state_hash != link_state_hash_) steering_.invalidate_adjustment();
  const SteeringResult result = steering_.update(page_.get_record());
  report_result_(result);
  link_state_hash_ = link_state_hash;
  update_time_ = now;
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

double PhcOutput::read_adjustment_ppb() { return read_frequency_ppb(clock_id_); }

void PhcOutput::set_adjustment(double adjustment_ppb) { set_frequency(clock_id_, adjustment_ppb); }

void PhcOutput::step_time(Duration step) {
  const timespec offset = to_timespec(step);
  timex request{.modes = ADJ_SETOFFSET | ADJ_NANO, .time = {offset.tv_sec, offset.tv_nsec}};
  check_system_call(clock_adjtime(clock_id_, &request), "cannot step the PHC");
}

}  // namespace synctree
