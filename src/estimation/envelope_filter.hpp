// The statistical estimate: a Gaussian state, updated by moment matching with a one-sided
// likelihood (assumed-density filtering).
#pragma once

#include "core/limits.hpp"
#include "estimation/delay_model.hpp"
#include "estimation/envelope_fit.hpp"

namespace synctree::estimation {

/// Tracks the lower envelope of each direction: floor + excess + sign * phase. Both directions have
/// the same floor. An excess is a standing queue or a longer route, and a ramp is the slope of an
/// excess. Both are otherwise exactly zero.
///
/// Every envelope that is passed in has the time of the last `advance_to`.
class EnvelopeFilter {
 public:
  EnvelopeFilter() = default;
  /// Starts at `envelopes`, without an excess.
  EnvelopeFilter(const OscillatorLimits& limits, const EnvelopePair& envelopes,
                 double max_rate_sigma_ppb);

  /// Raises the bandwidth if a `WobbleDamper` follows.
  void set_damped(bool is_damped) { is_damped_ = is_damped; }
  /// Predicts the state at `time_s`. An earlier time has no effect.
  void advance_to(double time_s);
  /// Updates the state, and `model`, with `sample`.
  void apply_sample(Direction direction, DelaySample sample, DelayModel& model);

  /// Replaces one envelope. The difference becomes excess and ramp, so the phase and the rate stay.
  /// Unless `is_ramp`, `envelope` has this filter's trend.
  void move_envelope(Direction direction, const Envelope& envelope, bool is_ramp);
  /// Applies the knowledge that one excess, or one ramp, is zero.
  void remove_excess(Direction direction) { remove_state(kExcess[direction]); }
  void remove_ramp(Direction direction) { remove_state(kRamp[direction]); }
  /// Moves the difference of the ramps into the rate, and keeps both envelopes.
  void equalize_ramps() { transfer_difference(kRamp, kRate); }
  /// Moves the difference of the excesses into the phase, and keeps both envelopes.
  void transfer_asymmetry() { transfer_difference(kExcess, kPhase); }
  /// Sets one excess to zero and keeps both envelopes. The phase changes, and so does the floor or,
  /// with `keeps_floor`, the other excess.
  void transfer_excess(Direction direction, bool keeps_floor);
  /// Applies the knowledge that both excesses are equal.
  void equalize_excesses();
  /// Applies a measurement of twice the floor.
  void measure_floor(Measurement round_trip);
  /// Moves twice the floor toward `round_trip_ns`, which contradicts it. `sigmas_ns` is each
  /// direction's share of the error of `round_trip_ns`.
  void correct_floor(double round_trip_ns, PerDirection<double> sigmas_ns);
  /// The same, but it creates no excess: each envelope moves by its share of `sigmas_ns`.
  void restore_floor(Measurement round_trip, PerDirection<double> sigmas_ns);

  [[nodiscard]] double get_time_s() const { return time_s_; }
  [[nodiscard]] Trend compute_trend(double time_s) const;
  [[nodiscard]] double compute_phase(double time_s) const;
  [[nodiscard]] double get_phase_variance() const { return covariance_[kPhase][kPhase]; }
  [[nodiscard]] double get_rate_variance() const { return covariance_[kRate][kRate]; }
  /// Returns the approximate natural frequency, in radians per second.
  [[nodiscard]] double compute_bandwidth() const;
  [[nodiscard]] double get_noise_scale() const { return noise_scale_; }

  [[nodiscard]] Measurement compute_envelope(Direction direction, double time_s) const;
  [[nodiscard]] bool has_ramp(Direction direction) const { return state_[kRamp[direction]] != 0; }
  [[nodiscard]] Measurement compute_ramp(Direction direction) const {
    return project_state(make_unit_vector(kRamp[direction]));
  }
  [[nodiscard]] bool has_excess(Direction direction) const {
    return state_[kExcess[direction]] != 0;
  }
  [[nodiscard]] Measurement compute_excess(Direction direction) const {
    return project_state(make_unit_vector(kExcess[direction]));
  }
  /// Returns half the difference of the excesses.
  [[nodiscard]] Measurement compute_asymmetry() const { return project_state(kAsymmetry); }
  /// Returns the sum of both envelopes.
  [[nodiscard]] Measurement compute_round_trip() const { return project_state({0, 0, 0, 2, 1, 1}); }
  [[nodiscard]] Measurement compute_floor_round_trip() const {
    return project_state(kFloorRoundTrip);
  }

 private:
  enum StateIndex : std::uint8_t {
    kPhase,
    kRate,
    kDrift,
    kFloor,
    kDownstreamExcess,
    kUpstreamExcess,
    kDownstreamRamp,
    kUpstreamRamp,
    kStateCount
  };
  using Vector = std::array<double, kStateCount>;
  static constexpr PerDirection<StateIndex> kExcess{kDownstreamExcess, kUpstreamExcess};
  static constexpr PerDirection<StateIndex> kRamp{kDownstreamRamp, kUpstreamRamp};
  static constexpr Vector kAsymmetry{0, 0, 0, 0, 0.5, -0.5};
  static constexpr Vector kFloorRoundTrip{0, 0, 0, 2};

  [[nodiscard]] static constexpr Vector make_unit_vector(StateIndex index) {
    Vector vector{};
    vector[index] = 1;
    return vector;
  }

  [[nodiscard]] double compute_min_walk_ppb() const;
  void adapt_noise(double correction_ppb);
  void remove_state(StateIndex index);
  void transfer_difference(PerDirection<StateIndex> pair, StateIndex target);
  /// Adds `factor` times the state at `source` to that at `target`.
  void add_state(StateIndex target, double factor, StateIndex source);
  /// Discards the state at `index`, and derives it from `measurement` of `observation`, whose
  /// element at `index` is 1.
  void replace_state(StateIndex index, Vector observation, Measurement measurement);
  /// A negative `variance` has no effect.
  void add_variance(const Vector& axis, double variance);
  void apply_measurement(const Vector& observation, Measurement measurement);
  void apply_score(const Vector& gain, Score score);
  [[nodiscard]] Measurement project_state(const Vector& observation) const;
  [[nodiscard]] Vector compute_observation(Direction direction, double time_s) const;
  [[nodiscard]] Vector multiply_covariance(const Vector& vector) const;

  double time_s_ = 0;
  Vector state_{};
  std::array<Vector, kStateCount> covariance_{};
  double max_drift_ppb_per_s_ = 0;
  double max_wander_ppb_ = 0;
  bool is_damped_ = false;
  double noise_scale_ = 1;  ///< The learned factor on the process noise's standard deviations.
  double recent_correction_ppb_ = 0;  ///< The decaying sum of the rate's corrections.
};

}  // namespace synctree::estimation
