// The diagnosing state of PhaseTracker.
#include <cmath>

#include "estimation/phase_tracker.hpp"

namespace synctree::estimation {
namespace {

/// A ramp is measured once the held interval has grown by this much.
constexpr double kRampHoldoverNs = 1500;
/// An old checkpoint is narrowed to the last reported interval, widened by this much.
constexpr double kOnsetSlackNs = 500;

}  // namespace

void PhaseTracker::start_diagnosis(double onset_s, Trigger trigger) {
  envelopes_.restore_filter(select_held_filter(older_filter_));
  state_ = State::kDiagnosing;
  diagnosis_ = {.trigger = trigger,
                .follows_gap = gap_end_s_ > confirmed_checkpoint_.box.time_s,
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
  if (now_s_ - confirmed_checkpoint_.box.time_s > kWindowS / 2) {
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
  if (sample.time_s > now_s_ + kMaxGapS) {
    history_start_s_ = sample.time_s;
    diagnosis_.follows_gap = true;
  }
  if (sample.time_s < history_start_s_) return;
  record_sample(direction, sample);
  const bool is_contradiction =
      !polygon_.apply_sample(direction, sample, path_.get_min_delays_ns()[direction]);
  diagnosis_.was_polygon_contradicted |= is_contradiction;
  const ResidualLimits limits{envelopes_.compute_sigma(direction, sample.time_s), noise_ns_,
                              path_.get_max_unseen_delay_ns(direction)};
  // Once outliers have cut the polygon, samples at the held envelope contradict it too.
  if (limits.is_outlier(residual_ns) ||
      (is_contradiction && diagnosis_.trigger != Trigger::kLowSamples)) {
    diagnosis_.add_low_sample(direction, now_s_, residual_ns);
  } else {
    diagnosis_.add_other_sample(direction, residual_ns, limits);
  }
  const double period_s = std::clamp(kRefitFraction * (now_s_ - history_start_s_), kCheckPeriodS,
                                     kDisplacementCheckPeriodS);
  if (now_s_ - check_s_ >= period_s) check_diagnosis();
}

void PhaseTracker::check_diagnosis() {
  check_s_ = now_s_;
  check_drift();
  if (state_ != State::kDiagnosing) return;
  const ChangeEvidence evidence = collect_evidence(history_start_s_);
  diagnosis_.is_route_changing =
      diagnosis_.is_route_changing || have_floors_moved_together(evidence);
  if (const std::optional<Change> change = diagnose_change(evidence)) return apply_change(*change);
  if (diagnosis_.is_route_changing && !evidence.is_oscillator_faulty) {
    possible_shift_ns_.reset();
    unexcluded_shift_ns_ = {};
    if (evidence.holdover_ns > kRampHoldoverNs) follow_ramp();
  } else if (!is_explained_by_delay() &&
             std::abs(now_s_ - get_common_confirmation_s()) >= kSuspicionDelayS) {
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
    return classify_change(collect_evidence(std::nextafter(diagnosis_.low_sample_s, now_s_)));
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

ChangeEvidence PhaseTracker::collect_evidence(double onset_s) const {
  // Decisions fall due as this interval grows, so it is never a polygon that samples still narrow.
  const PhaseBox box = state_ == State::kDiagnosing
                           ? confirmed_checkpoint_.box.extrapolate(now_s_, limits_)
                           : polygon_.compute_box(now_s_);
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
