// What a node covers of a source whose fault is too small to make it miss the checkpoint.
#include <utility>

#include "bound/source_bound.hpp"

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
