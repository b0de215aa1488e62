// How PhaseTracker notices, diagnoses and recovers from route changes and oscillator faults.
#include <cmath>

#include "estimation/phase_tracker.hpp"

namespace synctree::estimation {
namespace {

constexpr double kDisplacementCheckPeriodS = 1;
/// Without confirmation for this long, the interval covers a possible oscillator fault.
constexpr double kSuspicionDelayS = 3;
/// Without confirmation for this long, a sharp higher floor is a new route.
constexpr double kRaisedFloorDelayS = 8;
/// A first floor that falls at a lower age was a queue at start-up, not an earlier route.
constexpr double kMinRouteAgeS = 16;
/// For this long after a fault, the oscillator may still be ramping.
constexpr double kFaultMemoryS = 60;
constexpr double kAgreementSigmas = 3;

}  // namespace

// A raised envelope causes no outlier and no contradiction. It shows only as missing confirmations.
void PhaseTracker::check_unconfirmed_envelopes() {
  if (now_s_ - displacement_check_s_ < kDisplacementCheckPeriodS) return;
  displacement_check_s_ = now_s_;
  const double earlier_s = get_common_confirmation_s();
  const Direction stalest =
      gates_[kDownstream].get_confirmation_s() == earlier_s ? kDownstream : kUpstream;
  check_hidden_fault(gates_[get_opposite(stalest)].get_confirmation_s());

  const ChangeEvidence evidence = collect_evidence(earlier_s + kMaxSlotS);
  if (now_s_ - earlier_s < kRaisedFloorDelayS || !has_raised_floor(evidence, stalest)) return;
  const std::optional<Change> change = classify_change(evidence);
  if (change && change->kind == ChangeKind::kRoute && path_.get_floor().is_below(change->fit)) {
    apply_change(*change);
  }
}

// A burst can hide the envelope that a fault lowers.
void PhaseTracker::check_hidden_fault(double confirmation_s) {
  if (now_s_ - confirmation_s < kSuspicionDelayS) return possible_shift_ns_.reset();
  ChangeEvidence evidence = collect_evidence(confirmation_s + kMaxSlotS);
  evidence.is_change_certain = is_fault_suspected();
  possible_shift_ns_ = find_possible_phase_shift(evidence);
  if (!possible_shift_ns_ || evidence.is_change_certain) return;
  // Load and the filter's own error cause small displacements, which the interval covers.
  const Interval error_ns =
      polygon_.compute_box(now_s_).phase_ns.shift(-envelopes_.compute_phase(now_s_, path_));
  if (error_ns.compute_hull(*possible_shift_ns_) == error_ns) possible_shift_ns_.reset();
}

void PhaseTracker::start_diagnosis(double onset_s, Trigger trigger) {
  envelopes_.restore_filter(older_checkpoint_.filter);
  state_ = State::kDiagnosing;
  trigger_ = trigger;
  was_polygon_contradicted_ = trigger == Trigger::kEmptyPolygon;
  now_s_ = history_start_s_ = review_s_ = onset_s;
  for (SampleHistory& history : history_) history.clear();
}

void PhaseTracker::diagnose_sample(Direction direction, Sample sample) {
  // Only a step of the local oscillator takes time back this far.
  if (sample.time_s < now_s_ - kMaxReorderingS) {
    start_diagnosis(sample.time_s, Trigger::kEmptyPolygon);
  }
  if (sample.time_s < history_start_s_) return;
  record_sample(direction, sample);
  was_polygon_contradicted_ =
      was_polygon_contradicted_ ||
      !polygon_.apply_sample(direction, sample, path_.get_min_delays_ns()[direction]);
  const double period_s = std::clamp(kRefitFraction * (now_s_ - history_start_s_), kReviewPeriodS,
                                     kDisplacementCheckPeriodS);
  if (now_s_ - review_s_ < period_s) return;
  review_s_ = now_s_;
  const ChangeEvidence evidence = collect_evidence(history_start_s_);
  if (const std::optional<Change> change = classify_change(evidence)) return apply_change(*change);
  if (std::abs(now_s_ - get_common_confirmation_s()) >= kSuspicionDelayS) {
    possible_shift_ns_ = find_possible_phase_shift(evidence);
  }
}

void PhaseTracker::apply_change(const Change& change) {
  history_start_s_ = window_start_s_ = change.fit.start_s;
  possible_shift_ns_.reset();
  if (change.kind == ChangeKind::kRoute) {
    change_route(change.fit);
  } else {
    keep_route(change);
  }
  start_tracking();
}

void PhaseTracker::keep_route(const Change& change) {
  const EnvelopeFit& fit = change.fit;
  const bool has_phase_shifted = change.kind == ChangeKind::kOscillator;
  if (!has_phase_shifted && was_polygon_contradicted_ && trigger_ == Trigger::kLowSamples) {
    // The low samples may have ended, as when a standing queue drains and fills again.
    polygon_ = PhasePolygon(limits_, older_checkpoint_.box);
    was_polygon_contradicted_ = !replay_history(fit.start_s);
  }
  if (was_polygon_contradicted_ || (has_phase_shifted && is_beyond_limits(fit))) {
    count_oscillator_fault();
    rebuild_polygon(fit);
    return envelopes_.restart_from(fit, history_);
  }
  // The limits hold, so only the filter was wrong.
  const PhaseBox box = polygon_.compute_box(now_s_);
  if (has_phase_shifted || fit.get_tolerance_ns() < box.phase_ns.get_width()) {
    return envelopes_.restart_from(fit, history_);
  }
  envelopes_.center_in_box(box, path_);
  envelopes_.correct_with_box(box, path_);
}

void PhaseTracker::change_route(const EnvelopeFit& fit) {
  const bool was_established =
      !path_.is_superseded_by(fit) && (floor_age_s_ >= kMinRouteAgeS || path_.has_changed_route() ||
                                       path_.get_floor().is_below(fit));
  ++route_change_count_;
  floor_age_s_ = now_s_ - fit.start_s;
  window_start_s_ = now_s_;
  if (was_established && carry_phase_to_route(fit)) return;
  if (was_established && path_.is_symmetric() && path_.matches_first_route(fit)) {
    count_oscillator_fault();  // A fault was taken for a route change, or hidden by one.
  } else {
    path_.reset();
    window_start_s_ = fit.start_s;
  }
  rebuild_polygon(fit);
  envelopes_.restart_from(fit, history_);
}

bool PhaseTracker::carry_phase_to_route(const EnvelopeFit& fit) {
  // The filter can follow one direction of a slow delay ramp while the other is unconfirmed.
  const double difference_ns =
      envelopes_.get_filter().compute_center(now_s_) - confirmed_filter_.compute_center(now_s_);
  if (std::abs(difference_ns) >
      kAgreementSigmas *
          std::sqrt(confirmed_filter_.compute_envelope_variance(kUpstream, now_s_))) {
    envelopes_.restore_filter(confirmed_filter_);
  }
  const PhaseBox box = compute_trusted_box(now_s_);
  const double phase_ns = envelopes_.compute_phase(now_s_, path_);
  path_.change_route(
      fit, {phase_ns, box.phase_ns.compute_hull(Interval{phase_ns, phase_ns}.widen(noise_ns_))});
  envelopes_.change_route(fit, history_,
                          path_.is_symmetric() ? std::optional(phase_ns) : std::nullopt);
  polygon_ = PhasePolygon(limits_, box);
  return replay_history(fit.start_s);
}

void PhaseTracker::count_oscillator_fault() {
  ++oscillator_fault_count_;
  fault_s_ = now_s_;
}

// A wide polygon can absorb a shift, so the shift is also measured from a settled filter.
bool PhaseTracker::is_beyond_limits(const EnvelopeFit& fit) const {
  const double held_s = older_checkpoint_.box.time_s;
  if (held_s - tracking_start_s_ < kWindowS && oscillator_fault_count_ == 0) return false;
  const double elapsed_s = std::abs(now_s_ - std::min(held_s, get_common_confirmation_s()));
  const double reach_ns =
      (compute_trusted_box(now_s_).rate_ppb.get_width() + limits_.max_wander_ppb) * elapsed_s;
  const EnvelopeFilter& filter = envelopes_.get_filter();
  const double shift_ns = std::min(std::abs(filter.compute_displacement(fit, kDownstream)),
                                   std::abs(filter.compute_displacement(fit, kUpstream)));
  return shift_ns > reach_ns + path_.get_floor().get_window_margin_ns() + 2 * noise_ns_;
}

ChangeEvidence PhaseTracker::collect_evidence(double onset_s) const {
  return {.history = history_,
          .held_filter = envelopes_.get_filter(),
          .floor = path_.get_floor(),
          .onset_s = onset_s,
          .now_s = now_s_,
          .noise_ns = noise_ns_,
          .is_change_certain = state_ == State::kDiagnosing,
          .is_oscillator_faulty =
              oscillator_fault_count_ > 0 && std::abs(onset_s - fault_s_) < kFaultMemoryS};
}

}  // namespace synctree::estimation
