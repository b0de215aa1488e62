#include "clock/oscillator_monitor.hpp"

namespace synctree {
namespace {

constexpr Duration kMinRateWindow = 20ms;
// With reads of 1 us, the errors of a rate from the reads and from drift are equal here.
constexpr Duration kMaxRateWindow = 8s;
constexpr double kMaxSlewPpb = 100'000;
// Leaves time to lock within 30 s, and covers two bounds of 1 ms.
constexpr Duration kMaxLockDelay = 20s;

}  // namespace

OscillatorMonitor::OscillatorMonitor(JumpThresholds thresholds, const OffsetForecast& forecast,
                                     LostClock lost_clock)
    : forecast_(forecast), lost_clock_(lost_clock) {
  forecast_.thresholds = thresholds;
}

OscillatorCheck OscillatorMonitor::update_offset(const HostOffset& offset,
                                                 const ClockRecord& newest, bool is_reset,
                                                 double clearable_ppb) {
  const OscillatorCheck check = is_reset ? OscillatorCheck{.is_reset = true}
                                         : forecast_.check_offset(offset, newest, clearable_ppb);
  if (check.is_reset) {
    awaited_publication_count_ = 0;
    if (newest.has_locked && forecast_.host_time != Duration{}) {
      const OscillatorTime expected{offset.host_time + forecast_.predict_offset(offset.host_time)};
      const double age_s = to_seconds(abs(offset.host_time - forecast_.host_time));
      lost_clock_ = {offset.host_time, newest.compute_bound_ns(expected) + clearable_ppb * age_s};
    }
  } else if (check.max_jump_ns > 0) {
    forecast_before_jump_ = get_forecast();
    awaited_publication_count_ = 2;  // A record is in force when its successor is published.
  } else {
    update_forecast(offset);
    return check;
  }
  forecast_ = {.thresholds = forecast_.thresholds};  // The rate may have changed too.
  window_start_ = offset;
  return check;
}

void OscillatorMonitor::update_forecast(const HostOffset& offset) {
  constexpr OscillatorLimits kLimits = OffsetForecast::kRateLimits;
  if (window_start_.host_time == Duration{}) window_start_ = offset;
  const double radius_ns = offset.get_radius_ns();
  double rate_error_ppb = std::numeric_limits<double>::infinity();
  if (forecast_.host_time != Duration{}) {
    const double age_s = to_seconds(offset.host_time - forecast_.host_time);
    const double predicted_error_ns = forecast_.offset_error_ns + forecast_.rate_error_ppb * age_s +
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
  if (window >= kMaxRateWindow) window_start_ = offset;
  if (std::isinf(rate_error_ppb)) return;
  forecast_.host_time = offset.host_time;
  forecast_.offset = offset.get_midpoint();
  forecast_.offset_error_ns = static_cast<float>(radius_ns);
  forecast_.rate_error_ppb = static_cast<float>(rate_error_ppb);
}

bool OscillatorMonitor::accepts_record(const ClockRecord& record) const {
  if (lost_clock_.host_time == Duration{} || !record.has_locked) return true;
  const Duration host_time =
      record.activation_time.time_since_epoch() -
      (forecast_.host_time != Duration{} ? forecast_.offset : window_start_.get_midpoint());
  const Duration delay = host_time - lost_clock_.host_time;
  // `lost_clock_` has no checksum on the page, so its time may be in the future.
  return abs(delay) >= kMaxLockDelay ||
         lost_clock_.bound_ns + record.compute_bound_ns(record.activation_time) <=
             kMaxSlewPpb * to_seconds(delay);
}

void OscillatorMonitor::count_publication(const ClockRecord& record) {
  if (record.has_locked) lost_clock_ = {};
  if (awaited_publication_count_ > 0) --awaited_publication_count_;
}

}  // namespace synctree
