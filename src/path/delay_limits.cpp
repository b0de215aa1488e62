#include "path/delay_limits.hpp"

#include "core/limit_implication.hpp"
#include "path/round_trip.hpp"

namespace synctree {
namespace {

/// Covers the rounding of correctionField and of the declared asymmetry to whole nanoseconds.
constexpr double kRoundingErrorNs = 1;

}  // namespace

DelayLimits::DelayLimits(const LinkLimits& limits)
    : rate_limits_(compute_relative_limits(limits.local_oscillator, limits.remote_oscillator)),
      sample_error_ns_((limits.max_sample_error_ns + kRoundingErrorNs) *
                       (1 + (rate_limits_.max_offset_ppb + rate_limits_.max_wander_ppb) * 1e-9)),
      duration_scale_(
          1 - (limits.remote_oscillator.max_offset_ppb + limits.remote_oscillator.max_wander_ppb) *
                  1e-9),
      path_(widen_correction_limit(limits.path)) {
  lowest_delay_ns_[kDownstream] = std::min(-limits.delay_asymmetry_ns, 0.0) / duration_scale_;
  lowest_delay_ns_[kUpstream] = std::min(limits.delay_asymmetry_ns, 0.0) / duration_scale_;
}

// A residence time is added to the parent's clock, which also has a frequency error.
PathLimits DelayLimits::widen_correction_limit(PathLimits path) const {
  path.max_correction_error_ppm += (1 - duration_scale_) * 1e6;
  return path;
}

bool DelayLimits::is_implied_by(const PathLimits& path) const {
  return implies_limits(widen_correction_limit(path), path_);
}

double DelayLimits::compute_min_delay_ns(Direction direction, double floor_ns) const {
  return std::max(floor_ns / 2 - path_.max_asymmetry_ns.value_or(HUGE_VAL),
                  lowest_delay_ns_[direction]);
}

double DelayLimits::compute_max_round_trip_ns(double gap_ns) const {
  return (gap_ns + 2 * sample_error_ns_) / duration_scale_;
}

LinkConstraint DelayLimits::make_constraint(const Sample& sample, double min_delay_ns) const {
  return {sample.direction, sample.local_time, sample.remote_time,
          sample_error_ns_ + sample.steering_error_ns + compute_correction_error_ns(sample, path_) -
              min_delay_ns * duration_scale_};
}

}  // namespace synctree
