// Recognises a frequency ramp beyond the declared drift, and its end.
#pragma once

#include <boost/circular_buffer.hpp>

#include "estimation/envelope_fit.hpp"

namespace synctree::estimation {

/// Under the declared limits, a ramp breaks a link every few seconds, and the interval is wrong
/// before each break. Under limits that cover the ramp, the interval is wider and holds.
/// See journal/frequency-ramps.md.
class DriftMonitor {
 public:
  /// `excess_ppb_per_s` covers a ramp that an earlier link measured.
  DriftMonitor(const OscillatorLimits& declared, double excess_ppb_per_s);

  void set_declared_drift(double max_drift_ppb_per_s) {
    declared_.max_drift_ppb_per_s = max_drift_ppb_per_s;
    least_declared_ppb_per_s_ = std::min(least_declared_ppb_per_s_, max_drift_ppb_per_s);
  }
  /// Adds the phase at the midpoint of `fit`, whose round trip is `floor_shift_ns` from the floor.
  /// Returns true if it shows a ramp that the limits did not cover.
  bool add_fit(const EnvelopeFit& fit, double floor_shift_ns);
  /// Ends a measured ramp, because the widened limits broke too. The next fit can find it again.
  void record_jump();
  /// Discards the phases, because their origin changes. A measured ramp stays.
  void clear_phases() { phases_.clear(); }

  /// Returns the end of the last fit.
  [[nodiscard]] double get_fit_time_s() const { return fit_time_s_; }
  /// Returns whether this link or its parent covers a ramp.
  [[nodiscard]] bool is_widened() const {
    return ramp_ppb_per_s_ > 0 || declared_.max_drift_ppb_per_s > least_declared_ppb_per_s_;
  }
  /// Returns what `compute_limits` adds to the declared drift.
  [[nodiscard]] double compute_excess_ppb_per_s() const;
  [[nodiscard]] OscillatorLimits compute_limits() const;

 private:
  struct Phase {
    double time_s = 0;
    Interval range_ns;
  };

  /// Returns the mean drift over three phases that are `stride` apart and end `age` phases ago.
  [[nodiscard]] Interval compute_drift(std::size_t age, std::size_t stride) const;
  [[nodiscard]] bool is_informative(const Phase& phase) const;
  [[nodiscard]] bool has_ramp_ended() const;
  bool detect_uncovered_ramp();

  OscillatorLimits declared_;
  double least_declared_ppb_per_s_ = declared_.max_drift_ppb_per_s;
  double ramp_ppb_per_s_;  ///< The magnitude.
  double fit_time_s_ = 0;
  boost::circular_buffer<Phase> phases_;  ///< Newest first.
};

}  // namespace synctree::estimation
