// What a node covers of a source whose fault is too small to make it miss the checkpoint.
#include <utility>

#include "integrity/source_bound.hpp"

namespace synctree {

// Rule 9.
void SourceBound::measure_step(MonotonicTime now, const TimeSet& checkpoint) {
  const TimeSet& set = state_.set.value();
  const auto start_tracker = [&](const TimeSet& earlier_set) {
    step_tracker_ =
        std::make_unique<StepTracker>(earlier_set.extrapolate(set.get_anchor()), state_.step_ns);
    state_.step_time = now;
  };
  // The midpoint of an older checkpoint is too uncertain.
  if (std::exchange(has_link_fault_, false)) {
    cancel_measurement();
    if (set.get_anchor() < checkpoint.get_anchor() + 2 * kHorizon) start_tracker(checkpoint);
  }
  if (!step_tracker_ && reverted_refusal_ && state_.expected_set)
    start_tracker(*state_.expected_set);
  // The margin of a calibration differs between the directions, and belongs to one route.
  const bool is_calibrated = link_ && link_->get_calibration() != nullptr;
  if (is_calibrated && is_surveying()) cancel_measurement();
  if (state_.step_time <= now - kAdoptionTimeout) discard_step();
  if (!step_tracker_) return;

  const double margin_ns = link_ && !is_calibrated ? link_->compute_margin_ns() : 0;
  step_tracker_->add_set(set, margin_ns);
  const bool is_queued = !is_surveying() && 2 * set.get_radius_ns() > min_width_ns_ + kNearFloorNs;
  if (is_queued && now >= set_start_ + kConfirmationDuration) step_tracker_->note_queue();
  const Interval step_ns = step_tracker_->compute_step_ns(margin_ns).value_or(Interval{});
  state_.step_ns = step_ns.contains(0) ? step_tracker_->estimate_step_ns(step_ns)
                                       : step_tracker_->get_earlier_step_ns();
  if (!step_ns.contains(0) || (now >= set_start_ + kHorizon && !is_surveying() && !is_queued))
    step_tracker_.reset();
  if (step_ns.contains(0) || state_.evidence.refusal) return;
  refuse_set(now, FalsetickerReason::kMissedCheckpoint, std::nullopt);
  state_.evidence.refusal = {.offset_ns = step_ns, .margin_ns = compute_margin_ns()};
}

void SourceBound::cancel_measurement() {
  if (step_tracker_) state_.step_ns = std::exchange(step_tracker_, {})->get_earlier_step_ns();
}

void SourceBound::discard_step() {
  step_tracker_.reset();
  state_.step_ns = 0;
}

TimeSet SourceBound::cover_step() const {
  const TimeSet& set = state_.set.value();
  if (state_.step_ns == 0) return set;
  return set.compute_hull(set.shift_time(round_to_duration(-state_.step_ns)));
}

// Rule 11. A source with a link rests on that link's packets until the link breaks, even if its own
// polygon restarts earlier.
void SourceBound::track_ramp(MonotonicTime now) {
  if (!emptied_set_) return ramp_tracker_.reset();
  const MonotonicTime restart_time =
      link_ ? break_time_ : (has_link_fault_ ? now : MonotonicTime::min());
  if (!ramp_tracker_) {
    if (restart_time != MonotonicTime::min())
      ramp_tracker_ = std::make_unique<RampTracker>(restart_time, *emptied_set_);
  } else if (restart_time > ramp_tracker_->get_restart_time()) {
    ramp_tracker_->add_restart(restart_time, *emptied_set_);
  } else if (!link_ || link_->is_confirmed(state_.set.value().get_anchor())) {
    ramp_tracker_->expire_drift(now);
  }
}

// Each edge of a set is a line through two of its constraints. If they are at most T old, a drift D
// takes the true rate at most D * T beyond that line, and the true time at most D * T * T / 2.
TimeSet SourceBound::cover_ramp(MonotonicTime now, const TimeSet& set) const {
  if (!ramp_tracker_ || !state_.set) return set;
  const double lag_ppb = ramp_tracker_->compute_rate_lag_ppb(now, *state_.set, is_suspect());
  if (lag_ppb == 0) return set;
  double lag_ns = std::abs(lag_ppb) * to_seconds(now - ramp_tracker_->get_restart_time()) / 2;
  if (link_) {
    lag_ns = std::min(lag_ns, link_->compute_max_lag_ns(lag_ppb > 0 ? kUpstream : kDownstream,
                                                        set.get_anchor(), std::abs(lag_ppb)));
  }
  // With wider rates, the page would take the undo of a step during a pause for a jump, and not for
  // the reset that ends the refusal. So one change of rate extends only the time.
  const double ramp_lag_ppb = ramp_tracker_->compute_rate_lag_ppb(now, *state_.set, false);
  const Interval side = lag_ppb > 0 ? Interval{0, 1} : Interval{-1, 0};
  const ReferenceTime origin = set.compute_midpoint().time;
  return {set.get_anchor(),
          origin,
          set.compute_error_ns(origin) + side.scale(lag_ns),
          set.get_rate_ppb() + side.scale(std::abs(ramp_lag_ppb)),
          set.get_limits(),
          set.get_assurance()};
}

// Rule 10. A fault that ends before the set empties leaves it a false rate, with which it drifts
// away from true time while it regains its width.
void SourceBound::track_compression(const TimeSet& checkpoint) {
  if (!link_ || (width_deficit_ns_ == 0 && !compression_)) return;
  const bool is_compressed =
      2 * width_deficit_ns_ > link_->compute_margin_ns() + estimate_round_trip_ns();
  if (is_compressed && !compression_)
    compression_ = std::make_unique<Compression>(Compression{checkpoint});
  if (!compression_) return;
  if (width_deficit_ns_ > compression_->max_deficit_ns) {
    compression_->max_deficit_ns = width_deficit_ns_;
    link_->restart_recovery_set(true);
  }
  const OscillatorTime time = link_->get_exchange_time();
  const std::optional<LinkSet> set = link_->compute_set(time);
  const std::optional<LinkSet> recovery_set = link_->compute_recovery_set(time);
  if (!is_compressed && set && recovery_set && set->covers_times(*recovery_set)) end_compression();
}

void SourceBound::end_compression() {
  compression_.reset();
  if (link_) link_->restart_recovery_set(false);
}

std::optional<TimeSet> SourceBound::cover_compression(OscillatorTime now) const {
  if (!compression_) return std::nullopt;
  const TimeSet checkpoint = compression_->checkpoint.extrapolate(now);
  const std::optional<LinkSet> link_set = link_.value().compute_recovery_set(now);
  const TimeSet set = link_set ? compose_link(*link_set) : checkpoint;
  return checkpoint.intersect(set).value_or(set);
}

// Rule 4. A queue widens a set until it overlaps, which is no evidence of agreement.
std::optional<TimeSet> SourceBound::update_disagreement(const TimeSet& own_set) {
  if (!is_truechimer() || !is_answering_) disagreement_ns_.reset();
  if (!is_truechimer()) return std::nullopt;
  const TimeSet set = state_.followed_set.value_or(state_.set.value());
  if (!own_set.overlaps(set)) {
    if (const Interval offset_ns = set.compute_offset_ns(own_set); !offset_ns.contains(0))
      disagreement_ns_ = offset_ns;
    return set;
  }
  if (!disagreement_ns_) return std::nullopt;
  // A link whose floor or calibration has ended may no longer be able to exclude the offset.
  const double link_width_ns =
      link_ ? link_->compute_margin_ns() + link_->get_lowest_round_trip_ns().value_or(HUGE_VAL) : 0;
  if (link_width_ns < disagreement_ns_->get_magnitude() &&
      set.extrapolate(own_set.get_anchor())
          .compute_error_ns(own_set.compute_midpoint().time)
          .contains(disagreement_ns_->get_midpoint()))
    return set.intersect(own_set.cover_jump(disagreement_ns_->get_magnitude()));
  disagreement_ns_.reset();
  return std::nullopt;
}

}  // namespace synctree
