#include "estimation/steering.hpp"

namespace synctree {
namespace {

/// Both widths include the same upstream limits, which understates their ratio, so the exponent is
/// 4 rather than 2.
double compute_source_weight(double source_width, double node_width) {
  constexpr double kMinWidth = 1e-3;
  const double ratio = (source_width + kMinWidth) / (node_width + kMinWidth);
  return 1 / (1 + ratio * ratio * ratio * ratio);
}

}  // namespace

TimeEstimate Steering::update_estimate(const TimeSet& set,
                                       const std::optional<SourceEstimate>& source) {
  TimeEstimate estimate = estimate_.value_or(set.compute_midpoint()).extrapolate(set.get_anchor());
  if (source) {
    const TimeEstimate target = source->estimate.extrapolate(set.get_anchor());
    estimate.time +=
        round_to_duration(to_nanoseconds(target.time - estimate.time) *
                          compute_source_weight(source->set.get_radius_ns(), set.get_radius_ns()));
    estimate.rate_ppb = std::lerp(estimate.rate_ppb, target.rate_ppb,
                                  compute_source_weight(source->set.get_rate_ppb().get_width(),
                                                        set.get_rate_ppb().get_width()));
  }
  return estimate_.emplace(set.clamp(estimate.time, estimate.rate_ppb));
}

}  // namespace synctree
