// How PhaseTracker notices the changes that cause no outlier: raised floors and hidden faults.
#include "estimation/phase_tracker.hpp"

namespace synctree::estimation {
namespace {

/// Without confirmation for this long, a sharp higher floor in one direction is a new route.
constexpr double kRaisedFloorDelayS = 8;
/// A fault starts some time after the last confirmation, so only this share of the time since is
/// used.
constexpr double kFaultyShare = 2.0 / 3;
/// Jitter alone often leaves a shift of this size unexcluded.
constexpr double kUsualUnexcludedShiftNs = 500;
/// The same with a fitted slope, which a frequency step needs.
constexpr double kUsualSlopedShiftNs = 3500;
/// Jitter alone does not leave a gap of this size below dense samples.
constexpr double kSignificantShiftNs = 2000;

}  // namespace

// A raised envelope causes no outlier and no contradiction. It shows only as missing confirmations.
void PhaseTracker::check_unconfirmed_envelopes() {
  if (now_s_ - displacement_check_s_ < kDisplacementCheckPeriodS) return;
  displacement_check_s_ = now_s_;
  const double earlier_s = get_common_confirmation_s();
  const Direction stalest =
      gates_[kDownstream].get_confirmation_s() == earlier_s ? kDownstream : kUpstream;
  const double later_s = gates_[get_opposite(stalest)].get_confirmation_s();
  update_unexcluded_shift();
  if (now_s_ - later_s < kSuspicionDelayS) {
    if (unexcluded_shift_ns_.get_width() <= kSignificantShiftNs) possible_shift_ns_.reset();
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

// Under heavy jitter, a step of a few microseconds takes longer than 10 s to become a suspicion.
void PhaseTracker::update_unexcluded_shift() {
  const auto is_unconfirmed = [&](Direction direction) {
    return now_s_ - gates_[direction].get_confirmation_s() >= kSuspicionDelayS;
  };
  if (std::ranges::all_of(kDirections, is_unconfirmed)) {
    const ChangeEvidence evidence = collect_evidence(get_common_confirmation_s());
    unexcluded_shift_ns_ = find_unexcluded_shift(evidence, FitRate::kHeld);
    const Interval sloped_ns = find_unexcluded_shift(evidence, FitRate::kFree);
    if (sloped_ns.get_width() > kUsualSlopedShiftNs)
      unexcluded_shift_ns_ = unexcluded_shift_ns_.compute_hull(sloped_ns);
    if (unexcluded_shift_ns_.get_width() <= kUsualUnexcludedShiftNs) return;
    for (SampleGate& gate : gates_) gate.reset_confirmation_count();
    return;
  }
  // A queued sample of the lowered direction can pass for one confirmation.
  const Direction raised = unexcluded_shift_ns_.high > 0 ? kUpstream : kDownstream;
  if (!is_unconfirmed(raised) || gates_[get_opposite(raised)].is_confirmed())
    unexcluded_shift_ns_ = {};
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

// A young floor takes curved phase for its own margin, so a ramp causes no fault at first.
void PhaseTracker::check_drift() {
  const bool is_phase_young = now_s_ - phase_start_s_ < 2 * kWindowS;
  if (!is_phase_young && !has_recent_fault(now_s_)) return;
  const double elapsed_s = std::min(std::abs(now_s_ - drift_.get_fit_time_s()), kWindowS);
  const Window window = get_window(history_, std::max(now_s_ - elapsed_s, history_start_s_));
  if (elapsed_s < kCheckpointPeriodS || !has_enough_samples(window)) return;
  const EnvelopeFit fit = fit_widest_envelopes(window, now_s_, noise_ns_);
  if (measure_drift(fit)) apply_change({ChangeKind::kRamp, fit});
}

// A burst can hide the envelope that a fault lowers.
void PhaseTracker::check_hidden_fault(const ChangeEvidence& evidence) {
  const bool was_suspected = is_fault_suspected();
  possible_shift_ns_ = find_possible_phase_shift(evidence);
  if (possible_shift_ns_ && possible_shift_ns_->contains(0)) {
    // Under heavy jitter, only a longer period resolves a small shift.
    const double period_s = std::max(kRecentPeriodS, kFaultyShare * (now_s_ - evidence.onset_s));
    possible_shift_ns_ =
        find_possible_phase_shift(evidence, period_s).value_or(*possible_shift_ns_);
  }
  if (!possible_shift_ns_ || was_suspected) return;
  if (evidence.floor.has_flat_tail() &&
      find_unexcluded_shift(evidence, FitRate::kHeld).get_width() >
          std::max(kSignificantShiftNs, evidence.floor.get_least_margin_ns()))
    return;
  // Load and the filter's own error cause small displacements, which the interval covers.
  const Interval error_ns =
      polygon_.compute_box(now_s_).phase_ns.shift(-envelopes_.compute_phase(now_s_, path_));
  if (possible_shift_ns_->contains(0) || error_ns.covers(*possible_shift_ns_)) {
    possible_shift_ns_.reset();
  }
}

}  // namespace synctree::estimation
