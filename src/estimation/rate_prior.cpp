#include "estimation/rate_prior.hpp"

namespace synctree {

using estimation::Measurement;
using estimation::square;

Measurement RatePrior::combine_rates(const SourceEstimate& source) const {
  const Measurement measured{source.estimate.rate_ppb, source.deviations.rate_ppb};
  if (std::isinf(sigma_ppb_)) return measured;
  const double age_s = std::abs(to_seconds(source.estimate.anchor - estimate_.anchor));
  Measurement prior{
      estimate_.rate_ppb,
      sigma_ppb_ + kRateGrowthFraction * source.set.get_limits().max_drift_ppb_per_s * age_s};
  // The phase across the gap gives the mean change of the rate. A steady drift ends at twice that.
  const double offset_ns =
      to_nanoseconds(source.estimate.time - estimate_.extrapolate(source.estimate.anchor).time);
  const double phase_sigma_ns = source.deviations.time_ns + std::sqrt(source.bias_variance);
  const double spread_ns = std::abs(offset_ns) + 2 * phase_sigma_ns;
  if (spread_ns < (prior.sigma - sigma_ppb_) * age_s)
    prior = {prior.value + offset_ns / age_s, sigma_ppb_ + spread_ns / age_s};
  if (!std::isfinite(measured.sigma)) return prior;
  const double weight = square(prior.sigma) / (square(prior.sigma) + square(measured.sigma));
  return {std::lerp(prior.value, measured.value, weight), measured.sigma * std::sqrt(weight)};
}

}  // namespace synctree
