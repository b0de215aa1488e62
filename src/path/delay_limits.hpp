// Turns one packet into a limit on the parent's clock, by the declared limits of the link.
#pragma once

#include "core/sample.hpp"
#include "proof/phase_set.hpp"

namespace synctree {

using LinkConstraint = PhaseSet<RemoteTime>::Constraint;

class DelayLimits {
 public:
  explicit DelayLimits(const LinkLimits& limits);

  /// Returns whether `path` implies the present limits of the path.
  [[nodiscard]] bool is_implied_by(const PathLimits& path) const;
  void declare_path(const PathLimits& path) { path_ = widen_correction_limit(path); }

  /// Its `max_correction_error_ppm` includes the frequency error of the parent's clock.
  [[nodiscard]] const PathLimits& get_path() const { return path_; }
  [[nodiscard]] const OscillatorLimits& get_rate_limits() const { return rate_limits_; }
  /// Returns the limit on the timestamp errors of one packet.
  [[nodiscard]] double get_sample_error_ns() const { return sample_error_ns_; }
  /// Converts a duration between true time and the parent's clock, either way, to a lower limit.
  [[nodiscard]] double get_duration_scale() const { return duration_scale_; }

  /// Returns the declared lower limit on a delay, if the round trip is at least `floor_ns`.
  [[nodiscard]] double compute_min_delay_ns(Direction direction, double floor_ns) const;
  /// Returns an upper limit on the true round trip of a block with `gap_ns`.
  [[nodiscard]] double compute_max_round_trip_ns(double gap_ns) const;
  /// Returns what `sample` implies if its true delay is at least `min_delay_ns`.
  [[nodiscard]] LinkConstraint make_constraint(const Sample& sample, double min_delay_ns) const;

 private:
  [[nodiscard]] PathLimits widen_correction_limit(PathLimits path) const;

  OscillatorLimits rate_limits_;
  double sample_error_ns_;
  double duration_scale_;
  PathLimits path_;
  /// A delay that is corrected by `delay_asymmetry_ns` can be negative.
  PerDirection<double> lowest_delay_ns_{};
};

}  // namespace synctree
