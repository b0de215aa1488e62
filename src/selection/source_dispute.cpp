// The methods of Source that decide whether its offer may be wrong.
#include <algorithm>
#include <utility>

#include "selection/map_arithmetic.hpp"
#include "selection/source.hpp"

namespace synctree {
namespace {

/// A new link's first offers may be wrong, so only a contradiction of this age is a refusal.
constexpr Duration kMinRefusalAge = 10s;
/// A burst can delay the proof of a fault, so a grandmaster is disputed on a suspicion of this age.
/// An older one is taken for a change of the path.
constexpr Interval kSuspicionDisputeWindowS{0.5, 20};

}  // namespace

bool Source::detect_retraction(MonotonicTime now, const HeldClock& held_clock) {
  const SourceStatus& status = get_reply().status;
  const LinkEstimator& estimator = session_.get_estimator().value();
  const bool was_fault_suspected =
      std::exchange(is_fault_suspected_, estimator.is_fault_suspected());
  const std::uint32_t fault_count = estimator.get_oscillator_fault_count();
  const bool has_link_fault = fault_count > std::exchange(oscillator_fault_count_, fault_count);
  if (!has_open_suspicion_) open_suspicion_start_ = now;
  if (has_link_fault) {
    const bool is_repeated =
        fault_history_.has_fault_since(std::min(now - kCommonFaultWindow, open_suspicion_start_));
    proof_delay_ = is_repeated ? Duration{} : now - open_suspicion_start_;
    fault_history_.record_fault(now, link_, get_reply().is_grandmaster() ? &held_clock : nullptr);
  }

  const bool is_new_epoch =
      status.oscillator_epoch != std::exchange(oscillator_epoch_, status.oscillator_epoch);
  if (is_new_epoch) {
    // A restart may have repaired a grandmaster, or may hide its fault, so it is judged again.
    const bool was_right = is_precise_ && !has_open_suspicion_ && held_clock.get_map() &&
                           contains_estimate(held_clock.get_accepted_map(), offer_);
    if ((is_disputed_ && !was_right && get_reply().is_grandmaster()) ||
        fault_history_.is_contradicted()) {
      fault_history_.record_fault(now, link_, &held_clock);
    }
    is_established_ = false;
  }
  const bool has_parent_retracted =
      status.retraction_count != std::exchange(retraction_count_, status.retraction_count) &&
      !is_new_epoch;
  if (has_parent_retracted || is_new_epoch) {
    parent_dispute_.record_retraction(now);
    check_start_ = now;
  }
  const bool is_new_suspicion = is_fault_suspected_ && !was_fault_suspected;
  if (is_new_suspicion) suspicion_start_ = now;
  return has_link_fault || has_parent_retracted || is_new_suspicion;
}

void Source::decide_dispute(MonotonicTime now, const HeldClock& held_clock) {
  const std::optional<TimeMap>& held_map = held_clock.get_map();
  if (get_grandmaster() != disputed_grandmaster_) dispute_end_ = MonotonicTime::min();
  const bool is_in_doubt = assess_parent_dispute(now, held_clock);
  const bool is_contradicted = has_offer_ && held_map && !are_consistent(offer_, *held_map);
  update_refusal(now, held_clock, is_contradicted);
  is_disputed_ = is_in_doubt || is_contradicted || is_reacquiring(now, held_clock) ||
                 fault_history_.is_suspect(now) || now < dispute_end_ ||
                 is_grandmaster_suspected(now, held_clock);
}

void Source::update_refusal(MonotonicTime now, const HeldClock& held_clock, bool is_contradicted) {
  if (has_offer_ && held_clock.get_map() && fault_history_.is_contradicted()) {
    const Interval held_error_ns = align_map(offer_, held_clock.get_accepted_map()).error_ns;
    fault_history_.record_max_error(held_error_ns.get_magnitude() + get_bound_ns());
  }
  // A new link cannot break, and the ageing held interval would come to accept its offer.
  const bool is_unrecorded = is_contradicted && is_precise_ && !is_established_ &&
                             get_reply().is_grandmaster() && !fault_history_.is_suspect(now);
  contradiction_start_ = is_unrecorded ? std::min(contradiction_start_, now) : MonotonicTime::max();
  if (is_unrecorded && now - contradiction_start_ >= kMinRefusalAge) {
    fault_history_.refuse_offer(now, offer_, held_clock, link_);
  }
}

void Source::mark_disputed(MonotonicTime end_time) {
  disputed_grandmaster_ = get_grandmaster();
  dispute_end_ = std::max(dispute_end_, end_time);
  is_disputed_ = true;
  condition_ = std::min(condition_, SourceCondition::kDisputed);
}

bool Source::is_reacquiring(MonotonicTime now, const HeldClock& held_clock) const {
  if (!fault_history_.has_fault_since(now - kCommonFaultWindow)) return false;
  // An offer that agrees only because it is wide does not confirm the held clock.
  if (!is_precise_) return true;
  // A relay's offer is displaced until its own upstream link has shown the fault too.
  return !get_reply().is_grandmaster() &&
         fault_history_.has_fault_since(now - compute_upstream_wait(now)) && held_clock.get_map() &&
         !contains_estimate(held_clock.get_accepted_map(), offer_);
}

Duration Source::compute_upstream_wait(MonotonicTime now) const {
  const bool is_recent = fault_history_.has_fault_since(now - kCommonFaultWindow);
  return kUpstreamDetectionDuration - (is_recent ? proof_delay_ : Duration{});
}

bool Source::is_grandmaster_suspected(MonotonicTime now, const HeldClock& held_clock) const {
  const bool has_moved = has_open_suspicion_ && has_offer_ && held_clock.get_map() &&
                         !contains_estimate(held_clock.get_accepted_map(), offer_);
  return (is_fault_suspected_ || has_moved) && get_reply().is_grandmaster() &&
         kSuspicionDisputeWindowS.contains(to_seconds(now - suspicion_start_));
}

bool Source::assess_parent_dispute(MonotonicTime now, const HeldClock& held_clock) {
  const std::optional<Interval>& disputed_error_ns = get_reply().status.disputed_error_ns;
  if (disputed_error_ns && has_offer_ && held_clock.get_map()) {
    parent_dispute_.judge_dispute(now, *disputed_error_ns,
                                  {get_reply(), offer_, is_precise_, held_clock, fault_history_});
  } else {
    parent_dispute_.clear_verdict();
  }
  return disputed_error_ns && !parent_dispute_.is_overruled();
}

bool Source::is_witness(MonotonicTime now) const {
  return has_offer_ && condition_ >= SourceCondition::kDisputed && !session_.is_silent() &&
         !get_reply().status.disputed_error_ns && !fault_history_.is_settling(now);
}

bool Source::contradicts_time(const TimeMap& time) const {
  TimeMap offer = offer_;
  if (!is_precise_) {
    const LinkEstimator& estimator = session_.get_estimator().value();
    offer.error_ns = offer.error_ns.widen(estimator.get_round_trip_floor_ns().value_or(0) / 2);
  }
  return !are_consistent(time, offer);
}

TimeMap Source::cover_objections(const TimeMap& held) const {
  TimeMap result = fault_history_.cover_checkpoint(held);
  if (const auto& disputed_error_ns = get_reply().status.disputed_error_ns) {
    TimeMap parent_held = offer_;
    parent_held.error_ns = parent_held.error_ns + *disputed_error_ns;
    result = compute_hull(result, parent_held);
  }
  return result;
}

}  // namespace synctree
