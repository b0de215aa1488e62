#include "estimation/envelope_tracker.hpp"

#include <cmath>
#include <utility>

#include "proof/clock_set.hpp"

namespace synctree::estimation {
namespace {

/// Integer timestamps have a rounding error even if none is declared.
constexpr double kMinNoiseNs = 2;
/// Four samples at 16 Hz.
constexpr double kSlotS = 0.22;
/// A slot averages the samples within this many deviations of the timestamp noise of its lowest.
constexpr double kAveragingSigmas = 5;
/// The deviations grow little in a shorter time without samples.
constexpr double kMinGapS = 2;

/// Until this age, the estimate is the batch fit itself.
constexpr double kAcquisitionS = 12;
/// The slots of both directions between two fits.
constexpr int kAcquisitionCheckCount = 4;
constexpr int kCheckCount = 16;

/// The initial and the largest learned timestamp noise, as fractions of its limit.
constexpr double kInitialNoiseFraction = 1.0 / 6;
constexpr double kMaxNoiseFraction = 1.0 / 3;

/// A difference of this many standard deviations is significant.
constexpr double kSignificantSigmas = 3;
/// A difference of this many is a contradiction.
constexpr double kOutlierSigmas = 6;

/// After a change, this many samples of each direction must reach the envelopes. Fewer can do so
/// by chance, over a floor that has also fallen.
constexpr int kConfirmationCount = 4;
/// A fit replaces a state whose deviation is this many times its own.
constexpr double kBetterFitRatio = 2;

/// The floor may be this fraction of a window's deviation below the lowest round trip.
constexpr double kFloorSigmaFraction = 0.3;
/// The lowest round trip rises at this rate while samples reach it, to follow a warming fibre.
constexpr double kFloorRiseNsPerS = 0.2;
/// It also follows a sharp window that is higher by up to this multiple of the slack.
constexpr double kMaxFloorStepFactor = 3;
/// The typical distance of a declared `min_round_trip_ns` from the floor.
constexpr double kDeclaredFloorSigmaNs = 150;
/// Behind many loaded switches, the lowest delay has up to this many deviations of queueing.
constexpr double kMaxQueueingSigmas = 16;
/// For this long after a two-way ramp, an asymmetry up to this fraction of the round trip's excess
/// counts as an error of the phase.
constexpr double kRampMemoryS = 3 * kWindowS;
constexpr double kMaxRampAsymmetry = 0.25;
/// Replaces an undeclared `floor_window_s`.
constexpr double kDefaultFloorWindowS = 3600;

bool is_significant(Measurement measurement) {
  return std::abs(measurement.value) > kSignificantSigmas * measurement.sigma + kRoundingError;
}

double get_start_s(const Window& window) {
  return std::min(window[kDownstream].front().time_s, window[kUpstream].front().time_s);
}

}  // namespace

EnvelopeTracker::EnvelopeTracker(const LinkLimits& limits)
    : oscillator_(compute_relative_limits(limits.local_oscillator, limits.remote_oscillator)),
      path_(limits.path),
      noise_ns_(std::max(limits.max_sample_error_ns, kMinNoiseNs)),
      rate_range_ppb_{-oscillator_.max_offset_ppb, oscillator_.max_offset_ppb} {}

void EnvelopeTracker::add_sample(Direction direction, DelaySample sample) {
  now_s_ = std::max(now_s_, sample.time_s);
  DirectionState& state = directions_[direction];
  if (pending_fit_ && !state.history.can_append_sample(sample)) run_pending_fit();
  const std::optional<DelaySample> lowest = state.history.add_sample(
      sample, std::min(kSlotS, now_s_ / kAcquisitionS * kSlotS),
      get_sign(direction) * filter_.compute_trend(now_s_).rate_ppb,
      std::min(kAveragingSigmas * std::sqrt(state.delay_model.get_noise_variance()), noise_ns_));
  if (!lowest) return;
  if (!is_acquiring_) filter_sample(direction, *lowest);
  const bool is_urgent = is_acquiring_ || state.outlier_count > 1;
  if (++unchecked_count_ < (is_urgent ? kAcquisitionCheckCount : kCheckCount)) return;
  const std::optional<Window> window = get_window();
  if (!window) return;
  unchecked_count_ = 0;
  if (now_s_ < kAcquisitionS) {
    pending_fit_ = {now_s_, {(*window)[kDownstream].size(), (*window)[kUpstream].size()}};
    return;
  }
  if (is_acquiring_) return acquire_envelopes(*window, now_s_);
  if ((!is_confirmed() || now_s_ - window_end_s_ >= kWindowS) && check_divergence(*window)) {
    return acquire_envelopes(*window, now_s_);
  }
  for (const Direction checked : kDirections) check_envelope(checked, *window);
  if (now_s_ - window_end_s_ >= kWindowS) update_lowest_round_trip(*window);
  resolve_ramps();
  resolve_excesses(*window);
}

void EnvelopeTracker::advance_over_gap(double time_s) {
  run_pending_fit();
  if (time_s - filter_.get_time_s() > kMinGapS) filter_.advance_to(time_s);
}

bool EnvelopeTracker::is_phase_lost(double time_s) const {
  if (time_s - now_s_ <= kWindowS) return false;
  if (is_acquiring_) return true;
  EnvelopeFilter predicted = filter_;
  predicted.advance_to(time_s);
  return predicted.get_phase_variance() > square(predicted.compute_round_trip().value);
}

std::optional<Window> EnvelopeTracker::get_window() const {
  Window window;
  for (const Direction direction : kDirections) {
    window[direction] = directions_[direction].history.get_recent_samples(now_s_);
    if (window[direction].size() < kMinWindowSize) return std::nullopt;
  }
  return window;
}

double EnvelopeTracker::compute_slack_ns(const Window& window) const {
  const double length_s = now_s_ - get_start_s(window);
  return noise_ns_ +
         std::min(filter_.get_noise_scale(), 1.0) * length_s *
             (oscillator_.max_drift_ppb_per_s * length_s / 16 + oscillator_.max_wander_ppb / 4);
}

bool EnvelopeTracker::matches_declared_floor(Measurement round_trip) const {
  return path_.min_round_trip_ns &&
         !is_significant({round_trip.value - *path_.min_round_trip_ns, round_trip.sigma});
}

bool EnvelopeTracker::is_floor_hidden() const {
  const double sigma_ns = std::min(round_trips_.get_sigma_ns(), lowest_round_trip_.sigma);
  return path_.min_round_trip_ns &&
         sigma_ns > kSignificantSigmas * (kDeclaredFloorSigmaNs + noise_ns_) &&
         lowest_round_trip_.value - *path_.min_round_trip_ns < kMaxQueueingSigmas * sigma_ns;
}

Measurement EnvelopeTracker::estimate_floor() const {
  if (!is_floor_hidden()) return lowest_round_trip_;
  return {path_.min_round_trip_ns.value(), kDeclaredFloorSigmaNs + noise_ns_};
}

bool EnvelopeTracker::is_confirmed() const {
  return std::ranges::min(contact_counts_) >= kConfirmationCount;
}

// At the lowest round trip, a fit gives the phase and the rate without the filter.
bool EnvelopeTracker::check_divergence(const Window& window) {
  const Trend trend = filter_.compute_trend(now_s_);
  const EnvelopePair envelopes = fit_widest_envelopes(window, trend, noise_ns_);
  const Measurement widest = compute_round_trip(envelopes);
  const double slack_ns = compute_slack_ns(window);
  const double tolerance_ns = kSignificantSigmas * widest.sigma + slack_ns;
  const Measurement floor = estimate_floor();
  const double rise_ns = widest.value - floor.value;
  const double phase_ns = (envelopes[kUpstream].delay_ns - envelopes[kDownstream].delay_ns) / 2;
  if (rise_ns > widest.sigma + slack_ns ||
      std::abs(phase_ns - filter_.compute_phase(now_s_)) < tolerance_ns) {
    divergence_s_ = kInfinity;
    return false;
  }
  divergence_s_ = std::min(divergence_s_, now_s_);
  if (divergence_s_ <= get_start_s(window)) return true;
  // A wrong rate shortens the round trip, which no queue does. A step of the floor tilts the fits
  // that span it, so only a sharp fit at the known floor counts at once.
  return std::max(widest.sigma, -rise_ns) < kOutlierSigmas * floor.sigma + slack_ns &&
         compute_round_trip(fit_envelopes(window, trend, noise_ns_)).value <
             widest.value - tolerance_ns;
}

void EnvelopeTracker::run_pending_fit() {
  if (!pending_fit_) return;
  const auto [time_s, sample_counts] = *pending_fit_;
  Window window;
  for (const Direction direction : kDirections) {
    window[direction] =
        directions_[direction].history.get_recent_samples(time_s).first(sample_counts[direction]);
  }
  acquire_envelopes(window, time_s);
}

void EnvelopeTracker::acquire_envelopes(const Window& window, double time_s) {
  pending_fit_.reset();
  is_acquiring_ = time_s < kAcquisitionS;
  const EnvelopePair envelopes =
      fit_likeliest_envelopes(window, time_s, rate_range_ppb_, noise_ns_);
  filter_ = EnvelopeFilter(oscillator_, envelopes, rate_range_ppb_.get_width() / 2);
  for (const Direction direction : kDirections) {
    // Only the weights from the last fit of the acquisition are read.
    restart_delay_model(direction, envelopes[direction], is_acquiring_ ? Window{} : window);
  }
  // With a declared floor, one uncongested direction gives the phase.
  if (is_floor_hidden() || matches_declared_floor(filter_.compute_floor_round_trip())) {
    filter_.measure_floor({*path_.min_round_trip_ns, kDeclaredFloorSigmaNs + noise_ns_});
  }
  has_filter_ = true;
  divergence_s_ = kInfinity;
  if (!is_acquiring_) update_lowest_round_trip(window);
}

void EnvelopeTracker::filter_sample(Direction direction, DelaySample sample) {
  DirectionState& state = directions_[direction];
  filter_.advance_to(now_s_);
  const Measurement envelope = filter_.compute_envelope(direction, sample.time_s);
  const double residual_ns = sample.delay_ns - envelope.value;
  const double sigma_ns =
      std::sqrt(square(envelope.sigma) + state.delay_model.get_noise_variance());
  if (residual_ns < kSignificantSigmas * sigma_ns + noise_ns_) {
    state.contact_s = sample.time_s;
    contact_counts_[direction] = std::min(contact_counts_[direction] + 1, kConfirmationCount);
  }
  const double depth_ns = -residual_ns - kOutlierSigmas * sigma_ns - noise_ns_;
  if (depth_ns > 0) {
    ++state.outlier_count;
    contact_counts_ = {};
  }
  if (depth_ns > kOutlierSigmas * lowest_round_trip_.sigma) {
    rejection_s_ = now_s_;
    return;
  }

  filter_.apply_sample(direction, sample, state.delay_model);
}

void EnvelopeTracker::check_envelope(Direction direction, const Window& window) {
  DirectionState& state = directions_[direction];
  const double slack_ns = compute_slack_ns(window);
  const bool has_contact = state.contact_s >= window[direction].front().time_s;
  const bool has_fallen = state.outlier_count > 1;
  if (has_contact && !has_fallen && filter_.compute_envelope(direction, now_s_).sigma < slack_ns) {
    return;
  }

  const Envelope level = fit_envelope(window, direction, filter_.compute_trend(now_s_), noise_ns_);
  const std::optional<Envelope> ramp = kOutlierSigmas * level.sigma_ns > slack_ns
                                           ? fit_ramp(window, direction, level, noise_ns_)
                                           : std::nullopt;
  const Envelope fitted = ramp.value_or(level);
  const double time_s = fitted.support_s.get_midpoint();
  const Measurement filtered = filter_.compute_envelope(direction, time_s);
  const bool has_risen = !has_contact && fitted.compute_delay(direction, time_s) - filtered.value >
                                             kOutlierSigmas * fitted.sigma_ns;
  const bool is_fit_better = filtered.sigma > kBetterFitRatio * fitted.sigma_ns + slack_ns;
  if (!has_fallen && !has_risen && !is_fit_better) return;

  filter_.move_envelope(direction, fitted, ramp.has_value());
  restart_delay_model(direction, fitted, window);
  contact_counts_ = {};
}

void EnvelopeTracker::update_lowest_round_trip(const Window& window) {
  const double start_s = std::exchange(window_end_s_, now_s_);
  for (DirectionState& state : directions_) state.outlier_count = 0;
  // A rejected sample may be a wrong timestamp or a phase step, and both shorten the round trip.
  if (rejection_s_ >= get_start_s(window)) return;
  const auto [downstream, upstream] =
      fit_widest_envelopes(window, filter_.compute_trend(now_s_), noise_ns_);
  const Measurement round_trip = compute_round_trip({downstream, upstream});
  const double slack_ns = compute_slack_ns(window);
  Measurement& lowest = lowest_round_trip_;
  const bool was_floor_hidden = is_floor_hidden();

  // A rise that is too slow to tell from the oscillators is the floor's, and so is symmetric.
  if (!has_excess() &&
      std::min(directions_[kDownstream].contact_s, directions_[kUpstream].contact_s) > start_s) {
    lowest.value += kFloorRiseNsPerS * (now_s_ - start_s);
  }
  const double rise_ns = round_trip.value - kOutlierSigmas * round_trip.sigma - lowest.value;
  if (rise_ns > 0 && round_trip.value - lowest.value < kMaxFloorStepFactor * slack_ns) {
    lowest = round_trip;
  }
  if (round_trip.value < lowest.value)
    lowest = {round_trip.value, lowest.sigma + lowest.value - round_trip.value};
  round_trips_.add_window(round_trip, noise_ns_);
  lowest.sigma = std::min(lowest.sigma, round_trip.sigma + round_trip.value - lowest.value);

  const EnvelopePair level = fit_envelopes(window, filter_.compute_trend(now_s_), noise_ns_);
  remove_false_excess(level, round_trip.value, was_floor_hidden);
  if (was_floor_hidden || is_floor_hidden()) {
    return filter_.restore_floor({estimate_floor().value, kDeclaredFloorSigmaNs + noise_ns_},
                                 {level[kDownstream].sigma_ns, level[kUpstream].sigma_ns});
  }
  const double sigma_ns = kFloorSigmaFraction * lowest.sigma;
  Interval likely_ns{lowest.value - sigma_ns, lowest.value + slack_ns};
  if (matches_declared_floor(lowest)) {
    likely_ns.low = std::min(likely_ns.low, *path_.min_round_trip_ns);
  }
  const double floor_ns = filter_.compute_floor_round_trip().value;
  if (likely_ns.contains(floor_ns)) return;
  const double scale = (sigma_ns + kMinNoiseNs) / round_trip.sigma;
  filter_.correct_floor(likely_ns.clamp(floor_ns),
                        {scale * downstream.sigma_ns, scale * upstream.sigma_ns});
}

// A direction under heavy load can move the phase, which gives the other one a false excess. An
// excess is false if it exceeds that of the round trip, or if the direction's jitter explains it.
void EnvelopeTracker::remove_false_excess(const EnvelopePair& envelopes, double round_trip_ns,
                                          bool was_floor_hidden) {
  const Direction sharper =
      envelopes[kUpstream].sigma_ns < envelopes[kDownstream].sigma_ns ? kUpstream : kDownstream;
  if (!filter_.has_excess(sharper)) return;
  const double excess_ns = filter_.compute_excess(sharper).value;
  const double total_excess_ns =
      std::max(round_trip_ns - filter_.compute_floor_round_trip().value, 0.0);
  const bool is_refuted = excess_ns > total_excess_ns + 2 * noise_ns_ && !has_ramp() &&
                          directions_[sharper].contact_s > now_s_ - kWindowS / 2;
  const double max_jitter_ns =
      std::min(kMaxQueueingSigmas * envelopes[sharper].sigma_ns, lowest_round_trip_.sigma / 2);
  if (is_refuted || (is_floor_hidden() && (!was_floor_hidden || excess_ns < max_jitter_ns)))
    filter_.transfer_excess(sharper, /*keeps_floor=*/true);
}

// With one direction at its floor, a ramp above the floor is a queue. Otherwise it is a symmetric
// change of the path, a wrong rate, or both.
void EnvelopeTracker::resolve_ramps() {
  const auto remove_insignificant_ramps = [&] {
    for (const Direction direction : kDirections) {
      if (filter_.has_ramp(direction) && !is_significant(filter_.compute_ramp(direction))) {
        filter_.remove_ramp(direction);
      }
    }
  };
  remove_insignificant_ramps();
  if (!has_ramp() || !is_confirmed()) return;
  const Measurement round_trip = filter_.compute_round_trip();
  const bool is_below_floor =
      round_trip.sigma < noise_ns_ &&
      round_trip.value < filter_.compute_floor_round_trip().value - noise_ns_;
  if (!has_two_way_excess() && !is_below_floor) return;
  filter_.equalize_ramps();
  remove_insignificant_ramps();
  if (has_ramp()) two_way_ramp_s_ = now_s_;
}

void EnvelopeTracker::resolve_excesses(const Window& window) {
  if (!has_excess()) no_excess_s_ = now_s_;
  // The start and the end of a ramp leak into the phase, more than the covariance shows.
  if (now_s_ - two_way_ramp_s_ < kRampMemoryS && has_two_way_excess() && is_confirmed()) {
    const double excess_ns =
        filter_.compute_round_trip().value - filter_.compute_floor_round_trip().value;
    if (std::abs(filter_.compute_asymmetry().value) < kMaxRampAsymmetry * std::abs(excess_ns))
      filter_.transfer_asymmetry();
  }
  if (!has_excess() || has_ramp()) return;
  const Measurement round_trip = filter_.compute_round_trip();
  double& lowest_ns = lowest_round_trip_.value;
  // No queue outlasts `floor_window_s`, so such an excess is a longer route. Without that key, a
  // queue of one direction may stand for any time over a declared floor.
  const bool is_jitter = is_floor_hidden() && round_trip.value - lowest_ns <
                                                  kMaxQueueingSigmas * lowest_round_trip_.sigma;
  if (!is_jitter && now_s_ - no_excess_s_ > path_.floor_window_s.value_or(kDefaultFloorWindowS)) {
    const double max_floor_ns =
        (path_.floor_window_s && !path_.cooling_allowance_ns) || has_two_way_excess()
            ? kInfinity
            : path_.min_round_trip_ns.value_or(kInfinity);
    lowest_ns = std::max(lowest_ns, std::min(max_floor_ns, round_trip.value));
    round_trips_ = {};
  }
  const bool is_longer =
      round_trip.value - estimate_floor().value > round_trip.sigma + compute_slack_ns(window);

  for (const Direction direction : kDirections) {
    if (!filter_.has_excess(direction)) continue;
    const Measurement excess = filter_.compute_excess(direction);
    if (!is_significant(excess)) {
      filter_.remove_excess(direction);
    } else if (is_confirmed() && (!is_longer || excess.value < 0)) {
      filter_.transfer_excess(direction, is_longer && filter_.has_excess(get_opposite(direction)));
      lowest_ns = std::min(lowest_ns, round_trip.value + kSignificantSigmas * round_trip.sigma);
    }
  }
  // Excesses that may be equal are most likely a symmetric route.
  const Measurement asymmetry = filter_.compute_asymmetry();
  if (!is_significant(asymmetry) && asymmetry.sigma > round_trip.sigma) filter_.equalize_excesses();
}

void EnvelopeTracker::restart_delay_model(Direction direction, const Envelope& envelope,
                                          const Window& window) {
  std::array<double, kMaxWindowSize> residuals_ns{};
  std::ranges::transform(window[direction], residuals_ns.begin(), [&](DelaySample sample) {
    return std::abs(sample.delay_ns - envelope.compute_delay(direction, sample.time_s));
  });
  directions_[direction].outlier_count = 0;
  directions_[direction].delay_model.initialize_weights(
      std::span(residuals_ns).first(window[direction].size()), kInitialNoiseFraction * noise_ns_,
      kMaxNoiseFraction * noise_ns_);
}

}  // namespace synctree::estimation
