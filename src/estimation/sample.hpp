// The coordinates that all parts of the estimator share.
//
// Time is local oscillator time in seconds since the link's origin. Phase is (remote time - local
// time) in ns, less its value at the origin.
#pragma once

#include "core/sample.hpp"

namespace synctree::estimation {

/// Samples arrive at most this far out of order.
inline constexpr double kMaxReorderingS = 2.5;

using synctree::Direction;
using synctree::get_opposite;
using synctree::get_sign;
using synctree::kDirections;
using synctree::kDownstream;
using synctree::kUpstream;
using synctree::PerDirection;

struct Sample {
  double time_s = 0;
  /// Apparent delay, receive minus transmit timestamp: floor + queueing + sign * phase.
  double delay_ns = 0;
};

/// The change of phase around `time_s`.
struct Trend {
  double time_s = 0;
  double rate_ppb = 0;
  double drift_ppb_per_s = 0;

  [[nodiscard]] constexpr double compute_phase_change(double other_time_s) const {
    const double elapsed_s = other_time_s - time_s;
    return (rate_ppb + drift_ppb_per_s * elapsed_s / 2) * elapsed_s;
  }

  /// Returns the apparent delay that `sample` would have had at `time_s`.
  [[nodiscard]] constexpr double detrend_delay(Direction direction, Sample sample) const {
    return sample.delay_ns - get_sign(direction) * compute_phase_change(sample.time_s);
  }
};

}  // namespace synctree::estimation
