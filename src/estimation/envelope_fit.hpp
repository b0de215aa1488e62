// Batch fits of the lower envelope of apparent delays over a window of samples.
#pragma once

#include <optional>

#include "estimation/clock_map.hpp"
#include "estimation/lowest_delays.hpp"
#include "estimation/sample_history.hpp"

namespace synctree::estimation {

/// A faulty oscillator may exceed its declared offset, so rates up to 1% are considered.
inline constexpr double kMaxFaultyRatePpb = 1e7;

/// The lower envelope of one direction, at the time of the trend that it was fitted with.
struct Envelope {
  LowestDelays lowest;
  double delay_ns = 0;   ///< The lowest detrended delay; infinite without samples.
  double margin_ns = 0;  ///< The floor is at most this far below `delay_ns`.
  Interval support_s;    ///< The period that the lowest few samples cover.

  /// Returns a distance from the floor that `delay_ns` rarely exceeds.
  [[nodiscard]] double get_tolerance_ns() const { return margin_ns / 4; }
};

struct EnvelopeFit {
  Trend trend;
  double start_s = 0;  ///< The time of the first sample.
  PerDirection<Envelope> envelopes;

  [[nodiscard]] double get_round_trip_ns() const {
    return envelopes[kUpstream].delay_ns + envelopes[kDownstream].delay_ns;
  }
  /// Returns how far `limits` let the phase depart from a line within the window.
  [[nodiscard]] double compute_max_curvature(const OscillatorLimits& limits) const {
    const double length_s = trend.time_s - start_s;
    return (limits.max_drift_ppb_per_s * length_s / 8 + limits.max_wander_ppb / 2) * length_s;
  }
  /// Returns the phase if both floors are equal.
  [[nodiscard]] double get_center_ns() const {
    return (envelopes[kUpstream].delay_ns - envelopes[kDownstream].delay_ns) / 2;
  }
  [[nodiscard]] Direction get_coarser_direction() const {
    return envelopes[kUpstream].margin_ns > envelopes[kDownstream].margin_ns ? kUpstream
                                                                             : kDownstream;
  }
  [[nodiscard]] double get_margin_ns() const {
    return std::max(envelopes[kUpstream].margin_ns, envelopes[kDownstream].margin_ns);
  }
  [[nodiscard]] double get_tolerance_ns() const {
    return std::max(envelopes[kUpstream].get_tolerance_ns(),
                    envelopes[kDownstream].get_tolerance_ns());
  }
};

/// Returns true if both directions have enough samples for a finite margin.
[[nodiscard]] bool has_enough_samples(const Window& window);

/// Returns the rate that maximises the weighted sum of both envelopes at the window's midpoint:
/// the maximum likelihood for exponential queueing with means 1 / `weights`. A direction with a
/// positive weight must have samples.
[[nodiscard]] double fit_rate(const Window& window, PerDirection<double> weights);

/// `noise_ns` is the limit on the error of one sample, here and below.
[[nodiscard]] Envelope fit_envelope(const Window& window, Direction direction, const Trend& trend,
                                    double noise_ns);

/// Fits both envelopes with a known `trend`. `window` must have enough samples.
[[nodiscard]] EnvelopeFit fit_envelopes(const Window& window, const Trend& trend, double noise_ns);

/// Fits both envelopes with the rate that gives the longest round trip. Unless the phase is
/// curved, that round trip is never below the floor. `window` must have enough samples.
[[nodiscard]] EnvelopeFit fit_widest_envelopes(const Window& window, double time_s,
                                               double noise_ns);

/// Returns `fit` with the most likely rate in `rate_range_ppb`, which favours the sharper
/// direction.
[[nodiscard]] EnvelopeFit refine_rate(const Window& window, EnvelopeFit fit,
                                      Interval rate_range_ppb, double noise_ns);

}  // namespace synctree::estimation
