#include "estimation/envelope_tracker.hpp"

#include <cmath>

namespace synctree::estimation {
namespace {

/// The initial and the largest learned timestamp noise, as fractions of its limit.
constexpr double kInitialNoiseFraction = 1.0 / 6;
constexpr double kMaxNoiseFraction = 1.0 / 3;
/// A floor that is not sharp adds this fraction of its margin to the largest learned noise.
constexpr double kMarginNoiseFraction = 0.06;
/// The lowest round trip is typically this fraction of its margin above the floor.
constexpr double kFloorSigmaFraction = 0.03;
constexpr double kMinFloorSigmaNs = 2;
/// A fitted envelope is better if its tolerance is under this many of the filter's deviations.
constexpr double kBetterFitSigmas = 2.5;
/// A fitted envelope is worse if its tolerance is this many times above that threshold.
constexpr double kWorseFitRatio = 4;
/// A young filter's rate is wrong if it gives an envelope this many times the fitted tolerance.
constexpr double kWrongRateRatio = 2;
/// This multiple of an interval's width, as a margin, gives the variance of a uniform distribution.
constexpr double kUniformMarginFactor = 6;

}  // namespace

void EnvelopeTracker::restart_from(const EnvelopeFit& fit, const LinkHistory& history) {
  filter_ = EnvelopeFilter(limits_, fit);
  for (const Direction direction : kDirections) restart_delay_model(direction, fit, history);
}

void EnvelopeTracker::change_route(const EnvelopeFit& fit, const LinkHistory& history,
                                   std::optional<double> center_ns) {
  const double variance = filter_.compute_envelope_variance(kUpstream, fit.trend.time_s);
  filter_.move_envelopes(fit);
  if (center_ns) filter_.measure_center(*center_ns, variance + noise_ns_ * noise_ns_);
  for (const Direction direction : kDirections) restart_delay_model(direction, fit, history);
}

void EnvelopeTracker::apply_sample(Direction direction, Sample sample, const PathModel& path) {
  delay_models_[direction].set_max_noise(kMaxNoiseFraction * noise_ns_ +
                                         kMarginNoiseFraction * path.get_margin_ns());
  filter_.apply_sample(direction, sample, delay_models_[direction]);
  sigmas_ns_[direction] = compute_sigma(direction, sample.time_s);
}

void EnvelopeTracker::correct_with_fit(const EnvelopeFit& fit, const LinkHistory& history,
                                       const PathModel& path, bool is_young) {
  const std::optional<Interval>& floor_ns = path.get_floor().get_range_ns();
  if (!floor_ns) return;
  const double round_trip_ns = 2 * filter_.get_half_round_trip_ns();
  const Interval same_route_ns{floor_ns->low, std::max(floor_ns->high, round_trip_ns)};
  if (!same_route_ns.widen(2 * noise_ns_).contains(fit.get_round_trip_ns())) return;

  const bool is_doubtful = is_young || round_trip_ns < floor_ns->low - noise_ns_;
  const double slack_ns = noise_ns_ / 2 + fit.compute_max_curvature(limits_);
  bool is_better = false;
  std::optional<Direction> worse;
  for (const Direction direction : kDirections) {
    const double tolerance_ns = fit.envelopes[direction].get_tolerance_ns();
    const double displacement_ns = std::abs(filter_.compute_displacement(fit, direction));
    double error_ns = kBetterFitSigmas * sigmas_ns_[direction];
    if (is_doubtful && displacement_ns > tolerance_ns) {
      error_ns = std::max(error_ns, displacement_ns);
    }
    if (tolerance_ns > kWorseFitRatio * error_ns) worse = direction;
    is_better |= error_ns > tolerance_ns + slack_ns;
  }
  if (!is_better) return;
  if (!worse) return restart_from(fit, history);
  const EnvelopeFit level = fit_envelopes(get_window(history, fit.start_s),
                                          filter_.compute_trend(fit.trend.time_s), noise_ns_);
  const Direction better = get_opposite(*worse);
  // The envelope that would be kept was learned with the same wrong rate.
  if (is_young && level.envelopes[better].get_tolerance_ns() >
                      kWrongRateRatio * (fit.envelopes[better].get_tolerance_ns() + slack_ns)) {
    return restart_from(fit, history);
  }
  filter_.move_envelope(level, better);
  restart_delay_model(better, level, history);
}

void EnvelopeTracker::correct_with_floor(const EnvelopeFit& fit, const PathModel& path) {
  const std::optional<double> floor_ns = path.get_round_trip_ns();
  if (!floor_ns) return;
  const double sigma_ns = kFloorSigmaFraction * path.get_margin_ns();
  // Timestamp noise and curved phase put the lowest round trip below the floor.
  const double curvature_ns =
      std::min(filter_.get_noise_scale(), 1.0) * fit.compute_max_curvature(limits_) / 2;
  const Interval likely_ns{*floor_ns - sigma_ns, *floor_ns + noise_ns_ + curvature_ns};
  const double round_trip_ns = 2 * filter_.get_half_round_trip_ns();
  if (likely_ns.contains(round_trip_ns)) return;
  const double scale = (sigma_ns + kMinFloorSigmaNs) / fit.get_margin_ns();
  filter_.measure_round_trip(
      likely_ns.clamp(round_trip_ns),
      {scale * fit.envelopes[kDownstream].margin_ns, scale * fit.envelopes[kUpstream].margin_ns});
}

void EnvelopeTracker::correct_with_box(const PhaseBox& box, const PathModel& path) {
  // With this slack, a polygon that a fault has squeezed does not pull the filter off the samples.
  const double width_ns = box.phase_ns.get_width();
  const double slack_ppb =
      limits_.max_wander_ppb + std::sqrt(limits_.max_drift_ppb_per_s * width_ns);
  filter_.constrain_rate(box.rate_ppb.widen(slack_ppb));
  if (!box.phase_ns.widen(width_ns / 4 + 2 * noise_ns_).contains(compute_phase(box.time_s, path))) {
    center_in_box(box, path);
  }
}

void EnvelopeTracker::center_in_box(const PhaseBox& box, const PathModel& path) {
  const double half_round_trip_ns = path.get_round_trip_ns().value_or(0) / 2;
  const double center_ns = box.phase_ns.get_midpoint() - path.compute_asymmetry(half_round_trip_ns);
  EnvelopeFit fit{filter_.compute_trend(box.time_s), box.time_s};
  for (const Direction direction : kDirections) {
    fit.envelopes[direction].delay_ns = half_round_trip_ns + get_sign(direction) * center_ns;
    fit.envelopes[direction].margin_ns = kUniformMarginFactor * box.phase_ns.get_width();
  }
  filter_.move_envelopes(fit);
  for (const Direction direction : kDirections) {
    sigmas_ns_[direction] = compute_sigma(direction, box.time_s);
  }
}

double EnvelopeTracker::compute_sigma(Direction direction, double time_s) const {
  return std::sqrt(filter_.compute_envelope_variance(direction, time_s) +
                   delay_models_[direction].get_noise_variance());
}

void EnvelopeTracker::restart_delay_model(Direction direction, const EnvelopeFit& fit,
                                          const LinkHistory& history) {
  boost::container::static_vector<double, SampleHistory::kCapacity> residuals_ns;
  for (const Sample sample : history[direction].get_samples_since(fit.start_s)) {
    residuals_ns.push_back(fit.trend.detrend_delay(direction, sample) -
                           fit.envelopes[direction].delay_ns);
  }
  delay_models_[direction].initialize_weights({residuals_ns.data(), residuals_ns.size()},
                                              kInitialNoiseFraction * noise_ns_);
  tails_[direction] = {};
  sigmas_ns_[direction] = compute_sigma(direction, fit.trend.time_s);
}

}  // namespace synctree::estimation
