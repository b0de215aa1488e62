#include "estimation/envelope_filter.hpp"

#include <cmath>
#include <numeric>
#include <utility>

namespace synctree::estimation {
namespace {

// Standard deviations of the process noise, as fractions of the declared limits.
constexpr double kWhiteFraction = 0.12;
constexpr double kRandomWalkFraction = 0.4;
constexpr double kDriftFraction = 0.25;
/// A damper lags behind the local oscillator's wobble in proportion to 1 / bandwidth. So the random
/// walk is then at least the drift limit, or a multiple of it while the phase is sharp, up to a
/// cap.
constexpr double kSharpWalkFactor = 5;
constexpr double kSharpSigmaNs = 10;
constexpr double kMaxDampedWalkPpb = 0.35;
/// The correlation time of the drift, which temperature cycles of a few minutes cause.
constexpr double kDriftTimeS = 60;
/// The share of a squared disagreement with the floor that is added to the variance.
constexpr double kInflation = 0.4;
/// The largest share of the variance that one sample removes. A sample below the envelope cuts off
/// most of the Gaussian, and matching the remainder would make a wrong state the most confident.
constexpr double kMaxVarianceReduction = 0.6;
/// A larger correction shows that the phase has been wrong for longer than the covariance assumes,
/// so its excess would make the rate overshoot.
constexpr double kMaxRateStepSigmas = 4;
/// While the rate's variance is this far above what the limits sustain, corrections reflect the
/// initial error and say nothing about the process noise.
constexpr double kSettledVarianceRatio = 4;
/// The change of the noise scale's logarithm for a unit correlation of the corrections.
constexpr double kAdaptationGain = 0.15;
constexpr double kMaxCorrelation = 3;

/// Covers limits that are 100 times too loose, and an oscillator that runs at its limits.
constexpr double kMinNoiseScale = 0.01;
constexpr double kMaxNoiseScale = 6;

/// The random walk of the floor in one second. Temperature changes the length of a fibre.
constexpr double kFloorWalkNs = 0.5;
/// The same for an excess, as a fraction of it.
constexpr double kExcessWalkFraction = 1e-4;

/// Returns the integral of the drift's decay over `elapsed_s`, by a Pade approximation.
double compute_drift_duration(double elapsed_s) {
  return elapsed_s / (1 + std::abs(elapsed_s) / (2 * kDriftTimeS));
}

template <typename Vector>
double compute_dot(const Vector& left, const Vector& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

}  // namespace

EnvelopeFilter::EnvelopeFilter(const OscillatorLimits& limits, const EnvelopePair& envelopes,
                               double max_rate_sigma_ppb)
    : time_s_(envelopes[kUpstream].trend.time_s),
      max_drift_ppb_per_s_(limits.max_drift_ppb_per_s),
      max_wander_ppb_(limits.max_wander_ppb) {
  covariance_[kDrift][kDrift] = square(kDriftFraction * max_drift_ppb_per_s_);
  const Envelope sharper = std::ranges::min(envelopes, {}, &Envelope::compute_rate_sigma);
  replace_state(
      kRate, {0, 1, sharper.support_s.get_midpoint() - time_s_},
      {sharper.trend.rate_ppb, std::min(sharper.compute_rate_sigma(), max_rate_sigma_ppb)});
  for (const Direction direction : kDirections) {
    move_envelope(direction, envelopes[direction], /*is_ramp=*/false);
    transfer_excess(direction, /*keeps_floor=*/false);
  }
}

void EnvelopeFilter::advance_to(double time_s) {
  const double step_s = time_s - time_s_;
  if (step_s <= 0) return;
  time_s_ = time_s;
  recent_correction_ppb_ /= 1 + compute_bandwidth() * step_s;
  const double max_drift = noise_scale_ * max_drift_ppb_per_s_;
  const double drift_s = compute_drift_duration(step_s);
  const double decay = std::max(1 - drift_s / kDriftTimeS, 0.0);
  const auto apply_transition = [&](double& phase, double& rate, double& drift) {
    phase += (rate + drift * drift_s / 2) * step_s;
    rate += drift * drift_s;
    drift *= decay;
  };
  apply_transition(state_[kPhase], state_[kRate], state_[kDrift]);
  for (Vector& row : covariance_) apply_transition(row[kPhase], row[kRate], row[kDrift]);
  for (std::size_t column = 0; column < kStateCount; ++column) {
    apply_transition(covariance_[kPhase][column], covariance_[kRate][column],
                     covariance_[kDrift][column]);
  }

  for (const Direction direction : kDirections) {
    if (has_ramp(direction)) add_state(kExcess[direction], step_s, kRamp[direction]);
  }

  const double white = square(kWhiteFraction * noise_scale_ * max_wander_ppb_) * step_s;
  const double walk =
      square(std::max(kRandomWalkFraction * max_drift, compute_min_walk_ppb())) * step_s;
  const double drift = square(kDriftFraction * max_drift) * (1 - decay * decay);
  const auto add_noise = [&](StateIndex row, StateIndex column, double variance) {
    covariance_[column][row] = covariance_[row][column] += variance;
  };
  const double step_squared = square(step_s);
  add_noise(kPhase, kPhase, white + (walk / 3 + drift * step_squared / 20) * step_squared);
  add_noise(kPhase, kRate, (walk / 2 + drift * step_squared / 8) * step_s);
  add_noise(kPhase, kDrift, drift * step_squared / 6);
  add_noise(kRate, kRate, walk + drift * step_squared / 3);
  add_noise(kRate, kDrift, drift * step_s / 2);
  add_noise(kDrift, kDrift, drift);
  add_noise(kFloor, kFloor, square(kFloorWalkNs) * step_s);
  for (const StateIndex index : kExcess) {
    add_noise(index, index, square(kExcessWalkFraction * state_[index]) * step_s);
  }
}

double EnvelopeFilter::compute_min_walk_ppb() const {
  if (!is_damped_) return 0;
  const bool is_sharp = get_phase_variance() < square(kSharpSigmaNs);
  return std::min((is_sharp ? kSharpWalkFactor : 1) * max_drift_ppb_per_s_, kMaxDampedWalkPpb);
}

void EnvelopeFilter::apply_sample(Direction direction, DelaySample sample, DelayModel& model) {
  const Vector observation = compute_observation(direction, sample.time_s);
  const double residual_ns = sample.delay_ns - compute_dot(observation, state_);
  const Vector gain = multiply_covariance(observation);
  const double variance = std::max(compute_dot(observation, gain), 0.0);
  Score score = model.observe_residual(residual_ns, variance);
  if (score.curvature * variance > kMaxVarianceReduction) {
    score.curvature = kMaxVarianceReduction / variance;
  }
  const double steady_rate_variance =
      max_drift_ppb_per_s_ * std::sqrt(variance) + square(max_wander_ppb_);
  if (covariance_[kRate][kRate] < kSettledVarianceRatio * steady_rate_variance) {
    adapt_noise(gain[kRate] * score.gradient);
  }
  apply_score(gain, score);
  const double max_gradient = kMaxRateStepSigmas / std::sqrt(variance);
  const double excess = score.gradient - std::clamp(score.gradient, -max_gradient, max_gradient);
  for (const StateIndex index : {kRate, kDrift}) state_[index] -= gain[index] * excess;
}

// The corrections of an optimal filter are uncorrelated. They share a sign if the process noise is
// too low, and alternate if it is too high.
void EnvelopeFilter::adapt_noise(double correction_ppb) {
  if (covariance_[kRate][kRate] <= 0) return;
  const double correlation = correction_ppb * recent_correction_ppb_ / covariance_[kRate][kRate];
  noise_scale_ = std::clamp(
      noise_scale_ *
          std::exp(kAdaptationGain * std::clamp(correlation, -kMaxCorrelation, kMaxCorrelation)),
      kMinNoiseScale, kMaxNoiseScale);
  recent_correction_ppb_ += correction_ppb;
}

void EnvelopeFilter::move_envelope(Direction direction, const Envelope& envelope, bool is_ramp) {
  const double sign = get_sign(direction);
  const double time_s = envelope.support_s.get_midpoint();
  replace_state(kRamp[direction], {}, {});
  if (is_ramp) {
    const double elapsed_s = time_s - time_s_;
    const double rate_ppb = envelope.trend.rate_ppb + envelope.trend.drift_ppb_per_s * elapsed_s;
    replace_state(kRamp[direction], {0, sign, sign * elapsed_s},
                  {sign * rate_ppb, envelope.compute_rate_sigma()});
  }
  replace_state(kExcess[direction], compute_observation(direction, time_s),
                {envelope.compute_delay(direction, time_s), envelope.sigma_ns});
}

void EnvelopeFilter::transfer_difference(PerDirection<StateIndex> pair, StateIndex target) {
  for (const Direction direction : kDirections)
    add_state(target, get_sign(direction) / 2, pair[direction]);
  add_state(pair[kDownstream], -1, pair[kUpstream]);
  add_state(pair[kUpstream], 0.5, pair[kDownstream]);
  replace_state(pair[kDownstream], {}, {});
  add_state(pair[kDownstream], 1, pair[kUpstream]);
}

void EnvelopeFilter::transfer_excess(Direction direction, bool keeps_floor) {
  const double share = keeps_floor ? 1 : 0.5;
  add_state(kPhase, get_sign(direction) * share, kExcess[direction]);
  add_state(keeps_floor ? kExcess[get_opposite(direction)] : kFloor, share, kExcess[direction]);
  replace_state(kExcess[direction], {}, {});
}

void EnvelopeFilter::equalize_excesses() { apply_measurement(kAsymmetry, {0, kFloorWalkNs}); }

void EnvelopeFilter::correct_floor(double round_trip_ns, PerDirection<double> sigmas_ns) {
  const double error_ns = round_trip_ns / 2 - state_[kFloor];
  if (has_excess(kDownstream) || has_excess(kUpstream)) {
    state_[kFloor] += error_ns;
    for (const StateIndex index : kExcess) state_[index] -= error_ns;
    return;
  }
  restore_floor({round_trip_ns, std::hypot(sigmas_ns[kDownstream], sigmas_ns[kUpstream])},
                sigmas_ns);
}

void EnvelopeFilter::restore_floor(Measurement round_trip, PerDirection<double> sigmas_ns) {
  const double error_ns = round_trip.value / 2 - state_[kFloor];
  // The filter's own variance is optimistic, because it takes the delay model to be exact.
  const double sigma_ns = std::hypot(sigmas_ns[kDownstream], sigmas_ns[kUpstream]);
  for (const Direction direction : kDirections) {
    add_variance({get_sign(direction), 0, 0, 1},
                 kInflation * square(error_ns * sigmas_ns[direction] / sigma_ns));
  }
  measure_floor(round_trip);
}

void EnvelopeFilter::measure_floor(Measurement round_trip) {
  apply_measurement(kFloorRoundTrip, round_trip);
}

Trend EnvelopeFilter::compute_trend(double time_s) const {
  return {time_s, state_[kRate] + state_[kDrift] * compute_drift_duration(time_s - time_s_),
          state_[kDrift]};
}

double EnvelopeFilter::compute_phase(double time_s) const {
  const double elapsed_s = time_s - time_s_;
  return state_[kPhase] +
         (state_[kRate] + state_[kDrift] * compute_drift_duration(elapsed_s) / 2) * elapsed_s;
}

Measurement EnvelopeFilter::compute_envelope(Direction direction, double time_s) const {
  return project_state(compute_observation(direction, time_s));
}

double EnvelopeFilter::compute_bandwidth() const {
  return std::sqrt(std::max(covariance_[kRate][kRate], 0.0) /
                   std::max(covariance_[kPhase][kPhase], 1.0));
}

void EnvelopeFilter::remove_state(StateIndex index) {
  apply_measurement(make_unit_vector(index), {0, kRoundingError});
  replace_state(index, {}, {});
}

void EnvelopeFilter::add_state(StateIndex target, double factor, StateIndex source) {
  state_[target] += factor * state_[source];
  for (Vector& row : covariance_) row[target] += factor * row[source];
  for (std::size_t column = 0; column < kStateCount; ++column) {
    covariance_[target][column] += factor * covariance_[source][column];
  }
}

void EnvelopeFilter::replace_state(StateIndex index, Vector observation, Measurement measurement) {
  observation[index] = 0;
  const Vector gain = multiply_covariance(observation);
  state_[index] = measurement.value - compute_dot(observation, state_);
  for (std::size_t other = 0; other < kStateCount; ++other) {
    covariance_[index][other] = covariance_[other][index] = -gain[other];
  }
  covariance_[index][index] = square(measurement.sigma) + compute_dot(observation, gain);
}

void EnvelopeFilter::add_variance(const Vector& axis, double variance) {
  apply_score(axis, {0, -std::max(variance, 0.0)});
}

void EnvelopeFilter::apply_measurement(const Vector& observation, Measurement measurement) {
  const Measurement predicted = project_state(observation);
  const double variance = square(predicted.sigma) + square(measurement.sigma);

  apply_score(multiply_covariance(observation),
              {(measurement.value - predicted.value) / variance, 1 / variance});
}

void EnvelopeFilter::apply_score(const Vector& gain, Score score) {
  for (std::size_t row = 0; row < kStateCount; ++row) {
    state_[row] += gain[row] * score.gradient;
    for (std::size_t column = 0; column < kStateCount; ++column) {
      covariance_[row][column] -= gain[row] * gain[column] * score.curvature;
    }
  }
}

Measurement EnvelopeFilter::project_state(const Vector& observation) const {
  return {compute_dot(observation, state_),
          std::sqrt(std::max(compute_dot(observation, multiply_covariance(observation)), 0.0))};
}

EnvelopeFilter::Vector EnvelopeFilter::compute_observation(Direction direction,
                                                           double time_s) const {
  const double sign = get_sign(direction);
  const double elapsed_s = time_s - time_s_;
  Vector observation{sign, sign * elapsed_s, sign * elapsed_s * elapsed_s / 2, 1};
  observation[kExcess[direction]] = 1;
  observation[kRamp[direction]] = elapsed_s;
  return observation;
}

EnvelopeFilter::Vector EnvelopeFilter::multiply_covariance(const Vector& vector) const {
  Vector product{};
  for (std::size_t row = 0; row < kStateCount; ++row) {
    product[row] = compute_dot(covariance_[row], vector);
  }
  return product;
}

}  // namespace synctree::estimation
