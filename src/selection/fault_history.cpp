#include "selection/fault_history.hpp"

#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

constexpr Duration kSettlingDuration = 3s;
/// Long enough for a small frequency step to show as phase, and inside the 30 s re-lock limit.
constexpr Duration kGrandmasterProbation = 20s;
/// Faults closer than this may be one ramp, so they share the checkpoint from before the first.
constexpr Duration kRelatedFaultWindow = 5min;

}  // namespace

void FaultHistory::record_fault(MonotonicTime now, bool is_grandmaster,
                                const HeldClock& held_clock) {
  const bool was_suspect = is_suspect(now);
  const std::optional<TimeMap>& held_map = held_clock.get_map();
  probation_end_ = now + kSettlingDuration;
  if (was_suspect && evidence_) {
    // This fault may be the end of the previous one.
    evidence_->latest_map.reset();
  } else if (is_grandmaster && held_map) {
    if (!evidence_ || !has_fault_since(now - kRelatedFaultWindow)) {
      evidence_ = std::make_unique<Evidence>(Evidence{held_clock.get_oldest_checkpoint()});
    }
    evidence_->latest_map = held_map;
    probation_end_ = now + kGrandmasterProbation;
  }
  is_contradicted_ = false;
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
             (evidence_->latest_map && !are_consistent(offer, *evidence_->latest_map))) {
    is_contradicted_ = true;
  }
}

bool FaultHistory::is_settling(MonotonicTime now) const {
  return has_fault_since(now - kSettlingDuration);
}

}  // namespace synctree
