#include "clock/oscillator_monitor.hpp"

#include <utility>

#include "clock/jump_guard.hpp"

namespace synctree {
namespace {

constexpr Duration kMinRateWindow = 20ms;
// With reads of 1 us, the errors of a rate from the reads and from drift are equal here.
constexpr Duration kRateWindow = 4s;
// A window starts at the narrowest measurement of this long.
constexpr Duration kWindowStartRange = 1s;
// After this many slow checks in a row, the reads themselves have become slower.
constexpr int kMaxSlowCheckCount = 3;
constexpr double kMaxSlewPpb = 100'000;
// After this wait, the lock continues the lost time and slews, so that reads succeed meanwhile.
constexpr Duration kMaxStepDelay = 20s;
// What can happen under a stopped daemon grows with the square of its absence, and would delay the
// lock by hours after a day. This much delays it by 20 s, which leaves time to lock within 30 s.
constexpr double kMaxUnobservedErrorNs = 2e6;

/// The lost time runs on at its own rate, as a holdover would, so that rate's error does not count.
/// After a revocation it alone can exceed what a step is allowed.
bool can_continue(LostTime lost, Duration host_time, Duration delay) {
  lost.record.slow_rate_ppb = {};
  return delay >= kMaxStepDelay &&
         lost.compute_error_ns(host_time) <= kMaxSlewPpb * to_seconds(delay);
}

}  // namespace

OscillatorMonitor::OscillatorMonitor(JumpThresholds thresholds, const OffsetForecast& forecast,
                                     LostClock lost_clock, const std::optional<LostTime>& lost_time)
    : forecast_(forecast),
      check_time_(forecast.host_time),
      lost_clock_(lost_clock),
      lost_time_(lost_time) {
  forecast_.thresholds = thresholds;
}

OscillatorCheck OscillatorMonitor::update_offset(const HostOffset& offset,
                                                 const ClockRecord& newest, bool is_reset,
                                                 double clearable_ppb) {
  const OscillatorCheck check = is_reset ? OscillatorCheck{.is_reset = true}
                                         : forecast_.check_offset(offset, newest, clearable_ppb);
  if (!check.is_reset) retain_forecast(offset, newest, clearable_ppb);
  if (check.is_reset) {
    if (newest.has_locked && get_forecast().host_time != Duration{} &&
        lost_clock_.host_time == Duration{}) {
      record_lost_clock(offset.host_time, {newest, get_forecast(), clearable_ppb});
    }
    awaited_publication_count_ = 0;
    check_time_ = retention_end_ = offset.host_time;
    forecast_before_jump_ = {.thresholds = forecast_.thresholds};
  } else if (check.max_jump_ns > 0 && !check.is_inconclusive) {
    forecast_before_jump_ = get_forecast();
    awaited_publication_count_ = 2;  // A record is in force when its successor is published.
  } else {
    update_forecast(offset, clearable_ppb);
    slow_check_count_ = check.is_inconclusive ? slow_check_count_ + 1 : 0;
    if (slow_check_count_ >= kMaxSlowCheckCount)
      forecast_.offset_error_ns = static_cast<float>(offset.get_radius_ns() / 2);
    return {.is_inconclusive = check.is_inconclusive};
  }
  forecast_ = {.thresholds = forecast_.thresholds};  // The rate may have changed too.
  window_start_ = next_window_start_ = offset;
  return check;
}

void OscillatorMonitor::retain_forecast(const HostOffset& offset, const ClockRecord& newest,
                                        double clearable_ppb) {
  if (newest.has_locked && get_forecast().host_time != Duration{} &&
      to_seconds(offset.host_time - check_time_) > OffsetForecast::kMaxCheckIntervalS) {
    forecast_before_jump_ = get_forecast();
    retention_end_ =
        offset.host_time + JumpGuard::compute_wait(forecast_before_jump_, forecast_before_jump_,
                                                   offset, newest, clearable_ppb);
  }
  check_time_ = offset.host_time;
}

// The error of the rate is a deviation after a stop, so no window is short or has a wide start.
void OscillatorMonitor::advance_window(const HostOffset& offset) {
  const Duration age = offset.host_time - next_window_start_.host_time;
  if (window_start_.host_time == Duration{}) {
    window_start_ = next_window_start_ = offset;
  } else if (age >= kRateWindow) {
    window_start_ = std::exchange(next_window_start_, offset);
  } else if (age < kWindowStartRange &&
             offset.get_radius_ns() < next_window_start_.get_radius_ns()) {
    next_window_start_ = offset;
  }
}

void OscillatorMonitor::update_forecast(const HostOffset& offset, double clearable_ppb) {
  constexpr OscillatorLimits kLimits = OffsetForecast::kRateLimits;
  advance_window(offset);
  const double radius_ns = offset.get_radius_ns();
  double rate_error_ppb = std::numeric_limits<double>::infinity();
  if (forecast_.host_time != Duration{}) {
    const double age_s = to_seconds(offset.host_time - forecast_.host_time);
    const double predicted_error_ns = forecast_.offset_error_ns +
                                      (forecast_.rate_error_ppb + clearable_ppb) * age_s +
                                      compute_growth_ns(kLimits, age_s);
    rate_error_ppb = forecast_.rate_error_ppb + kLimits.max_drift_ppb_per_s * age_s;
    // A preempted measurement would hide a jump from all later ones. The prediction replaces it,
    // because `check_offset` allows for the rate error of only one check interval.
    if (radius_ns > predicted_error_ns) {
      forecast_.offset = forecast_.predict_offset(offset.host_time);
      forecast_.host_time = offset.host_time;
      forecast_.offset_error_ns = static_cast<float>(predicted_error_ns);
      forecast_.rate_error_ppb = static_cast<float>(rate_error_ppb);
      return;
    }
  }
  const Duration window = offset.host_time - window_start_.host_time;
  if (window >= kMinRateWindow) {
    const double window_s = to_seconds(window);
    const double error_ppb = (radius_ns + window_start_.get_radius_ns()) / window_s +
                             kLimits.max_drift_ppb_per_s * window_s / 2;
    if (error_ppb < rate_error_ppb) {
      rate_error_ppb = error_ppb;
      forecast_.rate_ppb = static_cast<float>(
          to_nanoseconds(offset.get_midpoint() - window_start_.get_midpoint()) / window_s);
    }
  }
  if (std::isinf(rate_error_ppb)) {
    // A grandmaster can lock before any rate is measured. A monotonic clock has no host time.
    if (forecast_before_jump_.host_time != Duration{} || offset.host_time == 1ns) return;
    forecast_before_jump_ = {.rate_error_ppb = ResetDetector::kMaxDivergenceRatio * 1e9,
                             .thresholds = forecast_.thresholds};
    forecast_before_jump_.set_offset(offset);
    return;
  }
  forecast_.set_offset(offset);
  forecast_.rate_error_ppb = static_cast<float>(rate_error_ppb);
}

bool OscillatorMonitor::accepts_record(const ClockRecord& record) const {
  if (lost_clock_.host_time == Duration{} || !record.has_locked) return true;
  const Duration host_time = to_host_time(record.activation_time);
  const Duration delay = host_time - lost_clock_.host_time;
  double change_ns = lost_clock_.bound_ns + record.compute_bound_ns(record.activation_time);
  if (lost_time_) {
    if (record.base_time == lost_time_->compute_time(host_time) &&
        can_continue(*lost_time_, host_time, delay))
      return true;
    change_ns = std::min(
        change_ns, to_nanoseconds(abs(record.base_time - lost_time_->compute_time(host_time))) +
                       lost_time_->compute_error_ns(host_time));
  }
  // `lost_clock_` has no checksum on the page, so it can hold any value.
  return delay < -1s || !(change_ns > kMaxSlewPpb * to_seconds(delay));
}

ReferenceTime OscillatorMonitor::select_first_time(OscillatorTime activation_time,
                                                   ReferenceTime estimate) const {
  if (!lost_time_) return estimate;
  const Duration host_time = to_host_time(activation_time);
  const Duration delay = host_time - lost_clock_.host_time;
  if (lost_clock_.bound_ns + lost_time_->record.phase_budget_ns <= kMaxSlewPpb * to_seconds(delay))
    return estimate;
  const double max_step_ns =
      kMaxSlewPpb * to_seconds(delay) - lost_time_->compute_error_ns(host_time);
  const ReferenceTime time = lost_time_->compute_time(host_time);
  const bool must_slew = can_continue(*lost_time_, host_time, delay) &&
                         to_nanoseconds(abs(estimate - time)) > max_step_ns;
  return must_slew ? time : estimate;
}

Duration OscillatorMonitor::to_host_time(OscillatorTime time) const {
  return time.time_since_epoch() -
         (forecast_.host_time != Duration{} ? forecast_.offset : window_start_.get_midpoint());
}

ReferenceTime LostTime::compute_time(Duration host_time) const {
  return record.compute_time(OscillatorTime{host_time + forecast.predict_offset(host_time)});
}

// The host clock's error counts once for the last read, and once for the true time since then.
double LostTime::compute_error_ns(Duration host_time) const {
  return 2 * forecast.compute_max_deviation_ns(host_time, record, clearable_ppb) +
         std::abs(record.compute_slew_ns(record.slew_duration_s));
}

void OscillatorMonitor::record_lost_clock(Duration host_time, const LostTime& lost) {
  const OscillatorTime expected{host_time + lost.forecast.predict_offset(host_time)};
  // Readers may have covered a jump that this process has not seen. `JumpGuard` limits its rate.
  const double max_jump_ns = std::min(
      lost.forecast.compute_max_deviation_ns(host_time, lost.record, lost.clearable_ppb),
      (kMaxSlewPpb / 2 + lost.clearable_ppb) * to_seconds(host_time - lost.forecast.host_time));
  lost_clock_ = {host_time, std::min(lost.record.compute_bound_ns(expected) + max_jump_ns,
                                     lost.record.compute_bound_ns(lost.record.activation_time) +
                                         kMaxUnobservedErrorNs)};
  if (forecast_.thresholds.is_for_grandmaster()) {
    // Its reference has corrected the PHC. A slew would keep its whole tree unlocked for hours.
    lost_clock_.bound_ns = std::min(lost_clock_.bound_ns, kMaxSlewPpb * to_seconds(kMaxStepDelay));
  } else {
    lost_time_ = lost;
  }
}

void OscillatorMonitor::discard_lost_clock() {
  lost_clock_ = {};
  lost_time_.reset();
}

void OscillatorMonitor::count_publication(const ClockRecord& record) {
  if (record.has_locked) discard_lost_clock();
  if (awaited_publication_count_ > 0) --awaited_publication_count_;
}

}  // namespace synctree
