// A weighted mean of several sources, which averages the constant asymmetries of their paths.
#pragma once

#include <span>

#include "estimation/steering.hpp"

namespace synctree {

/// Returns the variance, in ns squared, of the constant part of a source's error.
/// `max_asymmetry_ns` limits its link's asymmetry; `parent_radius_ns` is of the parent's set.
[[nodiscard]] double compute_bias_variance(double max_asymmetry_ns, double parent_radius_ns);

/// Returns `active`, with its time and rate moved to the inverse-variance mean of it and
/// `standbys`.
[[nodiscard]] SourceEstimate fuse_estimates(SourceEstimate active,
                                            std::span<const SourceEstimate* const> standbys);

}  // namespace synctree
