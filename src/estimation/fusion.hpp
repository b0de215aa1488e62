// A weighted mean of several sources, which averages the constant asymmetries of their paths.
#pragma once

#include <span>

#include "estimation/steering.hpp"

namespace synctree {

/// Returns the variance, in ns squared, of the constant part of a source's error.
/// `max_asymmetry_ns` limits its link's asymmetry; `parent_radius_ns` is of the parent's set.
[[nodiscard]] double compute_bias_variance(double max_asymmetry_ns, double parent_radius_ns);

/// Returns whether the variances of the two times explain their difference well.
[[nodiscard]] bool are_estimates_close(const SourceEstimate& first, const SourceEstimate& second);

/// Returns `active`, with its time and rate moved to the inverse-variance mean of it and
/// `standbys`.
[[nodiscard]] SourceEstimate fuse_estimates(SourceEstimate active,
                                            std::span<const SourceEstimate* const> standbys);

/// The mean of (fused time - one source's time). No standby has a weight in holdover, so this
/// offset keeps the constant error of the active parent's path out of the clock meanwhile.
class FusionOffset {
 public:
  void update_mean(const SourceEstimate& source, const SourceEstimate& fused);
  [[nodiscard]] SourceEstimate correct_estimate(SourceEstimate source) const {
    source.estimate.time += round_to_duration(mean_ns_);
    return source;
  }

 private:
  OscillatorTime next_update_time_ = OscillatorTime::min();
  double mean_ns_ = 0;
};

}  // namespace synctree
