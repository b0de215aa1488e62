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
/// A node's typical RMS error over the radius of its set.
constexpr double kErrorToRadiusRatio = 0.1;

double compute_variance(const SourceEstimate& source) {
  return source.bias_variance + square(source.deviations.time_ns + estimation::kRoundingError);
}

}  // namespace

double compute_bias_variance(double max_asymmetry_ns, double parent_radius_ns) {
  return square(max_asymmetry_ns) / 3 + square(kErrorToRadiusRatio * parent_radius_ns);
}

SourceEstimate fuse_estimates(SourceEstimate active,
                              std::span<const SourceEstimate* const> standbys) {
  const double active_variance = compute_variance(active);
  if (!std::isfinite(active_variance)) return active;
  double weight_sum = 1 / active_variance;
  double weighted_offset_sum = 0;
  for (const SourceEstimate* standby : standbys) {
    const double variance = compute_variance(*standby);
    if (!std::isfinite(variance)) continue;
    const double offset_ns = to_nanoseconds(
        standby->estimate.extrapolate(active.estimate.anchor).time - active.estimate.time);
    const double max_offset_ns = kMaxOffsetDeviations * std::sqrt(variance + active_variance);
    weight_sum += 1 / variance;
    weighted_offset_sum += std::clamp(offset_ns, -max_offset_ns, max_offset_ns) / variance;
  }
  active.estimate.time += round_to_duration(weighted_offset_sum / weight_sum);
  return active;
}

}  // namespace synctree
