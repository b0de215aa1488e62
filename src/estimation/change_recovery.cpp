// How PhaseTracker resumes tracking after a route change, an oscillator fault or a minor change.
#include <cmath>
#include <utility>

#include "estimation/phase_tracker.hpp"

namespace synctree::estimation {
namespace {

/// For this long after a fault, the oscillator may still be ramping.
constexpr double kFaultMemoryS = 60;

}  // namespace

void PhaseTracker::apply_change(const Change& change) {
  history_start_s_ = window_start_s_ = change.fit.start_s;
  possible_shift_ns_.reset();
  if (change.kind == ChangeKind::kRoute) {
    change_route(change);
  } else if (change.kind == ChangeKind::kRamp) {
    reacquire_phase(change.fit, true);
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

  const bool has_phase_shifted = change.kind == ChangeKind::kOscillator;
  const bool have_low_samples_ended =
      !has_phase_shifted && diagnosis_.have_low_samples_ended(fit.start_s);
  const bool is_route_evident = diagnosis_.is_route_changing || have_low_samples_ended;
  if (has_recent_fault(fit.start_s) && !is_route_evident) return;

  const bool is_phase_trusted =
      is_checkpoint_settled() && !diagnosis_.follows_gap && !diagnosis_.is_route_changing;
  const bool may_have_fallen =
      diagnosis_.trigger == Trigger::kLowSamples && !(has_phase_shifted && is_phase_trusted);
  if (may_have_fallen && (has_phase_shifted || !is_filter_above_floor())) {
    path_.invalidate_floor(fit);
  }

  // An asymmetric route may be a standing queue, which can pause at any time.
  const bool is_fault_evident =
      diagnosis_.was_polygon_contradicted && is_phase_trusted && path_.is_symmetric();
  if (is_route_evident || (may_have_fallen && !is_fault_evident)) {
    polygon_ = PhasePolygon(limits_, confirmed_checkpoint_.box);
    diagnosis_.was_polygon_contradicted = !replay_history(fit.start_s);
  }
}

// Such a filter causes outliers by itself.
bool PhaseTracker::is_filter_above_floor() const {
  const double excess_ns =
      2 * envelopes_.get_filter().get_half_round_trip_ns() - path_.get_round_trip_ns().value_or(0);
  return excess_ns >= path_.get_margin_ns() / 4 + noise_ns_;
}

void PhaseTracker::keep_route(const Change& change) {
  const EnvelopeFit& fit = change.fit;
  const bool has_phase_shifted = change.kind == ChangeKind::kOscillator;
  allow_for_fallen_floor(change);
  const bool is_new_ramp =
      (has_phase_shifted || diagnosis_.was_polygon_contradicted) && measure_drift(fit);
  if (is_new_ramp || diagnosis_.was_polygon_contradicted ||
      (has_phase_shifted && is_beyond_limits(fit))) {
    if (!is_new_ramp) {
      drift_.record_jump();
      apply_drift_limit();
    }
    return reacquire_phase(fit, true);
  }
  // The limits hold, so at most the filter or a floor margin was wrong. The polygon is kept, so
  // that the small shifts of a frequency ramp add up to a contradiction.
  if (has_phase_shifted) return envelopes_.restart_from(fit, history_);
  path_.reset_floor_limit();
  if (matches_filter(fit)) return;
  const PhaseBox box = polygon_.compute_box(now_s_);
  if (fit.get_tolerance_ns() < box.phase_ns.get_width()) {
    return envelopes_.restart_from(refine_fit(fit), history_);
  }
  // A filter on a floor above the samples would start the next diagnosis before any floor is
  // learned.
  if (fit.get_round_trip_ns() < path_.get_round_trip_ns()) path_.preview_window(fit);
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
  const bool was_usable =
      (is_checkpoint_settled() || path_.is_floor_verified()) && !path_.may_be_start_up_queue();
  const bool was_established =
      !path_.is_superseded_by(fit) && (was_usable || path_.get_floor().is_below(fit));
  ++route_change_count_;
  drift_.clear_phases();
  floor_age_s_ = now_s_ - fit.start_s;
  window_start_s_ = now_s_;
  if (was_established && transfer_phase_to_route(change)) return;
  // On the first route, a fault was taken for a route change, or hidden by one.
  const bool is_fault = was_established && path_.is_symmetric() && path_.matches_first_route(fit);
  if (!is_fault) {
    path_.reset();
    window_start_s_ = fit.start_s;
  }
  reacquire_phase(fit, is_fault);
}

void PhaseTracker::reacquire_phase(const EnvelopeFit& fit, bool is_fault) {
  // An unsettled phase may rest on a queue at start-up.
  const bool was_settled = is_checkpoint_settled();
  const PhaseBox held = compute_trusted_box(now_s_);
  rebuild_polygon(fit);
  const PhaseBox box = polygon_.compute_box(now_s_);
  const bool is_consistent =
      box.phase_ns.overlaps(held.phase_ns) && box.rate_ppb.overlaps(held.rate_ppb);
  if (is_fault || (was_settled && !is_consistent)) {
    count_oscillator_fault();
    rebuild_polygon(fit);  // Now with the rates of a faulty oscillator.
  }
  envelopes_.restart_from(fit, history_);
}

bool PhaseTracker::transfer_phase_to_route(const Change& change) {
  const EnvelopeFit& fit = change.fit;
  PhaseBox box = compute_trusted_box(now_s_);
  box.phase_ns = path_.cover_symmetric_phase(fit, box.phase_ns);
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

bool PhaseTracker::measure_drift(const EnvelopeFit& fit) {
  const bool is_new_ramp = drift_.add_fit(fit, path_.get_floor().compute_shift(fit));
  apply_drift_limit();
  return is_new_ramp;
}

void PhaseTracker::apply_drift_limit() {
  const OscillatorLimits limits = drift_.compute_limits();
  if (std::exchange(limits_, limits) == limits) return;
  envelopes_.set_limits(limits_);
  path_.set_limits(limits_);
  polygon_ = PhasePolygon(limits_, polygon_.compute_box(now_s_));
}

void PhaseTracker::set_declared_drift(double max_drift_ppb_per_s) {
  drift_.set_declared_drift(max_drift_ppb_per_s);
  apply_drift_limit();
}

void PhaseTracker::count_oscillator_fault() {
  ++oscillator_fault_count_;
  fault_s_ = now_s_;
}

bool PhaseTracker::has_recent_fault(double time_s) const {
  return drift_.is_widened() ||
         (oscillator_fault_count_ > 0 && std::abs(time_s - fault_s_) < kFaultMemoryS);
}

// A polygon absorbs a shift of up to its whole width, so the shift is also measured from the
// filter.
bool PhaseTracker::is_beyond_limits(const EnvelopeFit& fit) const {
  const EnvelopeFilter& filter = envelopes_.get_filter();
  const double upstream_ns = filter.compute_displacement(fit, kUpstream);
  const double shift_ns =
      std::min(std::abs(filter.compute_displacement(fit, kDownstream)), std::abs(upstream_ns)) -
      noise_ns_;
  const double time_s = (fit.start_s + now_s_) / 2;
  const double phase_ns = envelopes_.compute_phase(time_s, path_);
  const Interval error_ns = compute_trusted_box(time_s).phase_ns.shift(-phase_ns);
  // The ends of the interval need every limit and margin to be reached at once.
  const Interval likely_ns = error_ns.widen(-error_ns.get_width() / 4).compute_hull({0, 0});
  if (is_checkpoint_settled() && !likely_ns.contains(std::copysign(shift_ns, upstream_ns)))
    return true;

  // The interval includes the path's asymmetry, which does not let the envelopes move.
  const double held_s = std::max(checkpoint_s_ - kCheckpointPeriodS, tracking_start_s_);
  const bool is_filter_settled = !diagnosis_.follows_gap && held_s - tracking_start_s_ >= kWindowS;
  const double elapsed_s = std::abs(now_s_ - std::min(held_s, get_common_confirmation_s()));
  const double margin_ns = path_.get_floor().get_window_margin_ns();
  if (is_filter_settled && margin_ns < kSharpMarginNs) {
    const double sigma_ns = std::sqrt(filter.compute_envelope_variance(kUpstream, now_s_));
    const double growth_ns =
        (2 * limits_.max_wander_ppb + limits_.max_drift_ppb_per_s * elapsed_s) * elapsed_s;
    return shift_ns > kAgreementSigmas * sigma_ns + growth_ns + margin_ns / 4;
  }
  const double rate_error_ppb =
      compute_trusted_box(now_s_).rate_ppb.get_width() + limits_.max_wander_ppb;
  return (is_filter_settled || oscillator_fault_count_ > 0) &&
         shift_ns > rate_error_ppb * elapsed_s + margin_ns;
}

}  // namespace synctree::estimation
