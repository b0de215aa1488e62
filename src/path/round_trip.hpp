// The round trip of a block of exchanges, measured without knowing the phase or the rate.
#pragma once

#include <span>

#include "core/limits.hpp"
#include "core/sample.hpp"

namespace synctree {

/// One packet, in coordinates from an origin that all packets of a block share.
struct DelaySample {
  double time_s = 0;
  /// Receive minus transmit timestamp, plus `correction_error_ns`.
  double delay_ns = 0;
  double correction_error_ns = 0;  ///< Limit on the error of the residence time.
};

using Exchange = PerDirection<DelaySample>;

/// Returns the delay of one packet, apart from the phase, if the link's rate is `rate_ppb`.
[[nodiscard]] inline double compute_delay_ns(const Exchange& exchange, Direction direction,
                                             double rate_ppb) {
  return exchange[direction].delay_ns - get_sign(direction) * rate_ppb * exchange[direction].time_s;
}

struct RoundTrip {
  /// At least the path's floor, apart from the timestamp errors.
  double gap_ns = 0;
  /// Limit on the part of (`gap_ns` - floor) that is neither queueing nor a timestamp error.
  double bias_ns = 0;
  double rate_ppb = 0;  ///< The slope of the lines.
  double max_curvature_ns =
      0;  ///< The part of `gap_ns` that allows for the oscillators' drift and wander.

  /// Returns the gap without `max_curvature_ns`, which no exchange rate biases.
  [[nodiscard]] double get_fitted_gap_ns() const { return gap_ns - max_curvature_ns; }
};

/// Returns the limit on the error of the residence time of `sample`.
[[nodiscard]] double compute_correction_error_ns(const Sample& sample, const PathLimits& path);

[[nodiscard]] Exchange make_exchange(const PerDirection<Sample>& samples, const Sample& origin,
                                     const PathLimits& path);

/// Returns the widest gap between parallel lines under the packets of both directions.
[[nodiscard]] RoundTrip fit_round_trip(std::span<const Exchange> block,
                                       const OscillatorLimits& limits);

}  // namespace synctree
