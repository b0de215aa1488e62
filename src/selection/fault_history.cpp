#include "selection/fault_history.hpp"

#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

constexpr Duration kSettlingDuration = 3s;
/// A ramp breaks the link again and again. The source stays suspect between those faults.
constexpr Duration kRepeatedFaultProbation = 12s;
/// Long enough for a small frequency step to show as phase, and inside the 30 s re-lock limit.
constexpr Duration kGrandmasterProbation = 20s;

}  // namespace

void FaultHistory::record_fault(MonotonicTime now, bool is_grandmaster,
                                const HeldClock& held_clock) {
  const bool was_suspect = is_suspect(now);
  probation_end_ = now + (has_fault_since(now - kCommonFaultWindow) ? kRepeatedFaultProbation
                                                                    : kSettlingDuration);
  if (was_suspect && evidence_) {
    // This fault may be the end of the previous one.
    evidence_->held_clock.reset();
  } else if (is_grandmaster && held_clock.get_map()) {
    if (!evidence_ || !has_fault_since(now - kRelatedFaultWindow)) {
      evidence_ = std::make_unique<Evidence>(Evidence{held_clock.get_oldest_checkpoint()});
    }
    evidence_->held_clock = held_clock;
    probation_end_ = now + kGrandmasterProbation;
  }
  is_contradicted_ = false;
  fault_time_ = now;
}

void FaultHistory::restore_dispute(MonotonicTime now, const Dispute& dispute) {
  evidence_ = std::make_unique<Evidence>(
      Evidence{.checkpoint = dispute.held_time, .contradicted_offer = dispute.refused_time});
  is_contradicted_ = true;
  fault_time_ = now;
}

void FaultHistory::clear_suspicion() {
  is_contradicted_ = false;
  probation_end_ = fault_time_ + kSettlingDuration;
  evidence_.reset();
}

void FaultHistory::check_offer(MonotonicTime now, const TimeMap& offer) {
  if (!evidence_) return;
  if (!has_fault_since(now - kDistrustDuration)) {
    clear_suspicion();
  } else if (!are_consistent(offer, evidence_->checkpoint) ||
             (evidence_->held_clock && evidence_->held_clock->is_distinct_from(offer))) {
    is_contradicted_ = true;
    evidence_->contradicted_offer = offer;
  } else if (evidence_->contradicted_offer &&
             !are_consistent(offer, *evidence_->contradicted_offer)) {
    // The source has moved back; the intervals have not merely grown.
    is_contradicted_ = false;
  }
}

TimeMap FaultHistory::cover_checkpoint(const TimeMap& time) const {
  return evidence_ ? compute_hull(time, evidence_->checkpoint) : time;
}

bool FaultHistory::is_settling(MonotonicTime now) const {
  return has_fault_since(now - kSettlingDuration);
}

}  // namespace synctree
