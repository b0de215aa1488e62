#include "estimation/drift_monitor.hpp"

#include <cmath>
#include <numeric>
#include <utility>

namespace synctree::estimation {
namespace {

/// A ramp is measured over this many strides.
constexpr std::size_t kStrideCount = 4;
/// Allows a stride of up to 5 phases.
constexpr std::size_t kPhaseCount = 21;
/// A phase this many times wider than the last one is from a burst, which lasts at most this long.
constexpr double kBurstWidthRatio = 16;
constexpr double kMaxBurstS = 24;
/// A ramp needs five phases to agree, so each allows for the likely error of its fit only.
constexpr double kLikelyToleranceShare = 0.25;
/// The widened limit is this multiple of the measured ramp.
constexpr double kRampSafetyFactor = 2;
/// A ramp has ended if the drift is under this share of it.
constexpr double kEndedRampShare = 0.25;
/// Two measurements of one ramp agree within this share, beyond their own uncertainty.
constexpr double kAgreementShare = 0.2;

}  // namespace

DriftMonitor::DriftMonitor(const OscillatorLimits& declared, double excess_ppb_per_s)
    : declared_(declared),
      ramp_ppb_per_s_(excess_ppb_per_s / kRampSafetyFactor),
      phases_(kPhaseCount) {}

bool DriftMonitor::add_fit(const EnvelopeFit& fit, double floor_shift_ns) {
  // A step of the local oscillator can take time back.
  if (fit.trend.time_s + kMaxReorderingS < std::exchange(fit_time_s_, fit.trend.time_s))
    clear_phases();
  const double time_s = std::midpoint(fit.start_s, fit_time_s_);
  const double phase_ns = fit.get_center_ns() + fit.trend.compute_phase_change(time_s);
  // One direction alone may have made the whole shift.
  const double error_ns =
      (std::max(kLikelyToleranceShare * fit.get_tolerance_ns(), std::abs(floor_shift_ns)) +
       fit.compute_max_curvature(compute_limits())) /
      2;
  const Phase phase{time_s, Interval{phase_ns, phase_ns}.widen(error_ns)};
  if (!is_informative(phase)) return false;
  phases_.push_front(phase);
  if (has_ramp_ended()) {
    ramp_ppb_per_s_ = 0;
    clear_phases();
  }
  return detect_uncovered_ramp();
}

void DriftMonitor::record_jump() {
  // A new link's first fault comes from the rate that an inherited ramp has reached.
  if (phases_.size() > kStrideCount) ramp_ppb_per_s_ = 0;
}

bool DriftMonitor::is_informative(const Phase& phase) const {
  if (phases_.empty()) return true;
  const auto& [time_s, range_ns] = phases_.front();
  const bool is_in_burst = phase.range_ns.get_width() > kBurstWidthRatio * range_ns.get_width();
  return phase.time_s > time_s + (is_in_burst ? kMaxBurstS : 0);
}

Interval DriftMonitor::compute_drift(std::size_t age, std::size_t stride) const {
  const Phase& last = phases_[age];
  const Phase& middle = phases_[age + stride];
  const Phase& first = phases_[age + 2 * stride];
  const auto compute_rate = [&](const Phase& before, const Phase& after) {
    return compute_slope(before.range_ns, after.range_ns, after.time_s - before.time_s)
        .widen(declared_.max_wander_ppb);
  };
  return compute_slope(compute_rate(first, middle), compute_rate(middle, last),
                       (last.time_s - first.time_s) / 2);
}

bool DriftMonitor::has_ramp_ended() const {
  const Interval ended = Interval{}.widen(kEndedRampShare * ramp_ppb_per_s_);
  for (std::size_t stride = 1; ramp_ppb_per_s_ > 0 && 2 * stride < phases_.size(); ++stride) {
    const Interval drift = compute_drift(0, stride);
    const bool has_jumped = !drift.overlaps(Interval{}.widen(compute_limits().max_drift_ppb_per_s));
    if (has_jumped || ended.covers(drift)) return true;
  }
  return false;
}

// A step of the phase or of the frequency changes at most two consecutive drifts. A ramp gives all
// three one value.
bool DriftMonitor::detect_uncovered_ramp() {
  const Interval covered = Interval{}.widen(compute_limits().max_drift_ppb_per_s);
  for (std::size_t stride = 1; kStrideCount * stride < phases_.size(); ++stride) {
    const Interval mean = compute_drift(0, 2 * stride);
    const Interval agreeing = mean.widen(kAgreementShare * std::abs(mean.get_midpoint()));
    const auto shows_ramp = [&](std::size_t age) {
      const Interval drift = compute_drift(age, stride);
      return !drift.overlaps(covered) && drift.overlaps(agreeing);
    };
    if (shows_ramp(0) && shows_ramp(stride) && shows_ramp(2 * stride)) {
      ramp_ppb_per_s_ = std::abs(mean.get_midpoint());
      // Earlier phases may precede the ramp, and would end it.
      phases_.resize(kStrideCount * stride + 1);
      return true;
    }
  }
  return false;
}

double DriftMonitor::compute_excess_ppb_per_s() const {
  return ramp_ppb_per_s_ > declared_.max_drift_ppb_per_s ? kRampSafetyFactor * ramp_ppb_per_s_ : 0;
}

OscillatorLimits DriftMonitor::compute_limits() const {
  OscillatorLimits limits = declared_;
  limits.max_drift_ppb_per_s += compute_excess_ppb_per_s();
  return limits;
}

}  // namespace synctree::estimation
