// The map from the local oscillator to another timescale, with its guaranteed uncertainty.
#pragma once

#include <cmath>

#include "core/interval.hpp"
#include "core/limits.hpp"
#include "core/time.hpp"

namespace synctree {

/// A statistical estimate of `TargetTime` as a function of oscillator time, and intervals that
/// contain the truth. A rate is d(target)/d(oscillator) - 1, in ppb, which equals ns per second.
template <typename TargetTime>
struct ClockMap {
  OscillatorTime anchor;
  TargetTime estimate;             ///< Estimated target time at `anchor`.
  double rate_ppb = 0;             ///< Estimated rate at `anchor`.
  Interval error_ns;               ///< Contains (true target time - `estimate`) at `anchor`.
  Interval slow_rate_ppb;          ///< Contains the slow part of the true rate at `anchor`.
  double max_drift_ppb_per_s = 0;  ///< Limit on the change of the slow part.
  double max_wander_ppb = 0;       ///< Limit on the fast part.

  [[nodiscard]] TargetTime compute_estimate(OscillatorTime time) const {
    const Duration elapsed = time - anchor;
    return estimate + elapsed + round_to_duration(rate_ppb * to_seconds(elapsed));
  }

  /// Returns the map anchored at `time`, earlier or later, with intervals grown by the limits.
  [[nodiscard]] ClockMap extrapolate(OscillatorTime time) const {
    const double elapsed_s = to_seconds(time - anchor);
    const double distance_s = std::abs(elapsed_s);
    const double drift_ppb = max_drift_ppb_per_s * distance_s;
    const double first_ns = slow_rate_ppb.low * elapsed_s;
    const double second_ns = slow_rate_ppb.high * elapsed_s;
    ClockMap result = *this;
    result.anchor = time;
    result.estimate = compute_estimate(time);
    const double applied_ns = to_nanoseconds(result.estimate - estimate - (time - anchor));
    const Interval gain_ns{std::min(first_ns, second_ns), std::max(first_ns, second_ns)};
    result.error_ns = (error_ns + gain_ns.shift(-applied_ns))
                          .widen((max_wander_ppb + drift_ppb / 2) * distance_s);
    result.slow_rate_ppb = slow_rate_ppb.widen(drift_ppb);
    return result;
  }

  friend bool operator==(const ClockMap&, const ClockMap&) = default;
};

/// Oscillator time to TAI. Its limits are those of the one oscillator.
using TimeMap = ClockMap<ReferenceTime>;
/// Oscillator time to a parent's timestamps. Its limits are the sum of both oscillators' limits.
using LinkMap = ClockMap<RemoteTime>;

/// Returns `other` with the anchor and the estimate of `base`, so that their intervals compare.
[[nodiscard]] inline TimeMap align_map(const TimeMap& base, const TimeMap& other) {
  TimeMap aligned = other.extrapolate(base.anchor);
  aligned.error_ns = aligned.error_ns.shift(to_nanoseconds(aligned.estimate - base.estimate));
  aligned.estimate = base.estimate;
  return aligned;
}

/// Returns the slow rates at `after` that can explain its phase gain since the older map `before`.
[[nodiscard]] inline Interval compute_secant_rate_ppb(const TimeMap& before, const TimeMap& after) {
  const Duration elapsed = after.anchor - before.anchor;
  const double elapsed_s = to_seconds(elapsed);
  const double gain_ns = to_nanoseconds(after.estimate - before.estimate - elapsed);
  const Interval mean_ppb =
      compute_slope(before.error_ns, after.error_ns.shift(gain_ns), elapsed_s);
  return mean_ppb.widen(after.max_wander_ppb + after.max_drift_ppb_per_s * elapsed_s / 2);
}

/// Returns `limits`, widened if `measured` shows that the oscillator has left its offset limit.
[[nodiscard]] inline OscillatorLimits cover_measured_rate(OscillatorLimits limits,
                                                          const TimeMap& measured) {
  if (std::abs(measured.rate_ppb) > limits.max_offset_ppb) {
    limits.max_offset_ppb += measured.slow_rate_ppb.get_magnitude();
  }
  return limits;
}

}  // namespace synctree
