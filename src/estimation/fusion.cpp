#include "estimation/fusion.hpp"

#include <algorithm>
#include <cmath>

#include "estimation/delay_sample.hpp"

namespace synctree {
namespace {

using estimation::square;

/// A standby's offset from the active source is clipped at this many standard deviations, which
/// limits the error that a faulty standby adds.
constexpr double kMaxOffsetDeviations = 4;
/// Few healthy paths differ by more, because the bias variance assumes the declared asymmetry.
constexpr double kMaxAgreeingDeviations = 1.5;
/// A node's typical RMS error over the radius of its set.
constexpr double kErrorToRadiusRatio = 0.1;
/// The typical error of the rate that a parent serves.
constexpr double kParentRateSigmaPpb = 1;
/// The last updates before holdover may lack a standby, so each has a small share.
constexpr Duration kOffsetUpdatePeriod = 1s;
constexpr double kOffsetGain = 0.05;

double compute_variance(const SourceEstimate& source) {
  return source.bias_variance + square(source.deviations.time_ns + estimation::kRoundingError);
}

double compute_rate_variance(const SourceEstimate& source) {
  return square(kParentRateSigmaPpb) + square(source.deviations.rate_ppb);
}

/// A weighted mean of offsets from the active source, which has a weight of 1.
class OffsetMean {
 public:
  /// `variance` is that of `offset`.
  void add_offset(double offset, double weight, double variance) {
    const double max_offset = kMaxOffsetDeviations * std::sqrt(variance);
    weighted_sum_ += weight * std::clamp(offset, -max_offset, max_offset);
    weight_sum_ += weight;
  }
  [[nodiscard]] double compute_mean() const { return weighted_sum_ / weight_sum_; }

 private:
  double weighted_sum_ = 0;
  double weight_sum_ = 1;
};

}  // namespace

double compute_bias_variance(double max_asymmetry_ns, double parent_radius_ns) {
  return square(max_asymmetry_ns) / 3 + square(kErrorToRadiusRatio * parent_radius_ns);
}

bool are_estimates_close(const SourceEstimate& first, const SourceEstimate& second) {
  return square(first.compute_offset_ns(second.estimate)) <=
         square(kMaxAgreeingDeviations) * (compute_variance(first) + compute_variance(second));
}

SourceEstimate fuse_estimates(SourceEstimate active,
                              std::span<const SourceEstimate* const> standbys) {
  const double active_variance = compute_variance(active);
  if (!std::isfinite(active_variance)) return active;
  const double active_rate_variance = compute_rate_variance(active);
  OffsetMean time_ns;
  OffsetMean rate_ppb;
  for (const SourceEstimate* standby : standbys) {
    const double variance = compute_variance(*standby);
    if (!std::isfinite(variance)) continue;
    const double weight = active_variance / variance;
    time_ns.add_offset(active.compute_offset_ns(standby->estimate), weight,
                       variance + active_variance);
    // A young link can have a good time and a poor rate.
    const double rate_variance = compute_rate_variance(*standby);
    rate_ppb.add_offset(standby->estimate.rate_ppb - active.estimate.rate_ppb,
                        std::min(weight, active_rate_variance / rate_variance),
                        rate_variance + active_rate_variance);
  }
  active.estimate.time += round_to_duration(time_ns.compute_mean());
  active.estimate.rate_ppb += rate_ppb.compute_mean();
  return active;
}

void FusionOffset::update_mean(const SourceEstimate& source, const SourceEstimate& fused) {
  const OscillatorTime anchor = source.estimate.anchor;
  if (anchor < next_update_time_) return;
  next_update_time_ = anchor + kOffsetUpdatePeriod;
  const double sigma_ns = std::sqrt(source.bias_variance);
  if (std::max(source.deviations.time_ns, fused.deviations.time_ns) > sigma_ns) return;
  const double offset_ns = source.compute_offset_ns(fused.estimate);
  mean_ns_ = std::lerp(mean_ns_, Interval{}.widen(kMaxOffsetDeviations * sigma_ns).clamp(offset_ns),
                       kOffsetGain);
}

}  // namespace synctree
