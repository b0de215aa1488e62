// The rate that a node had before it lost a good source, as a prior for a young filter.
#pragma once

#include "estimation/delay_sample.hpp"
#include "estimation/source_estimate.hpp"

namespace synctree {

/// Without evidence, the deviation of a held rate grows by this fraction of the drift limit.
inline constexpr double kRateGrowthFraction = 0.5;

class RatePrior {
 public:
  RatePrior() = default;
  RatePrior(const TimeEstimate& estimate, double sigma_ppb)
      : estimate_(estimate), sigma_ppb_(sigma_ppb) {}

  /// Returns the deviation that the rate had at its anchor.
  [[nodiscard]] double get_sigma_ppb() const { return sigma_ppb_; }
  /// Returns the mean of the prior and the rate of `source`, weighted by their inverse variances.
  [[nodiscard]] estimation::Measurement combine_rates(const SourceEstimate& source) const;

 private:
  TimeEstimate estimate_;
  double sigma_ppb_ = HUGE_VAL;
};

}  // namespace synctree
