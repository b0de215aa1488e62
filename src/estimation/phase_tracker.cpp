// The acquiring and tracking states of PhaseTracker.
#include "estimation/phase_tracker.hpp"

#include <cmath>

namespace synctree::estimation {
namespace {

/// Integer timestamps have a rounding error even if none is declared.
constexpr double kMinNoiseNs = 2;
/// The first sample limits the phase on one side only; no packet is delayed by 1000 s.
constexpr double kMaxDelayNs = 1e12;
/// A sample with more queueing says nothing, and its local timestamp may be the wrong one.
constexpr double kMaxQueueingNs = 5e8;
/// Gives the first polygon an area even if no frequency offset is declared.
constexpr double kMinOffsetPpb = 1e-3;
/// A window is complete just before the history would evict its first samples.
constexpr std::size_t kWindowSampleCount = SampleHistory::kCapacity - 10;
constexpr std::uint32_t kCheckSampleCount = 6;
/// Of a gap between samples, no more than this counts as observation of the route.
constexpr double kMaxCheckGapS = 3;
/// A checkpoint counts as confirmed after this long, by when a moving floor has shown itself.
constexpr double kMaxUnconfirmedS = 18;
/// A checkpoint that is this many times wider than the polygon is not worth confirming.
constexpr double kObsoleteWidthRatio = 4;
/// Replaces `kRefitFraction` while the floor margin is of a size that decides a lock.
constexpr double kMarginalRefitFraction = 0.025;
/// With a margin under this multiple of the sample error, samples at the floor are frequent.
constexpr double kSharpMarginFactor = 6;

}  // namespace

PhaseTracker::PhaseTracker(const LinkLimits& limits)
    : drift_(compute_relative_limits(limits), limits.excess_drift_ppb_per_s),
      limits_(drift_.compute_limits()),
      noise_ns_(std::max(limits.max_sample_error_ns, kMinNoiseNs) *
                (1 + limits_.max_offset_ppb * 1e-9)),
      envelopes_(limits_, noise_ns_),
      polygon_(limits_, {}),
      path_(limits, noise_ns_) {}

void PhaseTracker::add_sample(Direction direction, Sample sample) {
  if (is_phase_lost(sample.time_s)) reset_phase();
  switch (state_) {
    case State::kAcquiring:
      return acquire_sample(direction, sample);
    case State::kTracking:
      return track_sample(direction, sample);
    case State::kDiagnosing:
      return diagnose_sample(direction, sample);
  }
}

// A link that was observed only briefly knows less after a long gap than one exchange shows, and
// the checks for changes would take its rough floor for a learned one.
bool PhaseTracker::is_phase_lost(double time_s) const {
  return state_ != State::kAcquiring && time_s - now_s_ > kMaxGapS && floor_age_s_ < kWindowS &&
         compute_trusted_box(time_s).phase_ns.get_width() > path_.get_round_trip_ns().value_or(0);
}

void PhaseTracker::reset_phase() {
  // Without a phase, a queue on a shorter route can imitate the floor, so it is learned again. A
  // measured asymmetry cannot be.
  if (path_.is_symmetric()) {
    path_.save_floor();
    path_.reset();
    floor_age_s_ = 0;
  }
  state_ = State::kAcquiring;
  drift_.clear_phases();
  gates_ = {};
  possible_shift_ns_.reset();
  for (SampleHistory& history : history_) history.clear();
}

void PhaseTracker::acquire_sample(Direction direction, Sample sample) {
  if (sample.time_s > now_s_ + kWindowS) reset_phase();  // No line fits both sides of the gap.
  if (std::ranges::all_of(history_, &SampleHistory::empty)) {
    now_s_ = history_start_s_ = window_start_s_ = sample.time_s;
    restart_polygon(sample.time_s, get_sign(direction) * sample.delay_ns);
  }
  if (!polygon_.apply_sample(direction, sample, -noise_ns_)) {
    if (!gates_[direction].add_outlier()) return;
    count_oscillator_fault();
    return reset_phase();
  }
  now_s_ = std::max(now_s_, sample.time_s);
  history_[direction].add_sample(sample, 0, 0);
  if (has_enough_samples(get_window(history_, history_start_s_))) finish_acquisition();
}

void PhaseTracker::finish_acquisition() {
  const EnvelopeFit fit =
      fit_widest_envelopes(get_window(history_, history_start_s_), now_s_, noise_ns_);
  if (path_.get_floor().has_fallen(fit)) {
    ++route_change_count_;
    floor_age_s_ = 0;
    path_.reset();
  }
  path_.invalidate_floor(fit);
  envelopes_.restart_from(refine_fit(fit), history_);
  rebuild_polygon(fit);
  start_tracking();
}

void PhaseTracker::start_tracking() {
  state_ = State::kTracking;
  gap_end_s_ = tracking_start_s_ = check_s_ = checkpoint_s_ = window_fit_s_ =
      displacement_check_s_ = now_s_;
  older_filter_ = newer_filter_ = envelopes_.get_filter();
  confirmed_checkpoint_ =
      pending_checkpoint_ = {envelopes_.get_filter(), polygon_.compute_box(now_s_)};
  older_box_ = newer_box_ = pending_checkpoint_.box;
  gates_.fill(SampleGate(now_s_));
  unexcluded_shift_ns_ = {};
}

void PhaseTracker::track_sample(Direction direction, Sample sample) {
  const double lateness_s = history_start_s_ - sample.time_s;
  if (lateness_s > 0 && lateness_s < kMaxReorderingS) return;
  const double residual_ns =
      sample.delay_ns - envelopes_.get_filter().compute_envelope(direction, sample.time_s);
  if (residual_ns > kMaxQueueingNs) return;

  if (sample.time_s - now_s_ > kMaxGapS || unconfirmed_gap_s_) track_gap(sample.time_s);
  SampleGate& gate = gates_[direction];
  ResidualLimits limits{envelopes_.get_sigma_ns(direction), noise_ns_,
                        path_.get_max_unseen_delay_ns(direction)};
  // The cached deviation is too small after a gap.
  if (residual_ns < limits.get_least_likely_ns()) {
    limits.sigma_ns = envelopes_.compute_sigma(direction, sample.time_s);
  }
  if (limits.is_outlier(residual_ns)) {
    return handle_outlier(direction, sample, residual_ns);
  }
  record_sample(direction, sample);
  envelopes_.count_residual(direction, residual_ns);
  if (const std::optional<Sample> lowest = gate.add_sample(sample, residual_ns, limits)) {
    if (polygon_.apply_sample(direction, *lowest, path_.get_min_delays_ns()[direction])) {
      envelopes_.apply_sample(direction, *lowest, path_);
    } else if (gate.add_outlier()) {
      start_diagnosis(now_s_, Trigger::kEmptyPolygon);
      return diagnosis_.add_low_sample(direction, now_s_, residual_ns);
    }
  }
  if (++unchecked_count_ >= kCheckSampleCount && now_s_ - check_s_ >= kCheckPeriodS) {
    run_periodic_checks();
  }
}

void PhaseTracker::handle_outlier(Direction direction, Sample sample, double residual_ns) {
  if (unconfirmed_gap_s_) {
    // An oscillator may have failed at any time in the gap, so one outlier is enough.
    possible_shift_ns_ = Interval{}.shift(get_sign(direction) * residual_ns);
  } else if (!gates_[direction].add_outlier()) {
    return;
  }
  start_diagnosis(sample.time_s, Trigger::kLowSamples);
  diagnosis_.add_low_sample(direction, now_s_, residual_ns);
  record_sample(direction, sample);
}

// After a gap the filter is uncertain enough to take a fallen floor for a shift of the phase.
void PhaseTracker::track_gap(double time_s) {
  if (time_s - now_s_ > kMaxGapS) {
    unconfirmed_gap_s_ = unconfirmed_gap_s_.value_or(now_s_);
    gap_end_s_ = time_s;
    for (SampleGate& gate : gates_) gate.reset_confirmation_count();
  } else if (std::ranges::all_of(gates_, &SampleGate::is_confirmed)) {
    unconfirmed_gap_s_.reset();
  }
}

void PhaseTracker::record_sample(Direction direction, Sample sample) {
  now_s_ = std::max(now_s_, sample.time_s);
  // A floor margin shrinks fastest if the history can keep several low samples of one slot.
  const double slot_s = is_young() || state_ == State::kDiagnosing ? 0 : kMaxSlotS;
  const double rate_ppb = envelopes_.get_filter().compute_trend(now_s_).rate_ppb;
  history_[direction].add_sample(sample, slot_s, get_sign(direction) * rate_ppb);
}

void PhaseTracker::run_periodic_checks() {
  floor_age_s_ += std::min(now_s_ - check_s_, kMaxCheckGapS);
  check_s_ = now_s_;
  unchecked_count_ = 0;
  older_box_ = std::exchange(newer_box_, polygon_.compute_box(now_s_));
  if (now_s_ - checkpoint_s_ >= kCheckpointPeriodS) save_checkpoint();
  check_drift();
  check_unconfirmed_envelopes();
  if (state_ != State::kTracking) return;
  const bool is_resolved = path_.get_margin_ns() < noise_ns_ && !is_young();
  const double age_s = std::min(floor_age_s_, now_s_ - history_start_s_);
  const double fraction = path_.can_pair_samples() ? kMarginalRefitFraction : kRefitFraction;
  if (is_window_complete() || (!is_resolved && now_s_ - window_fit_s_ >= fraction * age_s)) {
    refit_window();
  }
}

void PhaseTracker::save_checkpoint() {
  const PhaseBox box = polygon_.compute_box(now_s_);
  if (path_.get_margin_ns() >= kSharpMarginFactor * noise_ns_ ||
      now_s_ - get_common_confirmation_s() >= kWindowS) {
    envelopes_.correct_with_box(box, path_);
  }
  const double due_s = pending_checkpoint_.box.time_s + kCheckpointPeriodS;
  const bool is_confirmed = std::ranges::all_of(gates_, [&](const SampleGate& gate) {
    return gate.get_confirmation_s() > due_s && gate.is_confirmed();
  });
  const bool is_accepted = is_confirmed || now_s_ > due_s + kMaxUnconfirmedS;
  if (is_accepted) confirmed_checkpoint_ = pending_checkpoint_;
  // Until both floors are seen after a gap, a replacement delays the confirmation or its timeout.
  const bool is_obsolete =
      !unconfirmed_gap_s_ && get_common_confirmation_s() >= gap_end_s_ &&
      kObsoleteWidthRatio * box.phase_ns.get_width() < pending_checkpoint_.box.phase_ns.get_width();
  if (is_accepted || is_obsolete) {
    pending_checkpoint_ = {envelopes_.get_filter(), box};
    for (SampleGate& gate : gates_) gate.reset_confirmation_count();
  }
  checkpoint_s_ = now_s_;
  older_filter_ = std::exchange(newer_filter_, envelopes_.get_filter());
}

void PhaseTracker::refit_window() {
  const Window window = get_window(history_, window_start_s_);
  if (!has_enough_samples(window)) return;
  window_fit_s_ = now_s_;
  const EnvelopeFilter& filter = envelopes_.get_filter();
  const EnvelopeFit fit = fit_widest_envelopes(window, now_s_, noise_ns_);
  if (path_.get_floor().has_fallen(fit)) return start_diagnosis(now_s_, Trigger::kLowSamples);
  if (check_recent_windows()) return;
  envelopes_.correct_with_fit(refine_fit(fit), history_, path_, is_young());
  if (is_young()) return learn_floor(fit);
  const EnvelopeFit curved = fit_envelopes(window, filter.compute_trend(now_s_), noise_ns_);
  learn_floor(curved.get_round_trip_ns() > fit.get_round_trip_ns() ? curved : fit);
}

void PhaseTracker::learn_floor(const EnvelopeFit& fit) {
  const bool is_complete = is_window_complete();
  if (is_complete) window_start_s_ = std::nextafter(now_s_, now_s_ + 1);
  if (!path_.can_learn_from(fit) || !is_round_trip_measured(get_window(history_, fit.start_s), fit))
    return;
  path_.learn_tail_shape(envelopes_.get_tails());
  const double previous_margin_ns = path_.get_margin_ns();
  if (is_complete) {
    path_.add_window(fit);
    envelopes_.correct_with_floor(fit, path_);
  } else {
    path_.preview_window(fit);
  }
  const bool has_narrowed = path_.get_margin_ns() < previous_margin_ns - noise_ns_;
  if ((has_narrowed && !replay_history(fit.start_s)) || !apply_paired_samples()) {
    start_diagnosis(now_s_, Trigger::kEmptyPolygon);
  }
}

// The floor's margin is that of the coarser direction, whose queueing can move the phase one way
// only. The other end of the interval needs no more than the sharper direction's margin.
bool PhaseTracker::apply_paired_samples() {
  if (!path_.can_pair_samples()) return true;
  const Window window = get_window(history_, std::max(history_start_s_, now_s_ - kWindowS));
  if (!has_enough_samples(window)) return true;
  const EnvelopeFit fit = fit_widest_envelopes(window, now_s_, noise_ns_);
  const Direction coarser = fit.get_coarser_direction();
  const Envelope& sharper = fit.envelopes[get_opposite(coarser)];
  const double floor_ns =
      sharper.delay_ns - sharper.margin_ns - 2 * fit.compute_max_curvature(limits_);
  const Interval contact_s = find_dense_contact_period(window, fit, get_opposite(coarser));
  return std::ranges::all_of(window[coarser], [&](Sample sample) {
    if (!contact_s.contains(sample.time_s)) return true;
    const double round_trip_ns = fit.trend.detrend_delay(coarser, sample) + floor_ns;
    return polygon_.apply_sample(coarser, sample,
                                 path_.compute_paired_min_delay(coarser, round_trip_ns));
  });
}

void PhaseTracker::restart_polygon(double time_s, double phase_ns) {
  phase_start_s_ = now_s_;
  const double max_rate_ppb = std::max(
      limits_.max_offset_ppb, oscillator_fault_count_ > 0 ? kMaxFaultyRatePpb : kMinOffsetPpb);
  polygon_ = PhasePolygon(
      limits_,
      {time_s, Interval{phase_ns, phase_ns}.widen(kMaxDelayNs), {-max_rate_ppb, max_rate_ppb}});
}

void PhaseTracker::rebuild_polygon(const EnvelopeFit& fit) {
  path_.revoke_verification();  // The phase that verified it is discarded.
  if (!path_.get_round_trip_ns()) path_.preview_window(fit);
  restart_polygon(fit.start_s, fit.get_center_ns());
  replay_history(fit.start_s);
}

bool PhaseTracker::replay_history(double start_s) {
  return polygon_.apply_window(get_window(history_, start_s), path_.get_min_delays_ns());
}

bool PhaseTracker::is_window_complete() const {
  return now_s_ - window_start_s_ >= SampleHistory::kMinSpanS &&
         std::ranges::any_of(history_, [&](const SampleHistory& history) {
           return history.has_samples_since(window_start_s_, kWindowSampleCount);
         });
}

EnvelopeFit PhaseTracker::refine_fit(const EnvelopeFit& fit) const {
  const Interval rate_range_ppb =
      polygon_.compute_box(fit.start_s).rate_ppb.widen(limits_.max_wander_ppb);
  return refine_rate(get_window(history_, fit.start_s), fit, rate_range_ppb, noise_ns_);
}

}  // namespace synctree::estimation
