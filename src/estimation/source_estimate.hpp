// What one source suggests for steering. It guarantees nothing.
#pragma once

#include <limits>

#include "proof/clock_set.hpp"

namespace synctree {

/// Standard deviations of the error of an estimate.
struct Deviations {
  double time_ns = std::numeric_limits<double>::infinity();
  double rate_ppb = std::numeric_limits<double>::infinity();
};

struct SourceEstimate {
  TimeEstimate estimate;  ///< It may be outside `set`.
  TimeSet set;
  Deviations deviations;     ///< Of the part that the link adds to the parent's error.
  double bias_variance = 0;  ///< Of the constant error, which `deviations` leaves out.
  /// The radius of the link's set plus that of the parent's. It includes a standing queue and an
  /// unknown asymmetry, which the filter cannot see.
  double radius_ns = 0;
  bool has_asymmetry_limit = true;  ///< Otherwise a large radius need not be a queue.

  /// Returns the time of `other` minus that of `estimate`.
  [[nodiscard]] double compute_offset_ns(const TimeEstimate& other) const {
    return to_nanoseconds(other.extrapolate(estimate.anchor).time - estimate.time);
  }
  [[nodiscard]] TimeEstimate clamp_estimate() const {
    return set.clamp(estimate.time, estimate.rate_ppb);
  }
};

}  // namespace synctree
