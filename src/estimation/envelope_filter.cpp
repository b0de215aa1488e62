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
/// The correlation time of the drift, which temperature cycles of a few minutes cause.
constexpr double kDriftTimeS = 60;
/// A fitted envelope's standard deviation as a fraction of its margin.
constexpr double kFitSigmaFraction = 0.05;
/// Over a longer period, the process noise is not negligible in a prediction's variance.
constexpr double kShortPredictionS = 2;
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
constexpr double kMinSpanS = 0.01;

constexpr double square(double value) { return value * value; }

/// Returns the integral of the drift's decay over `elapsed_s`, by a Pade approximation.
double compute_drift_duration(double elapsed_s) {
  return elapsed_s / (1 + std::abs(elapsed_s) / (2 * kDriftTimeS));
}

template <typename Vector>
double compute_dot(const Vector& left, const Vector& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

}  // namespace

EnvelopeFilter::EnvelopeFilter(const OscillatorLimits& limits, const EnvelopeFit& fit)
    : time_s_(fit.trend.time_s), max_wander_ppb_(limits.max_wander_ppb) {
  const auto compute_rate_sigma = [&](Direction direction) {
    const Envelope& envelope = fit.envelopes[direction];
    return 2 * kFitSigmaFraction * envelope.margin_ns /
           std::max(envelope.support_s.get_width(), kMinSpanS);
  };
  state_[kRate] = fit.trend.rate_ppb;
  set_drift_limit(limits.max_drift_ppb_per_s);
  covariance_[kRate][kRate] =
      square(std::min(compute_rate_sigma(kDownstream), compute_rate_sigma(kUpstream))) +
      covariance_[kDrift][kDrift] * square((time_s_ - fit.start_s) / 2);
  move_envelopes(fit);
}

void EnvelopeFilter::move_envelopes(const EnvelopeFit& fit) {
  advance_to(fit.trend.time_s);
  state_[kCenter] = fit.get_center_ns() + fit.trend.compute_phase_change(time_s_);
  state_[kHalfRoundTrip] = fit.get_round_trip_ns() / 2;
  clear_covariance(kCenter);
  clear_covariance(kHalfRoundTrip);
  const double upstream = square(kFitSigmaFraction * fit.envelopes[kUpstream].margin_ns);
  const double downstream = square(kFitSigmaFraction * fit.envelopes[kDownstream].margin_ns);
  covariance_[kHalfRoundTrip][kHalfRoundTrip] = (upstream + downstream) / 4;
  covariance_[kCenter][kCenter] =
      (upstream + downstream) / 4 + covariance_[kRate][kRate] * square((time_s_ - fit.start_s) / 2);
  covariance_[kCenter][kHalfRoundTrip] = (upstream - downstream) / 4;
  covariance_[kHalfRoundTrip][kCenter] = (upstream - downstream) / 4;
}

void EnvelopeFilter::move_envelope(const EnvelopeFit& fit, Direction direction) {
  const Direction kept = get_opposite(direction);
  EnvelopeFit merged = fit;
  merged.start_s = fit.trend.time_s;
  merged.envelopes[kept].delay_ns = compute_envelope(kept, fit.trend.time_s);
  merged.envelopes[kept].margin_ns =
      std::sqrt(compute_envelope_variance(kept, fit.trend.time_s)) / kFitSigmaFraction;
  move_envelopes(merged);
}

void EnvelopeFilter::apply_sample(Direction direction, Sample sample, DelayModel& model) {
  advance_to(sample.time_s);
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

void EnvelopeFilter::set_drift_limit(double max_drift_ppb_per_s) {
  if (std::exchange(max_drift_ppb_per_s_, max_drift_ppb_per_s) == max_drift_ppb_per_s) return;
  state_[kDrift] = 0;
  noise_scale_ = 1;
  clear_covariance(kDrift);
  covariance_[kDrift][kDrift] = square(kDriftFraction * max_drift_ppb_per_s);
}

void EnvelopeFilter::clear_covariance(StateIndex index) {
  for (Vector& row : covariance_) row[index] = 0;
  covariance_[index] = {};
}

void EnvelopeFilter::constrain_rate(Interval range_ppb) {
  const double variance = square(range_ppb.get_width()) / 12;
  const double error_ppb = range_ppb.get_midpoint() - state_[kRate];
  if (!range_ppb.contains(state_[kRate])) {
    covariance_[kRate][kRate] += square(error_ppb);
  } else if (covariance_[kRate][kRate] <= 2 * variance) {
    return;
  }
  const Vector gain = covariance_[kRate];
  apply_score(gain, {error_ppb / (gain[kRate] + variance), 1 / (gain[kRate] + variance)});
}

void EnvelopeFilter::measure_center(double center_ns, double variance) {
  const Vector gain = covariance_[kCenter];
  const double total_variance = gain[kCenter] + variance;
  apply_score(gain, {(center_ns - state_[kCenter]) / total_variance, 1 / total_variance});
}

void EnvelopeFilter::measure_round_trip(double round_trip_ns, PerDirection<double> sigmas_ns) {
  // The filter's own variance is optimistic, because it takes the delay model to be exact.
  const double error_ns = round_trip_ns / 2 - state_[kHalfRoundTrip];
  const double upstream = square(sigmas_ns[kUpstream] / 2);
  const double downstream = square(sigmas_ns[kDownstream] / 2);
  const double variance = upstream + downstream;
  const double added_variance = kInflation * square(error_ns);
  const double balance = (upstream - downstream) / variance;
  covariance_[kHalfRoundTrip][kHalfRoundTrip] += added_variance;
  // If both directions are equally coarse, the error says little about the center, which may be
  // known from a sharper route. Its variance then at most doubles.
  const double center_variance = std::min(
      added_variance, covariance_[kCenter][kCenter] + square(square(balance)) * added_variance);
  covariance_[kCenter][kCenter] += center_variance;
  covariance_[kCenter][kHalfRoundTrip] = covariance_[kHalfRoundTrip][kCenter] +=
      balance * std::sqrt(added_variance * center_variance);
  const Vector gain = covariance_[kHalfRoundTrip];
  const double total_variance = gain[kHalfRoundTrip] + variance;
  apply_score(gain, {error_ns / total_variance, 1 / total_variance});
}

void EnvelopeFilter::apply_score(const Vector& gain, Score score) {
  for (std::size_t row = 0; row < kStateCount; ++row) {
    state_[row] += gain[row] * score.gradient;
    for (std::size_t column = 0; column < kStateCount; ++column) {
      covariance_[row][column] -= gain[row] * gain[column] * score.curvature;
    }
  }
}

Trend EnvelopeFilter::compute_trend(double time_s) const {
  return {time_s, state_[kRate] + state_[kDrift] * compute_drift_duration(time_s - time_s_),
          state_[kDrift]};
}

double EnvelopeFilter::compute_center(double time_s) const {
  const double elapsed_s = time_s - time_s_;
  return state_[kCenter] +
         (state_[kRate] + state_[kDrift] * compute_drift_duration(elapsed_s) / 2) * elapsed_s;
}

double EnvelopeFilter::compute_envelope_variance(Direction direction, double time_s) const {
  EnvelopeFilter predicted = *this;
  if (time_s - time_s_ > kShortPredictionS) predicted.advance_to(time_s);
  const Vector observation = predicted.compute_observation(direction, time_s);
  return std::max(compute_dot(observation, predicted.multiply_covariance(observation)), 0.0);
}

double EnvelopeFilter::compute_displacement(const EnvelopeFit& fit, Direction direction) const {
  const Envelope& envelope = fit.envelopes[direction];
  const double time_s = envelope.support_s.get_midpoint();
  return envelope.delay_ns + get_sign(direction) * fit.trend.compute_phase_change(time_s) -
         compute_envelope(direction, time_s);
}

double EnvelopeFilter::compute_bandwidth() const {
  return std::sqrt(std::max(covariance_[kRate][kRate], 0.0) /
                   std::max(covariance_[kCenter][kCenter], 1.0));
}

void EnvelopeFilter::advance_to(double time_s) {
  const double step_s = time_s - time_s_;
  if (step_s <= 0) return;
  time_s_ = time_s;
  recent_correction_ppb_ /= 1 + compute_bandwidth() * step_s;
  const double max_drift = noise_scale_ * max_drift_ppb_per_s_;
  const double drift_s = compute_drift_duration(step_s);
  const double decay = std::max(1 - drift_s / kDriftTimeS, 0.0);
  const auto apply_transition = [&](double& center, double& rate, double& drift) {
    center += (rate + drift * drift_s / 2) * step_s;
    rate += drift * drift_s;
    drift *= decay;
  };
  apply_transition(state_[kCenter], state_[kRate], state_[kDrift]);
  for (Vector& row : covariance_) apply_transition(row[kCenter], row[kRate], row[kDrift]);
  for (std::size_t column = 0; column < kStateCount; ++column) {
    apply_transition(covariance_[kCenter][column], covariance_[kRate][column],
                     covariance_[kDrift][column]);
  }

  const double white = square(kWhiteFraction * noise_scale_ * max_wander_ppb_) * step_s;
  const double walk = square(kRandomWalkFraction * max_drift) * step_s;
  const double drift = square(kDriftFraction * max_drift) * (1 - decay * decay);
  const auto add_noise = [&](StateIndex row, StateIndex column, double variance) {
    covariance_[column][row] = covariance_[row][column] += variance;
  };
  const double step_squared = square(step_s);
  add_noise(kCenter, kCenter, white + (walk / 3 + drift * step_squared / 20) * step_squared);
  add_noise(kCenter, kRate, (walk / 2 + drift * step_squared / 8) * step_s);
  add_noise(kCenter, kDrift, drift * step_squared / 6);
  add_noise(kRate, kRate, walk + drift * step_squared / 3);
  add_noise(kRate, kDrift, drift * step_s / 2);
  add_noise(kDrift, kDrift, drift);
}

EnvelopeFilter::Vector EnvelopeFilter::compute_observation(Direction direction,
                                                           double time_s) const {
  const double sign = get_sign(direction);
  const double elapsed_s = time_s - time_s_;
  return {sign, sign * elapsed_s, sign * elapsed_s * elapsed_s / 2, 1};
}

EnvelopeFilter::Vector EnvelopeFilter::multiply_covariance(const Vector& vector) const {
  Vector product{};
  for (std::size_t row = 0; row < kStateCount; ++row) {
    product[row] = compute_dot(covariance_[row], vector);
  }
  return product;
}

}  // namespace synctree::estimation
