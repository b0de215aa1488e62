// How PhaseTracker notices, diagnoses and recovers from route changes and oscillator faults.
#include <cmath>

#include "estimation/phase_tracker.hpp"

namespace synctree::estimation {
namespace {

constexpr double kDisplacementCheckPeriodS = 1;
/// Without confirmation for this long, the interval covers a possible oscillator fault.
constexpr double kSuspicionDelayS = 3;
/// Without confirmation for this long, a sharp higher floor in one direction is a new route.
constexpr double kRaisedFloorDelayS = 8;
/// For this long after a fault, the oscillator may still be ramping.
constexpr double kFaultMemoryS = 60;
/// A ramp is measured once the held interval has grown by this much.
constexpr double kRampHoldoverNs = 1500;
/// With a smaller margin, samples at the floor are frequent enough to keep the filter right.
constexpr double kSharpMarginNs = 1500;
/// An old checkpoint is narrowed to the last reported interval, widened by this much.
constexpr double kOnsetSlackNs = 500;
constexpr double kAgreementSigmas = 3;

}  // namespace

// A raised envelope causes no outlier and no contradiction. It shows only as missing confirmations.
void PhaseTracker::check_unconfirmed_envelopes() {
  if (now_s_ - displacement_check_s_ < kDisplacementCheckPeriodS) return;
  displacement_check_s_ = now_s_;
  const double earlier_s = get_common_confirmation_s();
  const Direction stalest =
      gates_[kDownstream].get_confirmation_s() == earlier_s ? kDownstream : kUpstream;
  const double later_s = gates_[get_opposite(stalest)].get_confirmation_s();
  if (now_s_ - later_s < kSuspicionDelayS) {
    possible_shift_ns_.reset();
  } else {
    const ChangeEvidence evidence = collect_evidence(later_s + kMaxSlotS);
    if (have_floors_moved_together(evidence)) {
      return start_diagnosis(evidence.onset_s, Trigger::kRaisedFloors);
    }
    check_hidden_fault(evidence);
  }
  if (now_s_ - earlier_s < kRaisedFloorDelayS) return;
  const double onset_s = earlier_s + kMaxSlotS;
  if (measure_displacement(collect_evidence(onset_s), stalest, (onset_s + now_s_) / 2).low > 0) {
    check_longer_route(onset_s);
  }
}

// A floor that rises within its margin still gets confirmations.
bool PhaseTracker::check_recent_windows() {
  const double length_s = std::min(now_s_ - history_start_s_, kWindowS);
  return std::ranges::any_of(std::array{1.0, 0.5, 0.25}, [&](double fraction) {
    const double start_s = now_s_ - fraction * length_s;
    const Window window = get_window(history_, start_s);
    return has_enough_samples(window) &&
           (now_s_ - start_s > kRaisedFloorDelayS ||
            (is_young() && path_.get_margin_ns() > kSharpMarginNs)) &&
           path_.get_floor().is_below(fit_widest_envelopes(window, now_s_, noise_ns_)) &&
           check_longer_route(start_s);
  });
}

bool PhaseTracker::check_longer_route(double onset_s) {
  ChangeEvidence evidence = collect_evidence(onset_s);
  evidence.held_filter = select_held_filter(evidence.held_filter);
  if (have_floors_moved_together(evidence)) {
    start_diagnosis(onset_s, Trigger::kRaisedFloors);
    return true;
  }
  // While only one floor rises, the filter keeps tracking the other.
  const std::optional<Change> change = classify_change(collect_evidence(onset_s));
  if (!change || change->kind != ChangeKind::kRoute || !path_.get_floor().is_below(change->fit)) {
    return false;
  }
  envelopes_.restore_filter(evidence.held_filter);
  apply_change(*change);
  return true;
}

// A burst can hide the envelope that a fault lowers.
void PhaseTracker::check_hidden_fault(const ChangeEvidence& evidence) {
  const bool was_suspected = is_fault_suspected();
  possible_shift_ns_ = find_possible_phase_shift(evidence);
  if (!possible_shift_ns_ || was_suspected) return;
  // Load and the filter's own error cause small displacements, which the interval covers.
  const Interval error_ns =
      polygon_.compute_box(now_s_).phase_ns.shift(-envelopes_.compute_phase(now_s_, path_));
  if (possible_shift_ns_->contains(0) || error_ns.compute_hull(*possible_shift_ns_) == error_ns) {
    possible_shift_ns_.reset();
  }
}

void PhaseTracker::start_diagnosis(double onset_s, Trigger trigger) {
  envelopes_.restore_filter(select_held_filter(older_filter_));
  state_ = State::kDiagnosing;
  diagnosis_ = {.trigger = trigger,
                .was_polygon_contradicted = trigger == Trigger::kEmptyPolygon,
                .is_route_changing = trigger == Trigger::kRaisedFloors,
                .low_sample_s = onset_s};
  history_start_s_ = onset_s;
  if (diagnosis_.is_route_changing) {
    // A longer delay only weakens a constraint, so the polygon and the history stay valid.
    const PhaseBox box = polygon_.compute_box(onset_s);
    if (box.extrapolate(now_s_, limits_).phase_ns.get_width() <
        compute_trusted_box(now_s_).phase_ns.get_width()) {
      confirmed_checkpoint_.box = box;
    }
    return;
  }
  if (is_checkpoint_settled() && now_s_ - confirmed_checkpoint_.box.time_s > kWindowS / 2) {
    narrow_checkpoint(now_s_,
                      cover_undetected_changes(polygon_.compute_box(now_s_)).widen(kOnsetSlackNs));
  }
  now_s_ = check_s_ = onset_s;
  for (SampleHistory& history : history_) history.clear();
}

// The filter can follow one direction of a moving floor while the other is unconfirmed.
EnvelopeFilter PhaseTracker::select_held_filter(const EnvelopeFilter& recent) const {
  const EnvelopeFilter& confirmed = confirmed_checkpoint_.filter;
  const double distance_ns =
      std::abs(recent.compute_center(now_s_) - confirmed.compute_center(now_s_));
  const double sigma_ns = std::sqrt(confirmed.compute_envelope_variance(kUpstream, now_s_));
  return is_checkpoint_settled() && distance_ns > kAgreementSigmas * sigma_ns ? confirmed : recent;
}

void PhaseTracker::diagnose_sample(Direction direction, Sample sample) {
  // A step of the local oscillator takes time back and moves the delay alike. A late sample does
  // not.
  const double residual_ns =
      sample.delay_ns - envelopes_.get_filter().compute_envelope(direction, sample.time_s);
  if (sample.time_s < now_s_ - kMaxReorderingS &&
      std::abs(residual_ns) > kMaxReorderingS * 1e9 / 2) {
    start_diagnosis(sample.time_s, Trigger::kEmptyPolygon);
  }
  if (sample.time_s > now_s_ + kMaxGapS) history_start_s_ = sample.time_s;
  if (sample.time_s < history_start_s_) return;
  record_sample(direction, sample);
  const bool is_contradiction =
      !polygon_.apply_sample(direction, sample, path_.get_min_delays_ns()[direction]);
  diagnosis_.was_polygon_contradicted |= is_contradiction;
  const ResidualLimits limits{envelopes_.compute_sigma(direction, sample.time_s), noise_ns_,
                              path_.get_margin_ns() / 2};
  if (is_contradiction || limits.is_outlier(residual_ns)) diagnosis_.low_sample_s = now_s_;
  const double period_s = std::clamp(kRefitFraction * (now_s_ - history_start_s_), kCheckPeriodS,
                                     kDisplacementCheckPeriodS);
  if (now_s_ - check_s_ < period_s) return;
  check_s_ = now_s_;
  const ChangeEvidence evidence = collect_evidence(history_start_s_);
  diagnosis_.is_route_changing =
      diagnosis_.is_route_changing || have_floors_moved_together(evidence);
  if (const std::optional<Change> change = diagnose_change(evidence)) return apply_change(*change);
  if (diagnosis_.is_route_changing && !evidence.is_oscillator_faulty) {
    possible_shift_ns_.reset();
    if (evidence.holdover_ns > kRampHoldoverNs) follow_ramp();
  } else if (std::abs(now_s_ - get_common_confirmation_s()) >= kSuspicionDelayS) {
    possible_shift_ns_ = find_possible_phase_shift(evidence);
    if (possible_shift_ns_ && possible_shift_ns_->contains(0) && diagnosis_.lowered_direction) {
      // The low samples are then the only evidence of a shift, and they give its sign.
      (diagnosis_.lowered_direction == kUpstream ? possible_shift_ns_->high
                                                 : possible_shift_ns_->low) = 0;
    }
  }
}

std::optional<Change> PhaseTracker::diagnose_change(const ChangeEvidence& evidence) const {
  std::optional<Change> change = classify_change(evidence);
  if (!change) return {};
  if (change->kind == ChangeKind::kOscillator &&
      path_.has_queue_changed_direction(change->fit, compute_trusted_box(now_s_).phase_ns)) {
    return find_route_at_held_rate(evidence);
  }
  const Interval first_half_s{change->fit.start_s, (change->fit.start_s + now_s_) / 2};
  if (change->kind == ChangeKind::kMinor && diagnosis_.trigger != Trigger::kRaisedFloors &&
      first_half_s.contains(diagnosis_.low_sample_s)) {
    // The low samples have ended, as when a shorter route is undone, so they are left out.
    const std::optional<EnvelopeFit> fit = find_sharpest_fit(
        collect_evidence(std::nextafter(diagnosis_.low_sample_s, now_s_)), FitRate::kFree);
    if (!fit) return {};
    change->fit = *fit;
  }
  return change;
}

// Equal slopes cancel in the difference of the two envelopes, so it still measures the phase.
void PhaseTracker::follow_ramp() {
  const std::optional<Ramp> ramp =
      find_sharpest_ramp(collect_evidence(std::max(history_start_s_, now_s_ - kWindowS / 2)));
  if (!ramp || !ramp->is_symmetric) return;
  const EnvelopeFit& fit = ramp->fit;
  const double time_s = fit.trend.time_s;
  const Interval phase_ns = path_.compute_asymmetry_range()
                                .shift(fit.get_center_ns())
                                .widen(fit.get_margin_ns() / 2 + noise_ns_);
  // Only measurements that are far apart narrow the rate.
  const double gain_ns = compute_trusted_box(time_s).phase_ns.get_width() - phase_ns.get_width();
  if (gain_ns < fit.get_margin_ns() + kRampHoldoverNs / 2 || !narrow_checkpoint(time_s, phase_ns))
    return;
  history_start_s_ = time_s;
  confirmed_checkpoint_.filter = EnvelopeFilter(limits_, fit);
  envelopes_.restore_filter(confirmed_checkpoint_.filter);
}

bool PhaseTracker::narrow_checkpoint(double time_s, Interval phase_ns) {
  PhasePolygon polygon(limits_, confirmed_checkpoint_.box);
  if (!polygon.apply_sample(kUpstream, {time_s, phase_ns.high}, 0) ||
      !polygon.apply_sample(kDownstream, {time_s, -phase_ns.low}, 0)) {
    return false;
  }
  confirmed_checkpoint_.box = polygon.compute_box(time_s);
  return true;
}

void PhaseTracker::apply_change(const Change& change) {
  history_start_s_ = window_start_s_ = change.fit.start_s;
  possible_shift_ns_.reset();
  if (change.kind == ChangeKind::kRoute) {
    change_route(change);
  } else {
    keep_route(change);
  }
  start_tracking();
}

// Unless a settled phase has shifted, low samples may come from a floor that fell. Then the floor
// is in doubt, and so are the polygon's constraints since the checkpoint.
void PhaseTracker::allow_for_fallen_floor(const Change& change) {
  const EnvelopeFit& fit = change.fit;
  if (path_.get_floor().has_moved(fit)) path_.invalidate_floor(fit);
  if (has_recent_fault(fit.start_s)) return;

  const bool has_phase_shifted = change.kind == ChangeKind::kOscillator;
  const bool had_outliers = diagnosis_.trigger == Trigger::kLowSamples;
  const bool may_be_route = diagnosis_.is_route_changing ||
                            (had_outliers && !(has_phase_shifted && is_checkpoint_settled()));
  // A filter that is above the learned floor causes outliers by itself.
  const double filter_excess_ns =
      2 * envelopes_.get_filter().get_half_round_trip_ns() - path_.get_round_trip_ns().value_or(0);
  if (may_be_route && had_outliers &&
      (has_phase_shifted || filter_excess_ns < path_.get_margin_ns() / 4 + noise_ns_)) {
    path_.invalidate_floor(fit);
  }

  const bool have_low_samples_ended = !has_phase_shifted && diagnosis_.low_sample_s < fit.start_s;
  const bool is_fault_evident = diagnosis_.was_polygon_contradicted &&
                                !diagnosis_.is_route_changing && is_checkpoint_settled() &&
                                !matches_filter(fit);
  if (have_low_samples_ended || (may_be_route && !is_fault_evident)) {
    polygon_ = PhasePolygon(limits_, confirmed_checkpoint_.box);
    diagnosis_.was_polygon_contradicted = !replay_history(fit.start_s);
  }
}

void PhaseTracker::keep_route(const Change& change) {
  const EnvelopeFit& fit = change.fit;
  const bool has_phase_shifted = change.kind == ChangeKind::kOscillator;
  allow_for_fallen_floor(change);
  if (diagnosis_.was_polygon_contradicted || (has_phase_shifted && is_beyond_limits(fit))) {
    count_oscillator_fault();
    rebuild_polygon(fit);
    return envelopes_.restart_from(fit, history_);
  }
  // The limits hold, so at most the filter was wrong.
  if (!has_phase_shifted && matches_filter(fit)) return;
  const PhaseBox box = polygon_.compute_box(now_s_);
  if (has_phase_shifted || fit.get_tolerance_ns() < box.phase_ns.get_width()) {
    return envelopes_.restart_from(refine_fit(fit), history_);
  }
  envelopes_.center_in_box(box, path_);
  envelopes_.correct_with_box(box, path_);
}

bool PhaseTracker::matches_filter(const EnvelopeFit& fit) const {
  return is_checkpoint_settled() && std::ranges::all_of(kDirections, [&](Direction direction) {
           return Interval{0, fit.envelopes[direction].margin_ns}
               .widen(envelopes_.compute_sigma(direction, now_s_) + noise_ns_)
               .contains(envelopes_.get_filter().compute_displacement(fit, direction));
         });
}

void PhaseTracker::change_route(const Change& change) {
  const EnvelopeFit& fit = change.fit;
  const bool was_usable = is_checkpoint_settled() && !path_.may_be_start_up_queue();
  const bool was_established =
      !path_.is_superseded_by(fit) && (was_usable || path_.get_floor().is_below(fit));
  ++route_change_count_;
  floor_age_s_ = now_s_ - fit.start_s;
  window_start_s_ = now_s_;
  if (was_established && transfer_phase_to_route(change)) return;
  if (was_established && path_.is_symmetric() && path_.matches_first_route(fit)) {
    count_oscillator_fault();  // A fault was taken for a route change, or hidden by one.
  } else {
    path_.reset();
    window_start_s_ = fit.start_s;
  }
  rebuild_polygon(fit);
  envelopes_.restart_from(fit, history_);
}

bool PhaseTracker::transfer_phase_to_route(const Change& change) {
  const EnvelopeFit& fit = change.fit;
  const PhaseBox box = compute_trusted_box(now_s_);
  // Only a settled estimate, or the interval, is evidence against a symmetric route.
  const bool is_settled = is_checkpoint_settled();
  const double phase_ns = !is_settled && box.phase_ns.contains(fit.get_center_ns())
                              ? fit.get_center_ns()
                              : envelopes_.compute_phase(now_s_, path_);
  path_.change_route(
      fit, {phase_ns, box.phase_ns.compute_hull(Interval{phase_ns, phase_ns}.widen(noise_ns_))});
  if (!is_settled || path_.is_symmetric()) path_.revoke_verification();
  path_.verify_floor(box.phase_ns.shift(-fit.get_center_ns()).get_magnitude());
  if (change.rate == FitRate::kHeld) {
    envelopes_.change_route(
        fit, history_, path_.is_symmetric() && is_settled ? std::optional(phase_ns) : std::nullopt);
  } else {
    envelopes_.restart_from(fit, history_);
  }
  polygon_ = PhasePolygon(limits_, box);
  return replay_history(fit.start_s);
}

void PhaseTracker::count_oscillator_fault() {
  ++oscillator_fault_count_;
  fault_s_ = now_s_;
}

bool PhaseTracker::has_recent_fault(double time_s) const {
  return oscillator_fault_count_ > 0 && std::abs(time_s - fault_s_) < kFaultMemoryS;
}

// A wide polygon can absorb a shift, so the shift is also measured from a settled filter.
bool PhaseTracker::is_beyond_limits(const EnvelopeFit& fit) const {
  const double held_s = std::max(checkpoint_s_ - kCheckpointPeriodS, tracking_start_s_);
  const bool is_filter_settled = held_s - tracking_start_s_ >= kWindowS;
  if (!is_filter_settled && oscillator_fault_count_ == 0) return false;
  const double elapsed_s = std::abs(now_s_ - std::min(held_s, get_common_confirmation_s()));
  const EnvelopeFilter& filter = envelopes_.get_filter();
  const double sigma_ns = std::sqrt(filter.compute_envelope_variance(kUpstream, now_s_));
  const double growth_ns =
      (2 * limits_.max_wander_ppb + limits_.max_drift_ppb_per_s * elapsed_s) * elapsed_s;
  const double margin_ns = path_.get_floor().get_window_margin_ns();
  const double reach_ns =
      is_filter_settled && margin_ns < kSharpMarginNs
          ? kAgreementSigmas * sigma_ns + growth_ns + margin_ns / 4
          : (compute_trusted_box(now_s_).rate_ppb.get_width() + limits_.max_wander_ppb) *
                    elapsed_s +
                margin_ns;
  const double shift_ns = std::min(std::abs(filter.compute_displacement(fit, kDownstream)),
                                   std::abs(filter.compute_displacement(fit, kUpstream)));
  return shift_ns > reach_ns + noise_ns_;
}

ChangeEvidence PhaseTracker::collect_evidence(double onset_s) const {
  const PhaseBox box = compute_trusted_box(now_s_);
  return {.history = history_,
          .held_filter = envelopes_.get_filter(),
          .floor = path_.get_floor(),
          .onset_s = onset_s,
          .now_s = now_s_,
          .confirmation_s = std::max(gates_[kDownstream].get_confirmation_s(),
                                     gates_[kUpstream].get_confirmation_s()),
          .noise_ns = noise_ns_,
          .holdover_ns = std::max(box.phase_ns.get_width() - path_.get_least_width_ns(), 0.0),
          .held_rate_ppb = box.rate_ppb,
          .is_oscillator_faulty = has_recent_fault(onset_s)};
}

}  // namespace synctree::estimation
