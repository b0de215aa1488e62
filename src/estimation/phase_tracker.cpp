#include "estimation/phase_tracker.hpp"

#include <cmath>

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
constexpr double kSlotFraction = 1.0 / 40;
constexpr double kMaxSlotS = 0.33;
/// The length of a floor window, which the history must be able to hold.
constexpr double kWindowS = 24;

/// A sample within this many standard deviations of the envelope confirms it.
constexpr double kConfirmationSigmas = 3;
/// A sample further below the envelope, after the floor's margin, is an outlier.
constexpr double kOutlierSigmas = 6;
constexpr std::uint8_t kProbationCount = 6;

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
  PhaseBox box = polygon_.compute_box(time_s);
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
  box.phase_ns = box.phase_ns.compute_hull({compute_limit(kDownstream), compute_limit(kUpstream)});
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
    now_s_ = history_start_s_ = sample.time_s;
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
  const EnvelopeFit fit =
      fit_envelopes_and_rate(get_window(history_, history_start_s_), now_s_, noise_ns_);
  window_start_s_ = history_start_s_;
  rebuild_polygon(fit);
  start_filter(fit);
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
    return start_diagnosis(now_s_);
  }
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
    checkpoint_s_ = now_s_;
    older_checkpoint_ = newer_checkpoint_;
    newer_checkpoint_ = {filter_, polygon_.compute_box(now_s_)};
  }
  if (now_s_ - displacement_check_s_ >= kDisplacementCheckPeriodS) check_unconfirmed_envelopes();
  const bool is_resolved =
      path_.get_margin_ns() < noise_ns_ && now_s_ - history_start_s_ > kWindowS;
  const double age_s = std::min(floor_age_s_, now_s_ - history_start_s_);
  if (now_s_ - window_start_s_ >= kWindowS ||
      (!is_resolved && now_s_ - floor_fit_s_ >= kRefitFraction * age_s)) {
    learn_floor();
  }
}

void PhaseTracker::learn_floor() {
  const Window window = get_window(history_, window_start_s_);
  if (!has_enough_samples(window)) return;
  floor_fit_s_ = now_s_;
  EnvelopeFit fit = fit_envelopes_and_rate(window, now_s_, noise_ns_);
  if (path_.get_floor().is_above(fit)) {
    // Drift within the window also lowers the round trip of a linear fit.
    EnvelopeFit widest = fit_envelopes(window, {now_s_, fit_rate(window, {1, 1})}, noise_ns_);
    const double length_s = now_s_ - fit.start_s;
    widest.envelopes[kUpstream].delay_ns +=
        (limits_.max_drift_ppb_per_s * length_s / 8 + limits_.max_wander_ppb / 2) * length_s;
    if (path_.get_floor().is_above(widest)) return start_diagnosis(now_s_);
  }
  const bool is_sharper = std::ranges::any_of(kDirections, [&](Direction direction) {
    return fit.envelopes[direction].margin_ns < start_margins_ns_[direction] / 2;
  });
  if (is_sharper && now_s_ - history_start_s_ < 2 * kWindowS) {
    start_filter(fit);
    start_tracking();
  } else if (now_s_ - history_start_s_ > kWindowS) {
    const EnvelopeFit curved = fit_envelopes(window, filter_.compute_trend(now_s_), noise_ns_);
    if (curved.get_round_trip_ns() > fit.get_round_trip_ns()) fit = curved;
  }
  const double previous_margin_ns = path_.get_margin_ns();
  if (now_s_ - window_start_s_ >= kWindowS) {
    if (!path_.get_floor().is_above(fit)) path_.add_window(fit);
    window_start_s_ = std::nextafter(now_s_, now_s_ + 1);
  } else if (!path_.get_floor().is_above(fit)) {
    path_.preview_window(fit);
  }
  if (path_.get_margin_ns() < previous_margin_ns - noise_ns_ && !replay_history(fit.start_s)) {
    start_diagnosis(now_s_);
  }
}

void PhaseTracker::check_unconfirmed_envelopes() {
  displacement_check_s_ = now_s_;
  const Direction stalest =
      directions_[kUpstream].confirmation_s < directions_[kDownstream].confirmation_s ? kUpstream
                                                                                      : kDownstream;
  const double earlier_s = directions_[stalest].confirmation_s;
  const double later_s = directions_[get_opposite(stalest)].confirmation_s;
  possible_shift_ns_.reset();
  if (now_s_ - later_s >= kSuspicionDelayS) {
    possible_shift_ns_ = find_possible_phase_shift(collect_evidence(later_s + kMaxSlotS));
  }
  const ChangeEvidence evidence = collect_evidence(earlier_s + kMaxSlotS);
  if (now_s_ - earlier_s < kRaisedFloorDelayS || !has_raised_floor(evidence, stalest)) return;
  const std::optional<Change> change = classify_change(evidence);
  if (change && change->kind == ChangeKind::kRoute && path_.get_floor().is_below(change->fit)) {
    apply_change(*change);
  }
}

void PhaseTracker::start_diagnosis(double onset_s) {
  if (state_ == State::kTracking) {
    filter_ = older_checkpoint_.filter;
    polygon_ = PhasePolygon(limits_, older_checkpoint_.box);
  }
  state_ = State::kDiagnosing;
  now_s_ = history_start_s_ = review_s_ = onset_s;
  for (SampleHistory& history : history_) history.clear();
}

void PhaseTracker::diagnose_sample(Direction direction, Sample sample) {
  if (sample.time_s < history_start_s_ - kMaxReorderingS) start_diagnosis(sample.time_s);
  if (sample.time_s < history_start_s_) return;
  record_sample(direction, sample);
  const double elapsed_s = now_s_ - history_start_s_;
  const double period_s =
      std::clamp(kRefitFraction * elapsed_s, kReviewPeriodS, kDisplacementCheckPeriodS);
  if (std::abs(now_s_ - review_s_) < period_s) return;
  review_s_ = now_s_;
  const ChangeEvidence evidence = collect_evidence(history_start_s_);
  if (const std::optional<Change> change = classify_change(evidence)) return apply_change(*change);
  if (possible_shift_ns_ || elapsed_s >= kSuspicionDelayS / 2) {
    possible_shift_ns_ = find_possible_phase_shift(evidence);
  }
}

void PhaseTracker::apply_change(const Change& change) {
  const EnvelopeFit& fit = change.fit;
  history_start_s_ = window_start_s_ = fit.start_s;
  possible_shift_ns_.reset();
  if (change.kind == ChangeKind::kRoute) {
    ++route_change_count_;
    change_route(fit);
  } else {
    // A wide polygon can absorb a step. The step is a fault if the limits do not allow it.
    const double reach_ns = polygon_.compute_box(now_s_).phase_ns.get_width() -
                            older_checkpoint_.box.phase_ns.get_width();
    const bool is_step = change.kind == ChangeKind::kOscillator &&
                         std::abs(fit.get_center_ns() - filter_.compute_center(now_s_)) > reach_ns;
    if (is_step || !replay_history(fit.start_s)) {
      ++oscillator_fault_count_;
      rebuild_polygon(fit);
    }
    start_filter(fit);
  }
  start_tracking();
}

void PhaseTracker::change_route(const EnvelopeFit& fit) {
  const bool was_established =
      floor_age_s_ >= kMinRouteAgeS || route_change_count_ > 1 || path_.get_floor().is_below(fit);
  floor_age_s_ = now_s_ - fit.start_s;
  if (was_established) {
    const Interval range_ns = polygon_.compute_box(now_s_).phase_ns;
    path_.change_route(fit, {range_ns.clamp(compute_filter_phase(now_s_)), range_ns});
    filter_.move_envelopes(fit);
    if (replay_history(fit.start_s)) return;
    ++oscillator_fault_count_;
  }
  path_.reset();
  rebuild_polygon(fit);
  start_filter(fit);
}

void PhaseTracker::start_filter(const EnvelopeFit& fit) {
  filter_ = EnvelopeFilter(limits_, fit);
  const Window window = get_window(history_, fit.start_s);
  for (const Direction direction : kDirections) {
    const Envelope& envelope = fit.envelopes[direction];
    boost::container::static_vector<double, SampleHistory::kCapacity> residuals_ns;
    for (const Sample sample : window[direction]) {
      residuals_ns.push_back(fit.trend.detrend_delay(direction, sample) - envelope.delay_ns);
    }
    delay_models_[direction].initialize({residuals_ns.data(), residuals_ns.size()},
                                        std::max(noise_ns_ / 6, envelope.margin_ns / 200));
    start_margins_ns_[direction] = envelope.margin_ns;
  }
}

void PhaseTracker::start_tracking() {
  state_ = State::kTracking;
  review_s_ = checkpoint_s_ = floor_fit_s_ = displacement_check_s_ = now_s_;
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
  if (path_.get_floor().is_above(fit)) {
    ++route_change_count_;
    floor_age_s_ = 0;
    path_.reset();
  }
  path_.preview_window(fit);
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

ChangeEvidence PhaseTracker::collect_evidence(double onset_s) const {
  return {history_, filter_, path_.get_floor(), onset_s, now_s_, noise_ns_};
}

double PhaseTracker::compute_filter_phase(double time_s) const {
  return filter_.compute_center(time_s) + path_.compute_asymmetry(filter_.get_half_round_trip_ns());
}

}  // namespace synctree::estimation
