#include "integrity/fault_detector.hpp"

#include <utility>

namespace synctree {
namespace {

/// Queueing hides most of a set's compression. journal/bugs/late-detection-of-silent-faults.md has
/// the measurements.
constexpr double kDeficitGain = 4;
/// Later, a change of rate would count as a step.
constexpr Duration kAbruptStepDuration = 1s;

}  // namespace

DetectorResult FaultDetector::add_observation(const SourceObservation& source) {
  track_ramp(source);
  return {measure_step(source), track_compression(source)};
}

// Rule 9.
std::optional<Interval> FaultDetector::measure_step(const SourceObservation& source) {
  const TimeSet& set = source.set;
  const auto start_tracker = [&](const TimeSet& earlier_set) {
    step_tracker_ =
        std::make_unique<StepTracker>(earlier_set.extrapolate(set.get_anchor()), step_.size_ns);
    step_.time = source.now;
    abrupt_step_ns_.reset();
  };
  // The midpoint of an older checkpoint is too uncertain, unless it has hardly grown.
  if (source.has_new_fault) {
    cancel_measurement();
    const double growth_ns = 2 * (source.checkpoint.extrapolate(set.get_anchor()).get_radius_ns() -
                                  source.checkpoint.get_radius_ns());
    if (set.get_anchor() < source.checkpoint.get_anchor() + 2 * kHorizon ||
        growth_ns < kNearFloorNs)
      start_tracker(source.checkpoint);
  }
  if (!step_tracker_ && source.repaired_set != nullptr) start_tracker(*source.repaired_set);
  // The margin of a calibration differs between the directions, and belongs to one route.
  const LinkBound* const link = source.link;
  const bool is_calibrated = link != nullptr && link->get_calibration() != nullptr;
  if (is_calibrated && source.is_surveying) cancel_measurement();
  if (step_.time <= source.now - kAdoptionTimeout) restore_step({});
  if (!step_tracker_) return std::nullopt;

  const double margin_ns = link != nullptr && !is_calibrated ? link->compute_margin_ns() : 0;
  step_tracker_->add_set(set, margin_ns);
  const bool is_queued =
      !source.is_surveying && 2 * set.get_radius_ns() > min_width_ns_ + kNearFloorNs;
  if (is_queued && source.now >= source.set_start + kConfirmationDuration)
    step_tracker_->note_queue();
  const Interval step_ns = step_tracker_->compute_step_ns(margin_ns).value_or(Interval{});
  if (!step_ns.contains(0)) {
    cancel_measurement();
    return step_ns;
  }
  step_.size_ns = step_tracker_->estimate_step_ns(step_ns);
  measure_abrupt_step(source);
  if (abrupt_step_ns_) {
    const double sum_ns = step_ns.clamp(step_tracker_->get_earlier_step_ns() + *abrupt_step_ns_);
    if (std::abs(sum_ns) > std::abs(step_.size_ns)) step_.size_ns = sum_ns;
  }
  if (source.now >= source.set_start + kHorizon && !source.is_surveying && !is_queued)
    end_measurement();
  return std::nullopt;
}

// Rule 9. The checkpoint's midpoint has a horizon of the node's own drift, which can hide most of a
// step. The set that became empty has none.
void FaultDetector::measure_abrupt_step(const SourceObservation& source) {
  if (!source.emptied_set || source.now > step_.time + kAbruptStepDuration) return;
  const TimeSet earlier_set = source.emptied_set->extrapolate(source.set.get_anchor());
  const Interval step_ns = source.set.compute_offset_ns(earlier_set);
  // The end of a refused step returns from a time that was never covered.
  if (step_ns.contains(0) || !source.emptied_set->overlaps(source.checkpoint)) return;
  // A queue moves the new set's midpoint, but not its near end.
  const double gap_ns = step_ns.clamp(0);
  abrupt_step_ns_ =
      Interval{gap_ns, gap_ns}.widen(2 * earlier_set.get_radius_ns()).clamp(step_ns.get_midpoint());
}

// Each set is narrow at one end at a time, so two of them can conflict and never be disjoint.
bool FaultDetector::track_joint_set(const TimeSet& source_set, const TimeSet& own_set) {
  const TimeSet set = source_set.extrapolate(own_set.get_anchor());
  if (2 * std::abs(set.compute_offset_ns(own_set).get_midpoint()) <=
      std::max(set.get_radius_ns(), own_set.get_radius_ns())) {
    joint_set_.reset();
  } else if (!joint_set_) {
    joint_set_ = std::make_unique<PhaseSet<ReferenceTime>>(own_set);
  }
  return joint_set_ != nullptr;
}

bool FaultDetector::empties_joint_set(const TimeSet& set) {
  if (!joint_set_ || joint_set_->apply_box(set)) return false;
  joint_set_.reset();
  return true;
}

void FaultDetector::cancel_measurement() {
  if (step_tracker_) step_.size_ns = std::exchange(step_tracker_, {})->get_earlier_step_ns();
}

void FaultDetector::restore_step(MeasuredStep step) {
  step_tracker_.reset();
  step_ = step;
}

TimeSet FaultDetector::widen_for_step(const TimeSet& set) const {
  if (step_.size_ns == 0) return set;
  return set.compute_hull(set.shift_time(round_to_duration(-step_.size_ns)));
}

// Rule 10. A fault that ends before the set empties leaves it a false rate, with which it drifts
// away from true time while it regains its width.
std::optional<bool> FaultDetector::track_compression(const SourceObservation& source) {
  const LinkBound* const link = source.link;
  if (link == nullptr) return std::nullopt;
  if (has_lost_half_width_ && width_deficit_ns_ > 0 && !compression_)
    compression_ = std::make_unique<Compression>(Compression{source.checkpoint});
  if (!compression_) return std::nullopt;
  if (width_deficit_ns_ > compression_->max_deficit_ns) {
    compression_->max_deficit_ns = width_deficit_ns_;
    return true;
  }
  const OscillatorTime time = link->get_exchange_time();
  const std::optional<LinkSet> set = link->compute_set(time);
  const std::optional<LinkSet> recovery_set = link->compute_recovery_set(time);
  if (has_lost_half_width_ || !set || !recovery_set || !set->covers_times(*recovery_set))
    return std::nullopt;
  end_compression();
  return false;
}

TimeSet FaultDetector::widen_for_deficit(const TimeSet& set) const {
  return set.compute_hull(set.cover_jump(kDeficitGain * width_deficit_ns_));
}

TimeSet FaultDetector::widen_for_compression(const TimeSet& set, OscillatorTime now,
                                             const std::optional<TimeSet>& recovery_set) const {
  if (!compression_) return set;
  const TimeSet checkpoint = compression_->checkpoint.extrapolate(now);
  const TimeSet recent_set = recovery_set.value_or(checkpoint);
  return set.compute_hull(checkpoint.intersect(recent_set).value_or(recent_set));
}

// Rule 11. A source with a link rests on that link's packets until the link breaks, even if its own
// polygon restarts earlier.
void FaultDetector::track_ramp(const SourceObservation& source) {
  if (!source.emptied_set) return ramp_tracker_.reset();
  const MonotonicTime restart_time =
      source.link != nullptr ? source.break_time
                             : (source.has_new_fault ? source.now : MonotonicTime::min());
  if (!ramp_tracker_) {
    if (restart_time != MonotonicTime::min())
      ramp_tracker_ = std::make_unique<RampTracker>(restart_time, *source.emptied_set);
  } else if (restart_time > ramp_tracker_->get_restart_time()) {
    ramp_tracker_->add_restart(restart_time, *source.emptied_set);
  } else if (source.link == nullptr || source.link->is_confirmed(source.set.get_anchor())) {
    ramp_tracker_->expire_drift(source.now);
  }
}

// Each edge of a set is a line through two of its constraints. If they are at most T old, a drift D
// takes the true rate at most D * T beyond that line, and the true time at most D * T * T / 2.
TimeSet FaultDetector::widen_for_ramp(const TimeSet& set, MonotonicTime now,
                                      const TimeSet& source_set, const LinkBound* link,
                                      bool is_suspect) const {
  if (!ramp_tracker_) return set;
  // A slow ramp outlasts the suspicion of its first break. Unlike a step, it compresses the next
  // set.
  const bool allows_step = is_suspect || width_deficit_ns_ > 0;
  const double lag_ppb = ramp_tracker_->compute_rate_lag_ppb(now, source_set, allows_step);
  if (lag_ppb == 0) return set;
  double lag_ns = std::abs(lag_ppb) * to_seconds(now - ramp_tracker_->get_restart_time()) / 2;
  if (link != nullptr) {
    lag_ns = std::min(lag_ns, link->compute_max_lag_ns(lag_ppb > 0 ? kUpstream : kDownstream,
                                                       set.get_anchor(), std::abs(lag_ppb)));
  }
  // With wider rates, the page would take the undo of a step during a pause for a jump, and not for
  // the reset that ends the refusal. So one change of rate extends only the time.
  const double ramp_lag_ppb = ramp_tracker_->compute_rate_lag_ppb(now, source_set, false);
  const Interval side = lag_ppb > 0 ? Interval{0, 1} : Interval{-1, 0};
  const ReferenceTime origin = set.compute_midpoint().time;
  return set.compute_hull({set.get_anchor(), origin,
                           set.compute_error_ns(origin) + side.scale(lag_ns),
                           set.get_rate_ppb() + side.scale(std::abs(ramp_lag_ppb)),
                           set.get_limits(), set.get_assurance()});
}

void WidthRestorer::add_source(const FaultDetector& source, bool is_answering) {
  if (is_answering) floor_deficit_ns_ = std::max(floor_deficit_ns_, source.floor_deficit_ns_);
  source_width_ns_ = std::min(
      source_width_ns_, std::max(source.min_width_ns_, source.sustained_width_.get_width_ns()));
  link_deficit_ns_ = std::max(link_deficit_ns_, source.width_deficit_ns_);
}

TimeSet WidthRestorer::widen_set(const TimeSet& set) {
  const double width_ns = 2 * set.get_radius_ns();
  // A wide source says nothing about a checkpoint that a narrower one gave.
  min_width_ns_ =
      std::min(std::max(min_width_ns_, width_ns), std::exchange(source_width_ns_, HUGE_VAL));
  const double deficit_ns = std::fdim(min_width_ns_, width_ns);
  const double link_deficit_ns = std::exchange(link_deficit_ns_, 0);
  const double widening_ns = (deficit_ns + std::exchange(floor_deficit_ns_, 0)) / 2 +
                             kDeficitGain * std::min(deficit_ns, link_deficit_ns);
  return widening_ns > 0 ? set.compute_hull(set.cover_jump(widening_ns)) : set;
}

}  // namespace synctree
