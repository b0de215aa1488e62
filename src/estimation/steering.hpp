// Chooses the point of the node's set toward which the clock is steered.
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

  [[nodiscard]] TimeEstimate clamp_estimate() const {
    return set.clamp(estimate.time, estimate.rate_ppb);
  }
};

/// Follows a source unless the estimate that the node already has is much better, as after a
/// restart or a change of parent. Time and rate are chosen separately.
class Steering {
 public:
  explicit Steering(const std::optional<TimeEstimate>& estimate = {})
      : estimate_(estimate),
        deviations_(estimate ? Deviations{0, 0} : Deviations{}),
        holdover_rate_ppb_(estimate ? estimate->rate_ppb : 0) {}

  /// Returns the estimate at the anchor of the node's `set`, and inside it.
  [[nodiscard]] TimeEstimate update_estimate(const TimeSet& set,
                                             const std::optional<SourceEstimate>& source);

 private:
  std::optional<TimeEstimate> estimate_;
  Deviations deviations_;
  double holdover_rate_ppb_;
  double rate_width_ppb_ = std::numeric_limits<double>::infinity();  ///< Of the last set.
  double outlier_duration_s_ = 0;
  double held_share_ = 0;  ///< Falls from 1 to 0 during a handover.
};

}  // namespace synctree
