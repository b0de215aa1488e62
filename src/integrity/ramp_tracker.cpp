#include "integrity/ramp_tracker.hpp"

namespace synctree {
namespace {

/// The rate of an emptied set is that of about the middle of its lifetime. So the measured drift
/// can be half of the true one, if the previous set was short-lived.
constexpr double kDriftGain = 2;
/// Limits how long two steps that resemble a ramp can widen the bound.
constexpr Duration kMaxTimeout = 8 * kHorizon;
/// The offset limit of a link that has broken its limits. The lag grows while a source is silent.
constexpr double kMaxRateLagPpb = 1e6;

}  // namespace

void RampTracker::add_restart(MonotonicTime restart_time, const TimeSet& emptied_set) {
  const double measured_ppb_per_s = measure_drift_ppb_per_s(restart_time, emptied_set);
  // A set that empties before it has narrowed shows too little drift, so a lower value is averaged.
  const bool is_lower = measured_ppb_per_s * drift_ppb_per_s_ >= 0 &&
                        std::abs(measured_ppb_per_s) <= std::abs(drift_ppb_per_s_);
  drift_ppb_per_s_ = is_lower ? (measured_ppb_per_s + drift_ppb_per_s_) / 2 : measured_ppb_per_s;
  timeout_ = std::clamp(2 * (restart_time - restart_time_), kHorizon, kMaxTimeout);
  restart_time_ = restart_time;
  emptied_set_ = emptied_set;
  is_expired_ = false;
}

void RampTracker::expire_drift(MonotonicTime now) {
  if (now > restart_time_ + timeout_) drift_ppb_per_s_ = 0;
  is_expired_ = now > restart_time_ + kMaxTimeout;
}

double RampTracker::compute_rate_lag_ppb(MonotonicTime now, const TimeSet& set,
                                         bool allows_step) const {
  if (is_expired_) return 0;
  const double present_ppb_per_s = measure_drift_ppb_per_s(now, set);
  // A rate that has turned back shows the undo of a step, or the end of the ramp.
  double drift_ppb_per_s = present_ppb_per_s * drift_ppb_per_s_ < 0 ? 0 : drift_ppb_per_s_;
  if (allows_step && std::abs(present_ppb_per_s) > std::abs(drift_ppb_per_s))
    drift_ppb_per_s = present_ppb_per_s;
  return Interval{}
      .widen(kMaxRateLagPpb)
      .clamp(kDriftGain * drift_ppb_per_s * to_seconds(now - restart_time_));
}

double RampTracker::measure_drift_ppb_per_s(MonotonicTime time, const TimeSet& set) const {
  const Interval change_ppb =
      set.get_rate_ppb() + emptied_set_.extrapolate(set.get_anchor()).get_rate_ppb().scale(-1);
  return time > restart_time_ ? change_ppb.clamp(0) / to_seconds(time - restart_time_) : 0;
}

}  // namespace synctree
