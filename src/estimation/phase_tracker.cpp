#include "estimation/phase_tracker.hpp"

#include <cmath>
#include <utility>

namespace synctree::estimation {
namespace {

/// Integer timestamps have a rounding error even if none is declared.
constexpr double kMinNoiseNs = 2;
/// The first sample limits the phase on one side only; no packet is delayed by 1000 s.
constexpr double kMaxDelayNs = 1e12;
constexpr double kMaxReorderingS = 2.5;

/// The filter and the polygon take the lowest of this many samples; the rest add little.
constexpr double kGroupSize = 4;
/// History slots grow with the history's age, so that a young history keeps every sample.
constexpr double kSlotFraction = 1.0 / 20;
constexpr double kMaxSlotS = 0.33;
/// The length of a floor window, which the history must be able to hold.
constexpr double kWindowS = 24;
constexpr std::size_t kWindowSampleCount = 70;

/// A sample within this many standard deviations of the envelope confirms it.
constexpr double kConfirmationSigmas = 3;
/// A sample further below the envelope, after the floor's margin, is an outlier.
constexpr double kOutlierSigmas = 6;
constexpr double kClampSigmas = 4;
constexpr std::uint8_t kProbationCount = 10;

/// A fit restarts the filter if one envelope's tolerance is under this many of the filter's
/// standard deviations, unless the other envelope would lose more than `kMaxRestartLoss` times.
constexpr double kRestartSigmas = 2.5;
constexpr double kMaxRestartLoss = 4;

constexpr double kFloorSigmaFraction = 0.03;
constexpr double kFloorBias = 1;
constexpr double kMaxNoiseFraction = 0.06;
constexpr double kFaultMemoryS = 60;
constexpr double kReviewPeriodS = 0.2;
constexpr std::uint32_t kReviewSampleCount = 6;
constexpr double kCheckpointPeriodS = 2;
/// The floor is fitted again when its age has grown by this fraction.
constexpr double kRefitFraction = 0.08;
/// A floor that falls at a lower age was a queue at start-up, not an earlier route.
constexpr double kMinRouteAgeS = 16;
/// Without confirmation for this long, the interval covers a possible oscillator fault.
constexpr double kSuspicionDelayS = 3;
/// Without confirmation for this long, a sharp higher floor is a new route.
constexpr double kRaisedFloorDelayS = 8;
constexpr double kDisplacementCheckPeriodS = 1;

}  // namespace

PhaseTracker::PhaseTracker(const LinkLimits& limits)
    : limits_(compute_relative_limits(limits)),
      noise_ns_(std::max(limits.max_sample_error_ns, kMinNoiseNs) *
                (1 + limits_.max_offset_ppb * 1e-9)),
      polygon_(limits_, {}),
      path_(limits, noise_ns_) {}

void PhaseTracker::add_sample(Direction direction, Sample sample) {
  now_s_ =
      sample.time_s < now_s_ - kMaxReorderingS ? sample.time_s : std::max(now_s_, sample.time_s);
  ++unreviewed_count_;
  switch (state_) {
    case State::kAcquiring:
      return acquire_sample(direction, sample);
    case State::kTracking:
      return track_sample(direction, sample);
    case State::kDiagnosing:
      return diagnose_sample(direction, sample);
  }
}

void PhaseTracker::reset_phase() {
  state_ = State::kAcquiring;
  directions_ = {};
  possible_shift_ns_.reset();
  for (SampleHistory& history : history_) history.clear();
}

std::optional<PhaseEstimate> PhaseTracker::compute_phase(double time_s) const {
  if (!directions_[kDownstream].has_sample || !directions_[kUpstream].has_sample) return {};
  PhaseBox box = compute_trusted_box(time_s);
  if (state_ == State::kAcquiring) {
    return PhaseEstimate{box.phase_ns.get_midpoint(), box.rate_ppb.clamp(0), box};
  }
  // A change too small to empty the polygon can still cut the truth off it. So the interval is
  // never narrower than samples on both estimated envelopes would make it.
  const double phase_ns = compute_filter_phase(time_s);
  const auto compute_limit = [&](Direction direction) {
    return get_sign(direction) * (filter_.compute_envelope(direction, time_s) -
                                  path_.get_min_delay_ns(direction) - noise_ns_ / 4);
  };
  const Interval narrowest_ns{compute_limit(kDownstream), compute_limit(kUpstream)};
  const double least_width_ns = path_.get_least_width_ns();
  box.phase_ns = box.phase_ns.widen(std::max(least_width_ns - box.phase_ns.get_width(), 0.0))
                     .compute_hull(narrowest_ns);
  PhaseEstimate estimate{box.phase_ns.clamp(phase_ns),
                         box.rate_ppb.clamp(filter_.compute_trend(time_s).rate_ppb), box};
  if (possible_shift_ns_) {
    // A frequency fault keeps growing until the next check, hence the factor.
    const Interval shift_ns{2 * possible_shift_ns_->low, 2 * possible_shift_ns_->high};
    estimate.box.phase_ns = box.phase_ns + shift_ns.compute_hull({0, 0});
  }
  return estimate;
}

std::optional<double> PhaseTracker::get_round_trip_floor_ns() const {
  const std::optional<Interval>& range_ns = path_.get_floor().get_range_ns();
  if (!range_ns) return {};
  return range_ns->high;
}

void PhaseTracker::acquire_sample(Direction direction, Sample sample) {
  if (!directions_[kDownstream].has_sample && !directions_[kUpstream].has_sample) {
    now_s_ = history_start_s_ = window_start_s_ = sample.time_s;
    start_polygon(direction, sample);
  }
  DirectionState& state = directions_[direction];
  if (!polygon_.apply_sample(direction, sample, -noise_ns_)) {
    if (state.probation_count++ == 0) return;
    ++oscillator_fault_count_;
    return reset_phase();
  }
  state.has_sample = true;
  history_[direction].add_sample(sample, 0, 0);
  if (has_enough_samples(get_window(history_, history_start_s_))) finish_acquisition();
}

void PhaseTracker::finish_acquisition() {
  const Window window = get_window(history_, history_start_s_);
  const EnvelopeFit fit = fit_widest_envelopes(window, now_s_, noise_ns_);
  if (has_floor_fallen(fit)) {
    ++route_change_count_;
    floor_age_s_ = 0;
    path_.reset();
  }
  start_filter(refine_rate(window, fit, compute_rate_range(), noise_ns_));
  rebuild_polygon(fit);
  start_tracking();
}

void PhaseTracker::track_sample(Direction direction, Sample sample) {
  if (sample.time_s < history_start_s_ && sample.time_s > history_start_s_ - kMaxReorderingS)
    return;
  DirectionState& state = directions_[direction];
  const double residual_ns = sample.delay_ns - filter_.compute_envelope(direction, sample.time_s);
  const double allowance_ns = noise_ns_ + path_.get_margin_ns() / 2;
  if (residual_ns < -allowance_ns) {
    update_sigma(direction);
    if (residual_ns < -allowance_ns - kOutlierSigmas * state.sigma_ns) {
      return handle_outlier(direction, sample);
    }
  }
  if (residual_ns < kConfirmationSigmas * state.sigma_ns + noise_ns_) {
    state.confirmation_s = now_s_;
    if (state.probation_count > 0) --state.probation_count;
  }
  record_sample(direction, sample);
  // A single sample that is almost an outlier must not drag the polygon or the filter.
  const double excess_ns = -residual_ns - kClampSigmas * state.sigma_ns - path_.get_margin_ns() / 2;
  if (excess_ns > 0 && std::abs(now_s_ - std::exchange(state.clamp_s, now_s_)) > kSuspicionDelayS)
    sample.delay_ns += excess_ns;
  if (state.group_size++ == 0 || residual_ns < state.group_residual_ns) {
    state.group_lowest = sample;
    state.group_residual_ns = residual_ns;
  }
  if (state.group_size >= kGroupSize) apply_group(direction);
  if (state_ == State::kTracking && unreviewed_count_ >= kReviewSampleCount &&
      std::abs(now_s_ - review_s_) >= kReviewPeriodS) {
    review_tracking();
  }
}

void PhaseTracker::record_sample(Direction direction, Sample sample) {
  const double slot_s = std::min(kSlotFraction * (now_s_ - history_start_s_), kMaxSlotS);
  history_[direction].add_sample(sample, slot_s,
                                 get_sign(direction) * filter_.compute_trend(now_s_).rate_ppb);
}

void PhaseTracker::apply_group(Direction direction) {
  DirectionState& state = directions_[direction];
  state.group_size = 0;
  if (!polygon_.apply_sample(direction, state.group_lowest, path_.get_min_delay_ns(direction))) {
    was_polygon_contradicted_ = state.probation_count > 0;
    return handle_outlier(direction, state.group_lowest);
  }
  delay_models_[direction].set_max_noise(noise_ns_ / 3 + kMaxNoiseFraction * path_.get_margin_ns());
  tails_[direction].add_residual(state.group_residual_ns);
  filter_.apply_sample(direction, state.group_lowest, delay_models_[direction]);
  update_sigma(direction);
}

void PhaseTracker::handle_outlier(Direction direction, Sample sample) {
  if (directions_[direction].probation_count > 0) return start_diagnosis(sample.time_s);
  directions_[direction].probation_count = kProbationCount;
}

void PhaseTracker::update_sigma(Direction direction) {
  directions_[direction].sigma_ns = std::sqrt(filter_.compute_envelope_variance(direction, now_s_) +
                                              delay_models_[direction].get_noise_variance());
}

void PhaseTracker::review_tracking() {
  floor_age_s_ += std::clamp(now_s_ - review_s_, 0.0, kSuspicionDelayS);
  review_s_ = now_s_;
  unreviewed_count_ = 0;
  if (now_s_ - checkpoint_s_ >= kCheckpointPeriodS) {
    tie_filter_to_polygon();
    if (get_common_confirmation_s() > checkpoint_s_) confirmed_filter_ = older_checkpoint_.filter;
    checkpoint_s_ = now_s_;
    older_checkpoint_ = newer_checkpoint_;
    newer_checkpoint_ = {filter_, polygon_.compute_box(now_s_)};
  }
  if (now_s_ - displacement_check_s_ >= kDisplacementCheckPeriodS) check_unconfirmed_envelopes();
  const bool is_resolved =
      path_.get_margin_ns() < noise_ns_ && now_s_ - history_start_s_ > kWindowS;
  const double age_s = std::min(floor_age_s_, now_s_ - history_start_s_);
  if (is_window_complete() || (!is_resolved && now_s_ - floor_fit_s_ >= kRefitFraction * age_s)) {
    learn_floor();
  }
}

void PhaseTracker::learn_floor() {
  const Window window = get_window(history_, window_start_s_);
  if (!has_enough_samples(window)) return;
  floor_fit_s_ = now_s_;
  EnvelopeFit fit = fit_widest_envelopes(window, now_s_, noise_ns_);
  if (has_floor_fallen(fit)) return start_diagnosis(now_s_);
  if (path_.get_floor().is_below(fit) && get_common_confirmation_s() > (fit.start_s + now_s_) / 2 &&
      2 * filter_.get_half_round_trip_ns() > fit.get_round_trip_ns() - fit.get_tolerance_ns()) {
    // The route changed while the filter was stopped.
    return apply_change({ChangeKind::kRoute, fit});
  }
  correct_filter(window, refine_rate(window, fit, compute_rate_range(), noise_ns_));
  if (now_s_ - history_start_s_ > kWindowS) {
    const EnvelopeFit curved = fit_envelopes(window, filter_.compute_trend(now_s_), noise_ns_);
    if (curved.get_round_trip_ns() > fit.get_round_trip_ns()) fit = curved;
  }
  const bool is_complete = is_window_complete();

  if (is_complete) window_start_s_ = std::nextafter(now_s_, now_s_ + 1);
  if (path_.get_floor().is_above(fit)) return;
  path_.learn_tail_shape(tails_);
  const double previous_margin_ns = path_.get_margin_ns();
  if (is_complete) {
    path_.add_window(fit);
    tie_filter_to_floor(fit);
  } else {
    path_.preview_window(fit);
  }
  if (path_.get_margin_ns() < previous_margin_ns - noise_ns_ && !replay_history(fit.start_s)) {
    was_polygon_contradicted_ = true;
    start_diagnosis(now_s_);
  }
}

// Moment matching can settle on a wrong rate while samples near the floor are rare.
void PhaseTracker::tie_filter_to_polygon() {
  if (path_.get_margin_ns() < kOutlierSigmas * noise_ns_ &&
      now_s_ - get_common_confirmation_s() < kWindowS)
    return;
  const PhaseBox box = polygon_.compute_box(now_s_);
  // A polygon that a fault has squeezed must not pull the filter away from the samples.
  const double slack_ppb =
      limits_.max_wander_ppb + std::sqrt(limits_.max_drift_ppb_per_s * box.phase_ns.get_width());
  filter_.constrain_rate(box.rate_ppb.widen(slack_ppb));
  if (!box.phase_ns.widen(box.phase_ns.get_width() / 4 + 2 * noise_ns_)
           .contains(compute_filter_phase(now_s_))) {
    center_filter_in_polygon();
  }
}

void PhaseTracker::center_filter_in_polygon() {
  const Interval phase_ns = polygon_.compute_box(now_s_).phase_ns;
  const double half_round_trip_ns = get_round_trip_floor_ns().value_or(0) / 2;
  const double center_ns = phase_ns.get_midpoint() - path_.compute_asymmetry(half_round_trip_ns);
  EnvelopeFit fit{filter_.compute_trend(now_s_), now_s_};
  for (const Direction direction : kDirections) {
    fit.envelopes[direction].delay_ns = half_round_trip_ns + get_sign(direction) * center_ns;
    fit.envelopes[direction].margin_ns = kOutlierSigmas * phase_ns.get_width();
  }
  filter_.move_envelopes(fit);
}

// A learned delay model can explain any gap between the envelopes and the samples.
void PhaseTracker::tie_filter_to_floor(const EnvelopeFit& fit) {
  const std::optional<double> floor_ns = get_round_trip_floor_ns();
  if (!floor_ns) return;
  const double sigma_ns = kFloorSigmaFraction * path_.get_margin_ns();
  const double round_trip_ns = 2 * filter_.get_half_round_trip_ns();
  // Timestamp noise puts the lowest round trip below the floor.
  const Interval likely_ns{
      *floor_ns - kFloorBias * sigma_ns,
      *floor_ns + noise_ns_ +
          std::min(filter_.get_noise_scale(), 1.0) * fit.compute_max_curvature(limits_) / 2};
  if (likely_ns.contains(round_trip_ns)) return;
  const double scale = (sigma_ns + kMinNoiseNs) / fit.get_margin_ns();
  filter_.measure_round_trip(
      likely_ns.clamp(round_trip_ns),
      {scale * fit.envelopes[kDownstream].margin_ns, scale * fit.envelopes[kUpstream].margin_ns});
}

bool PhaseTracker::is_window_complete() const {
  const Window window = get_window(history_, window_start_s_);
  return std::max(window[kDownstream].size(), window[kUpstream].size()) >= kWindowSampleCount;
}

// Drift within the window also lowers the round trip of a linear fit.
bool PhaseTracker::has_floor_fallen(EnvelopeFit fit) const {
  fit.envelopes[kUpstream].delay_ns += fit.compute_max_curvature(limits_);
  return path_.get_floor().is_above(fit);
}

// A filter that started inside a burst converges slowly, and may settle below an envelope.
void PhaseTracker::correct_filter(const Window& window, const EnvelopeFit& fit) {
  const std::optional<Interval>& floor_ns = path_.get_floor().get_range_ns();
  const double round_trip_ns = 2 * filter_.get_half_round_trip_ns();
  if (!floor_ns || !Interval{floor_ns->low, std::max(floor_ns->high, round_trip_ns)}
                        .widen(2 * noise_ns_)
                        .contains(fit.get_round_trip_ns()))
    return;
  const bool is_doubtful =
      now_s_ - history_start_s_ < kWindowS || round_trip_ns < floor_ns->low - noise_ns_;
  const double slack_ns = noise_ns_ / 2 + fit.compute_max_curvature(limits_);
  bool is_better = false;
  std::optional<Direction> worse;
  for (const Direction direction : kDirections) {
    const double tolerance_ns = fit.envelopes[direction].get_tolerance_ns();
    const double displacement_ns = std::abs(filter_.compute_displacement(fit, direction));
    double error_ns = kRestartSigmas * directions_[direction].sigma_ns;
    if (is_doubtful && displacement_ns > tolerance_ns)
      error_ns = std::max(error_ns, displacement_ns);
    if (tolerance_ns > kMaxRestartLoss * error_ns) worse = direction;
    is_better |= error_ns > tolerance_ns + slack_ns;
  }
  if (!is_better) return;
  if (worse) {
    const Direction better = get_opposite(*worse);
    const EnvelopeFit level = fit_envelopes(window, filter_.compute_trend(now_s_), noise_ns_);
    filter_.move_envelope(level, better);
    start_delay_model(level, better);
  } else {
    start_filter(fit);
  }
  start_tracking();
}

void PhaseTracker::check_unconfirmed_envelopes() {
  displacement_check_s_ = now_s_;
  const Direction stalest =
      directions_[kUpstream].confirmation_s < directions_[kDownstream].confirmation_s ? kUpstream
                                                                                      : kDownstream;
  const double earlier_s = directions_[stalest].confirmation_s;
  const double later_s = directions_[get_opposite(stalest)].confirmation_s;
  if (now_s_ - later_s < kSuspicionDelayS) {
    possible_shift_ns_.reset();
  } else {
    ChangeEvidence recent = collect_evidence(later_s + kMaxSlotS);
    recent.is_change_certain = is_fault_suspected();
    possible_shift_ns_ = find_possible_phase_shift(recent);
    // Load and the filter's own error cause small displacements, which the interval covers.
    const Interval error_ns =
        polygon_.compute_box(now_s_).phase_ns.shift(-compute_filter_phase(now_s_));
    if (possible_shift_ns_ && !recent.is_change_certain &&
        error_ns.contains(possible_shift_ns_->low) && error_ns.contains(possible_shift_ns_->high)) {
      possible_shift_ns_.reset();
    }
  }
  const ChangeEvidence evidence = collect_evidence(earlier_s + kMaxSlotS);
  if (now_s_ - earlier_s < kRaisedFloorDelayS || !has_raised_floor(evidence, stalest)) return;
  const std::optional<Change> change = classify_change(evidence);
  if (change && change->kind == ChangeKind::kRoute && path_.get_floor().is_below(change->fit)) {
    apply_change(*change);
  }
}

void PhaseTracker::start_diagnosis(double onset_s) {
  if (state_ == State::kTracking) filter_ = older_checkpoint_.filter;
  state_ = State::kDiagnosing;
  did_outliers_start_diagnosis_ = !was_polygon_contradicted_;
  now_s_ = history_start_s_ = review_s_ = onset_s;
  for (SampleHistory& history : history_) history.clear();
}

void PhaseTracker::diagnose_sample(Direction direction, Sample sample) {
  if (sample.time_s < history_start_s_ - kMaxReorderingS) start_diagnosis(sample.time_s);
  if (sample.time_s < history_start_s_) return;
  record_sample(direction, sample);
  was_polygon_contradicted_ =
      was_polygon_contradicted_ ||
      !polygon_.apply_sample(direction, sample, path_.get_min_delay_ns(direction));
  const double elapsed_s = now_s_ - history_start_s_;
  const double period_s =
      std::clamp(kRefitFraction * elapsed_s, kReviewPeriodS, kDisplacementCheckPeriodS);
  if (std::abs(now_s_ - review_s_) < period_s) return;
  review_s_ = now_s_;
  const ChangeEvidence evidence = collect_evidence(history_start_s_);
  if (const std::optional<Change> change = classify_change(evidence)) return apply_change(*change);
  if (std::abs(now_s_ - get_common_confirmation_s()) >= kSuspicionDelayS) {
    possible_shift_ns_ = find_possible_phase_shift(evidence);
  }
}

void PhaseTracker::apply_change(const Change& change) {
  const EnvelopeFit& fit = change.fit;
  history_start_s_ = window_start_s_ = fit.start_s;
  possible_shift_ns_.reset();
  if (change.kind == ChangeKind::kMinor && was_polygon_contradicted_ &&
      did_outliers_start_diagnosis_) {
    // The outliers may have ended, as when a standing queue drains and fills again.
    polygon_ = PhasePolygon(limits_, older_checkpoint_.box);
    was_polygon_contradicted_ = !replay_history(fit.start_s);
  }
  if (change.kind == ChangeKind::kRoute) {
    ++route_change_count_;
    change_route(fit);
    window_start_s_ = now_s_;
  } else if (was_polygon_contradicted_ ||
             (change.kind == ChangeKind::kOscillator && is_beyond_limits(fit))) {
    ++oscillator_fault_count_;
    fault_s_ = now_s_;
    rebuild_polygon(fit);
    start_filter(fit);
  } else {
    if (change.kind == ChangeKind::kOscillator ||
        fit.get_tolerance_ns() < polygon_.compute_box(now_s_).phase_ns.get_width()) {
      start_filter(fit);
    } else {
      center_filter_in_polygon();
    }
    tie_filter_to_polygon();
  }
  start_tracking();
}

// A wide polygon can absorb a shift, so the shift is also measured from a settled filter.
bool PhaseTracker::is_beyond_limits(const EnvelopeFit& fit) const {
  const PhaseBox& held = older_checkpoint_.box;
  if (held.time_s - filter_start_s_ < kWindowS && oscillator_fault_count_ == 0) return false;
  const double elapsed_s = std::abs(now_s_ - std::min(held.time_s, get_common_confirmation_s()));
  const double reach_ns =
      (compute_trusted_box(now_s_).rate_ppb.get_width() + limits_.max_wander_ppb) * elapsed_s;
  const double shift_ns = std::min(std::abs(filter_.compute_displacement(fit, kDownstream)),
                                   std::abs(filter_.compute_displacement(fit, kUpstream)));
  return shift_ns > reach_ns + path_.get_floor().get_window_margin_ns() + 2 * noise_ns_;
}

void PhaseTracker::change_route(const EnvelopeFit& fit) {
  const bool was_established =
      floor_age_s_ >= kMinRouteAgeS || route_change_count_ > 1 || path_.get_floor().is_below(fit);
  floor_age_s_ = now_s_ - fit.start_s;
  if (was_established) {
    discard_unconfirmed_updates();
    polygon_ = PhasePolygon(limits_, compute_trusted_box(now_s_));
    const double phase_ns = compute_filter_phase(now_s_);
    const Interval range_ns = polygon_.compute_box(now_s_).phase_ns;
    path_.change_route(
        fit, {phase_ns, range_ns.compute_hull(Interval{phase_ns, phase_ns}.widen(noise_ns_))});
    const double variance = filter_.compute_envelope_variance(kUpstream, now_s_);
    filter_.move_envelopes(fit);
    if (path_.is_symmetric()) filter_.measure_center(phase_ns, variance + noise_ns_ * noise_ns_);
    for (const Direction direction : kDirections) start_delay_model(fit, direction);
    if (replay_history(fit.start_s)) return;
  }
  if (was_established && path_.is_symmetric() && path_.matches_first_route(fit)) {
    ++oscillator_fault_count_;  // A fault was taken for a route change, or hidden by one.
  } else {
    path_.reset();
  }
  rebuild_polygon(fit);
  start_filter(fit);
}

void PhaseTracker::start_filter(const EnvelopeFit& fit) {
  filter_ = EnvelopeFilter(limits_, fit);
  for (const Direction direction : kDirections) start_delay_model(fit, direction);
}

void PhaseTracker::start_delay_model(const EnvelopeFit& fit, Direction direction) {
  boost::container::static_vector<double, SampleHistory::kCapacity> residuals_ns;
  for (const Sample sample : history_[direction].get_samples_since(fit.start_s)) {
    residuals_ns.push_back(fit.trend.detrend_delay(direction, sample) -
                           fit.envelopes[direction].delay_ns);
  }
  tails_[direction] = {};
  delay_models_[direction].initialize({residuals_ns.data(), residuals_ns.size()},
                                      noise_ns_ / kOutlierSigmas);
}

void PhaseTracker::start_tracking() {
  state_ = State::kTracking;
  was_polygon_contradicted_ = false;
  filter_start_s_ = review_s_ = checkpoint_s_ = floor_fit_s_ = displacement_check_s_ = now_s_;
  confirmed_filter_ = filter_;
  older_checkpoint_ = newer_checkpoint_ = {filter_, polygon_.compute_box(now_s_)};
  for (const Direction direction : kDirections) {
    directions_[direction] = {.has_sample = true, .confirmation_s = now_s_};
    update_sigma(direction);
  }
}

void PhaseTracker::start_polygon(Direction direction, Sample sample) {
  // After a fault, the oscillator may be outside its declared frequency range.
  constexpr double kFaultyOffsetPpb = 1e7;
  const double max_rate_ppb =
      std::max(limits_.max_offset_ppb, oscillator_fault_count_ > 0 ? kFaultyOffsetPpb : 1e-3);
  const double phase_ns = get_sign(direction) * sample.delay_ns;
  polygon_ = PhasePolygon(limits_, {sample.time_s,
                                    Interval{phase_ns, phase_ns}.widen(kMaxDelayNs),
                                    {-max_rate_ppb, max_rate_ppb}});
}

void PhaseTracker::rebuild_polygon(const EnvelopeFit& fit) {
  if (!get_round_trip_floor_ns()) path_.preview_window(fit);
  start_polygon(kUpstream, {fit.start_s, fit.get_center_ns()});
  replay_history(fit.start_s);
}

bool PhaseTracker::replay_history(double start_s) {
  Window window = get_window(history_, start_s);
  bool is_consistent = true;
  while (!window[kDownstream].empty() || !window[kUpstream].empty()) {
    const bool is_upstream_next =
        window[kDownstream].empty() ||
        (!window[kUpstream].empty() && window[kUpstream][0].time_s < window[kDownstream][0].time_s);
    const Direction direction = is_upstream_next ? kUpstream : kDownstream;
    is_consistent &=
        polygon_.apply_sample(direction, window[direction][0], path_.get_min_delay_ns(direction));
    window[direction] = window[direction].subspan(1);
  }
  return is_consistent;
}

PhaseBox PhaseTracker::compute_trusted_box(double time_s) const {
  return state_ == State::kDiagnosing ? older_checkpoint_.box.extrapolate(time_s, limits_)
                                      : polygon_.compute_box(time_s);
}

Interval PhaseTracker::compute_rate_range() const {
  return polygon_.compute_box(window_start_s_).rate_ppb.widen(limits_.max_wander_ppb);
}

// The filter can follow one direction of a slow delay ramp, while the other is unconfirmed.
void PhaseTracker::discard_unconfirmed_updates() {
  const double variance = confirmed_filter_.compute_envelope_variance(kUpstream, now_s_);
  if (std::abs(filter_.compute_center(now_s_) - confirmed_filter_.compute_center(now_s_)) >
      kConfirmationSigmas * std::sqrt(variance)) {
    filter_ = confirmed_filter_;
  }
}

ChangeEvidence PhaseTracker::collect_evidence(double onset_s) const {
  return {history_,
          filter_,
          path_.get_floor(),
          onset_s,
          now_s_,
          noise_ns_,
          state_ == State::kDiagnosing,
          oscillator_fault_count_ > 0 && std::abs(onset_s - fault_s_) < kFaultMemoryS};
}

double PhaseTracker::compute_filter_phase(double time_s) const {
  return filter_.compute_center(time_s) + path_.compute_asymmetry(filter_.get_half_round_trip_ns());
}

}  // namespace synctree::estimation
