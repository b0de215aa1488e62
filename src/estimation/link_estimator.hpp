// Estimates a parent's timestamps as a function of the local oscillator.
#pragma once

#include <optional>

#include "estimation/envelope_tracker.hpp"
#include "estimation/steering.hpp"
#include "proof/clock_set.hpp"

namespace synctree {

class LinkEstimator {
 public:
  explicit LinkEstimator(const LinkLimits& limits) : tracker_(limits), limits_(limits) {}

  /// Adds a sample that the link's bound has accepted. Samples may arrive at any rate.
  void add_sample(const Sample& sample);
  void set_path(const PathLimits& path) {
    limits_.path = path;
    tracker_.set_path(path);
  }
  /// Raises the bandwidth if a `WobbleDamper` follows. A restart of the filter undoes that.
  void set_damped(bool is_damped) { tracker_.set_damped(is_damped); }
  /// Discards all samples, because an oscillator may have jumped.
  void reset_phase() { *this = LinkEstimator(limits_); }

  /// Returns the estimate at the anchor of `set`, the link's guaranteed set, and inside it.
  [[nodiscard]] LinkEstimate compute_estimate(const LinkSet& set);
  /// Returns the filter's deviations as of the last estimate.
  [[nodiscard]] Deviations compute_deviations() const;
  /// Returns how fast the estimate follows the parent, in radians per second.
  [[nodiscard]] double compute_bandwidth() const;
  void describe_working_set(WorkingSet& working_set) const {
    working_set.add_object(origin_);
    tracker_.describe_working_set(working_set);
  }

 private:
  std::optional<Sample> origin_;  ///< The first sample. The tracker works on differences from it.
  estimation::EnvelopeTracker tracker_;
  LinkLimits limits_;
};

}  // namespace synctree
