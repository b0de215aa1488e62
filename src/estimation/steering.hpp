// Chooses the point of the node's set toward which the clock is steered.
#pragma once

#include "estimation/rate_prior.hpp"
#include "estimation/source_estimate.hpp"

namespace synctree {

/// Follows a source unless the estimate that the node already has is much better, as after a
/// restart or a change of parent. Time and rate are chosen separately.
class Steering {
 public:
  Steering() = default;
  /// Continues `estimate`, which came from a set with `radius_ns`.
  Steering(const TimeEstimate& estimate, double radius_ns)
      : estimate_(estimate),
        deviations_{0, 0},
        source_radius_ns_(radius_ns),
        holdover_rate_ppb_(estimate.rate_ppb),
        rate_prior_(estimate, 0) {}

  /// Returns the estimate at the anchor of the node's `set`, and inside it.
  [[nodiscard]] TimeEstimate update_estimate(const TimeSet& set,
                                             const std::optional<SourceEstimate>& offered,
                                             double phase_budget_ns = HUGE_VAL);
  /// Changes the rate that the next estimate holds without a better source.
  void shift_rate(double change_ppb) { holdover_rate_ppb_ += change_ppb; }
  /// Takes no part of a source's radius up to `radius_ns` for a queue.
  void allow_radius(double radius_ns) {
    source_radius_ns_ = std::max(source_radius_ns_, radius_ns);
  }
  /// Returns the standard deviation of the time of the last estimate.
  [[nodiscard]] double get_sigma_ns() const { return deviations_.time_ns; }

 private:
  /// Returns `source`, with deviations that include the part of its radius that the last followed
  /// source lacked.
  [[nodiscard]] SourceEstimate add_unseen_error(SourceEstimate source) const;
  [[nodiscard]] estimation::Measurement damp_handover(estimation::Measurement source_offset,
                                                      const TimeSet& set, Interval range_ns,
                                                      double elapsed_s);

  std::optional<TimeEstimate> estimate_;
  Deviations deviations_;
  double source_radius_ns_ = HUGE_VAL;  ///< Of the source whose time was last followed.
  double holdover_rate_ppb_ = 0;
  RatePrior rate_prior_;
  double prior_duration_s_ = 0;    ///< For which sources have needed `rate_prior_`.
  double blocked_duration_s_ = 0;  ///< For which only the source's time has allowed a lock.
  double outlier_duration_s_ = 0;
  double held_share_ = 0;  ///< Falls from 1 to 0 during a handover.
};

}  // namespace synctree
