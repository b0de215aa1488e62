// The coordinates that all parts of a link's estimator share.
//
// Time is local oscillator time in seconds since the link's origin. Phase is (remote time - local
// time) in ns, less its value at the origin.
#pragma once

#include "core/sample.hpp"

namespace synctree::estimation {

/// A smaller delay in ns, or rate in ppb, counts as zero.
inline constexpr double kRoundingError = 1e-2;

[[nodiscard]] constexpr double square(double value) { return value * value; }

struct DelaySample {
  double time_s = 0;
  /// Apparent delay, receive minus transmit timestamp: floor + queueing + sign * phase.
  double delay_ns = 0;
};

/// A value and the standard deviation of its error.
struct Measurement {
  double value = 0;
  double sigma = 0;
};

/// The change of phase around `time_s`.
struct Trend {
  double time_s = 0;
  double rate_ppb = 0;
  double drift_ppb_per_s = 0;

  /// Returns the apparent delay that `sample` would have had at `time_s`.
  [[nodiscard]] constexpr double detrend_delay(Direction direction, DelaySample sample) const {
    const double elapsed_s = sample.time_s - time_s;
    return sample.delay_ns -
           get_sign(direction) * (rate_ppb + drift_ppb_per_s * elapsed_s / 2) * elapsed_s;
  }
};

}  // namespace synctree::estimation
