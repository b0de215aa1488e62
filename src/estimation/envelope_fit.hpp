// Batch fits of the lower envelope of apparent delays over a window of samples.
#pragma once

#include <optional>

#include "estimation/lowest_delays.hpp"
#include "estimation/sample_history.hpp"

namespace synctree::estimation {

/// The lower envelope of one direction, at the time of the trend that it was fitted with.
struct Envelope {
  LowestDelays lowest;
  double delay_ns = 0;   ///< The lowest detrended delay; infinite without samples.
  double margin_ns = 0;  ///< The floor is at most this far below `delay_ns`.
  double span_s = 0;     ///< The period that the lowest few samples cover.
};

struct EnvelopeFit {
  Trend trend;
  double start_s = 0;  ///< The time of the first sample.
  PerDirection<Envelope> envelopes;

  [[nodiscard]] double get_round_trip_ns() const {
    return envelopes[kUpstream].delay_ns + envelopes[kDownstream].delay_ns;
  }
  /// Returns the phase if both floors are equal.
  [[nodiscard]] double get_center_ns() const {
    return (envelopes[kUpstream].delay_ns - envelopes[kDownstream].delay_ns) / 2;
  }
  [[nodiscard]] double get_margin_ns() const {
    return std::max(envelopes[kUpstream].margin_ns, envelopes[kDownstream].margin_ns);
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

/// Fits both envelopes at `time_s`, and their common rate. `window` must have enough samples.
[[nodiscard]] EnvelopeFit fit_envelopes_and_rate(const Window& window, double time_s,
                                                 double noise_ns);

}  // namespace synctree::estimation
