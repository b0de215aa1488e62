// Batch fits of the lower envelope of apparent delays over a window of samples.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <span>

#include "core/interval.hpp"
#include "estimation/delay_sample.hpp"

namespace synctree::estimation {

inline constexpr std::size_t kMinWindowSize = 6;
inline constexpr std::size_t kMaxWindowSize = 72;

/// `kMinWindowSize` to `kMaxWindowSize` samples of each direction, sorted by time.
using Window = PerDirection<std::span<const DelaySample>>;

/// The lower envelope of one direction.
struct Envelope {
  Trend trend;
  double delay_ns = 0;  ///< The lowest detrended delay.
  double sigma_ns = 0;  ///< The typical queueing in that delay.
  Interval support_s;   ///< The period that the lowest few samples cover.

  [[nodiscard]] double compute_delay(Direction direction, double time_s) const {
    return delay_ns - trend.detrend_delay(direction, {time_s, 0});
  }
  [[nodiscard]] double compute_rate_sigma() const { return 2 * sigma_ns / support_s.get_width(); }
};

using EnvelopePair = PerDirection<Envelope>;

[[nodiscard]] inline Measurement compute_round_trip(const EnvelopePair& envelopes) {
  const auto& [downstream, upstream] = envelopes;
  return {downstream.delay_ns + upstream.delay_ns, downstream.sigma_ns + upstream.sigma_ns};
}

/// The lowest round trips of many windows locate a floor that few of them reach.
class LowestRoundTrips {
 public:
  void add_window(Measurement round_trip, double noise_ns);
  /// Returns the typical queueing in the lowest; 0 with too few windows, or a sharp one.
  [[nodiscard]] double get_sigma_ns() const { return sigma_ns_; }

 private:
  boost::container::static_vector<double, 9> sorted_ns_;  ///< The last element is spare.
  double sigma_ns_ = 0;
  bool has_sharp_window_ = false;
};

/// Fits an envelope with a known `trend`. `noise_ns` limits the error of one sample.
[[nodiscard]] Envelope fit_envelope(const Window& window, Direction direction, const Trend& trend,
                                    double noise_ns);
[[nodiscard]] EnvelopePair fit_envelopes(const Window& window, const Trend& trend, double noise_ns);

/// Returns an envelope with its own rate if that is much sharper than `envelope`.
[[nodiscard]] std::optional<Envelope> fit_ramp(const Window& window, Direction direction,
                                               const Envelope& envelope, double noise_ns);

/// Replaces the rate of `trend` with the one that gives the longest round trip. If the drift of
/// `trend` is right, that round trip is never below the floor.
[[nodiscard]] EnvelopePair fit_widest_envelopes(const Window& window, Trend trend, double noise_ns);

/// Fits both envelopes at `time_s` with the most likely rate in `rate_range_ppb`.
[[nodiscard]] EnvelopePair fit_likeliest_envelopes(const Window& window, double time_s,
                                                   Interval rate_range_ppb, double noise_ns);

}  // namespace synctree::estimation
