#include "estimation/link_estimator.hpp"

#include <cmath>

namespace synctree {
namespace {

using estimation::square;

/// Approximates the mean of a Gaussian that is truncated to `range`.
double compute_truncated_mean(double mean, double variance, Interval range) {
  // A mean outside the range is wrong by at least its distance.
  const double clamped = range.clamp(mean);
  const double half_width = std::sqrt(3 * std::max(variance, 0.0) + square(mean - clamped));
  return (range.clamp(clamped - half_width) + range.clamp(clamped + half_width)) / 2;
}

}  // namespace

void LinkEstimator::add_sample(const Sample& sample) {
  if (origin_ && tracker_.is_phase_lost(to_seconds(sample.local_time - origin_->local_time)))
    reset_phase();
  if (!origin_) origin_ = sample;
  const Duration elapsed = sample.local_time - origin_->local_time;
  const double offset_ns = to_nanoseconds(sample.remote_time - origin_->remote_time - elapsed);
  tracker_.add_sample(sample.direction,
                      {to_seconds(elapsed), get_sign(sample.direction) * offset_ns});
}

LinkEstimate LinkEstimator::compute_estimate(const LinkSet& set) {
  tracker_.set_rate_range(set.get_rate_ppb());
  const estimation::EnvelopeFilter* filter = tracker_.get_filter();
  if (filter == nullptr || !origin_) return set.compute_midpoint();
  const Duration elapsed = set.get_anchor() - origin_->local_time;
  const RemoteTime base_time = origin_->remote_time + elapsed;
  const double time_s = to_seconds(elapsed);
  tracker_.advance_over_gap(time_s);
  const double phase_ns = compute_truncated_mean(
      filter->compute_phase(time_s), filter->get_phase_variance(), set.compute_error_ns(base_time));
  return {set.get_anchor(), base_time + round_to_duration(phase_ns),
          compute_truncated_mean(filter->compute_trend(time_s).rate_ppb,
                                 filter->get_rate_variance(), set.get_rate_ppb())};
}

Deviations LinkEstimator::compute_deviations() const {
  const estimation::EnvelopeFilter* filter = tracker_.get_filter();
  if (filter == nullptr) return {};
  return {std::sqrt(filter->get_phase_variance()), std::sqrt(filter->get_rate_variance())};
}

double LinkEstimator::compute_bandwidth() const {
  const estimation::EnvelopeFilter* filter = tracker_.get_filter();
  return filter != nullptr ? filter->compute_bandwidth() : 0;
}

}  // namespace synctree
