#include "estimation/pulse_filter.hpp"

#include "estimation/delay_sample.hpp"

namespace synctree {
namespace {

using estimation::square;

/// Most of a receiver's error limit is for its bias. This share is taken as its noise.
constexpr double kNoiseShare = 0.1;

}  // namespace

PulseFilter::PulseFilter(const TimeSet& pulse)
    : estimate_(pulse.compute_midpoint()),
      time_variance_(square(kNoiseShare * pulse.get_radius_ns())),
      rate_variance_(square(pulse.get_limits().max_offset_ppb)) {}

void PulseFilter::add_pulse(const TimeSet& pulse) {
  const double elapsed_s = to_seconds(pulse.get_anchor() - estimate_.anchor);
  const OscillatorLimits& limits = pulse.get_limits();
  estimate_ = estimate_.extrapolate(pulse.get_anchor());
  rate_variance_ += square(limits.max_drift_ppb_per_s * elapsed_s);
  time_variance_ += elapsed_s * (2 * covariance_ + elapsed_s * rate_variance_) +
                    square(limits.max_wander_ppb * elapsed_s);
  covariance_ += elapsed_s * rate_variance_;

  const double noise_variance = square(kNoiseShare * pulse.get_radius_ns());
  const double residual_variance = time_variance_ + noise_variance;
  const double residual_ns =
      pulse.compute_error_ns(estimate_.time).get_midpoint() - estimate_.fraction_ns;
  estimate_ = estimate_.shift_time(residual_ns * time_variance_ / residual_variance);
  estimate_.rate_ppb += residual_ns * covariance_ / residual_variance;
  rate_variance_ = std::max(rate_variance_ - square(covariance_) / residual_variance, 0.0);
  covariance_ *= noise_variance / residual_variance;
  time_variance_ *= noise_variance / residual_variance;
}

}  // namespace synctree
