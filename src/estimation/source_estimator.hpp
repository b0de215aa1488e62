// Estimates true time through one parent. The result only steers the clock.
#pragma once

#include "estimation/link_estimator.hpp"
#include "estimation/wobble_damper.hpp"
#include "proof/clock_set.hpp"

namespace synctree {

class SourceEstimator {
 public:
  explicit SourceEstimator(const LinkLimits& limits) : link_(limits) {}

  void add_sample(const Sample& sample) { link_.add_sample(sample); }
  void set_path(const PathLimits& path) { link_.set_path(path); }
  /// Discards phase and frequency, because an oscillator may have jumped.
  void reset_phase() {
    link_.reset_phase();
    damper_ = {};
  }

  /// Returns the estimate at the anchor of `link_set`. `parent` is the parent's own estimate.
  /// `asymmetry` is half of (downstream - upstream delay) in the samples.
  /// `is_parent_steered` is true if the parent stamps packets with a steered clock.
  [[nodiscard]] TimeEstimate compute_estimate(const LinkSet& link_set, Duration asymmetry,
                                              const TimeEstimate& parent, bool is_parent_steered);
  [[nodiscard]] Deviations compute_deviations() const { return link_.compute_deviations(); }
  void describe_working_set(WorkingSet& working_set) const {
    working_set.add_object(damper_);
    link_.describe_working_set(working_set);
  }

 private:
  WobbleDamper damper_;
  LinkEstimator link_;
};

}  // namespace synctree
