// A Kalman filter for time and rate, on the pulses of a local reference. It only steers the clock.
#pragma once

#include "estimation/steering.hpp"

namespace synctree {

class PulseFilter {
 public:
  /// Each `pulse` is the set that one pulse gives by itself.
  explicit PulseFilter(const TimeSet& pulse);
  void add_pulse(const TimeSet& pulse);

  [[nodiscard]] const TimeEstimate& get_estimate() const { return estimate_; }
  [[nodiscard]] Deviations compute_deviations() const {
    return {std::sqrt(time_variance_), std::sqrt(rate_variance_)};
  }

 private:
  TimeEstimate estimate_;
  double time_variance_;
  double covariance_ = 0;
  double rate_variance_;
};

}  // namespace synctree
