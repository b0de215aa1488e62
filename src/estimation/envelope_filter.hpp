// The statistical estimate: a Gaussian state, updated by moment matching with a one-sided
// likelihood (assumed-density filtering).
#pragma once

#include "estimation/clock_map.hpp"
#include "estimation/delay_model.hpp"
#include "estimation/envelope_fit.hpp"

namespace synctree::estimation {

/// Tracks both lower envelopes: half round trip + sign * center. The center is the phase less the
/// path's asymmetry.
class EnvelopeFilter {
 public:
  EnvelopeFilter() = default;
  EnvelopeFilter(const OscillatorLimits& limits, const EnvelopeFit& fit);

  /// Moves the envelopes to those of `fit`, and keeps the rate and the drift.
  void move_envelopes(const EnvelopeFit& fit);

  /// Moves one envelope to that of `fit`, and keeps the other.
  void move_envelope(const EnvelopeFit& fit, Direction direction);

  /// A different limit discards the estimated drift.
  void set_drift_limit(double max_drift_ppb_per_s);

  /// Applies the knowledge that the rate is in `range_ppb`.
  void constrain_rate(Interval range_ppb);

  /// Applies a Gaussian measurement of the center at the time of the last update.
  void measure_center(double center_ns, double variance);

  /// Pulls the round trip toward `round_trip_ns`, whose error is about `sigmas_ns`.
  void measure_round_trip(double round_trip_ns, PerDirection<double> sigmas_ns);

  /// Updates the state, and `model`, with `sample`.
  void apply_sample(Direction direction, Sample sample, DelayModel& model);

  [[nodiscard]] Trend compute_trend(double time_s) const;
  [[nodiscard]] double compute_center(double time_s) const;
  [[nodiscard]] double get_rate_variance() const { return covariance_[kRate][kRate]; }
  /// Returns the approximate natural frequency, in radians per second.
  [[nodiscard]] double compute_bandwidth() const;
  [[nodiscard]] double get_noise_scale() const { return noise_scale_; }
  [[nodiscard]] double get_half_round_trip_ns() const { return state_[kHalfRoundTrip]; }

  [[nodiscard]] double compute_envelope(Direction direction, double time_s) const {
    return state_[kHalfRoundTrip] + get_sign(direction) * compute_center(time_s);
  }
  [[nodiscard]] double compute_envelope_variance(Direction direction, double time_s) const;

  /// Returns the envelope of `fit` minus this filter's, at the time of the samples that support it.
  [[nodiscard]] double compute_displacement(const EnvelopeFit& fit, Direction direction) const;

 private:
  enum StateIndex : std::uint8_t { kCenter, kRate, kDrift, kHalfRoundTrip, kStateCount };
  using Vector = std::array<double, kStateCount>;

  void advance_to(double time_s);
  void clear_covariance(StateIndex index);
  void adapt_noise(double correction_ppb);
  void apply_score(const Vector& gain, Score score);
  [[nodiscard]] Vector compute_observation(Direction direction, double time_s) const;
  [[nodiscard]] Vector multiply_covariance(const Vector& vector) const;

  double time_s_ = 0;
  Vector state_{};
  std::array<Vector, kStateCount> covariance_{};
  double max_drift_ppb_per_s_ = 0;
  double max_wander_ppb_ = 0;
  double noise_scale_ = 1;  ///< The learned factor on the process noise's standard deviations.
  double recent_correction_ppb_ = 0;  ///< The decaying sum of the rate's corrections.
};

}  // namespace synctree::estimation
