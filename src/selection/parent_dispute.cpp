#include "selection/parent_dispute.hpp"

#include <algorithm>

#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

/// Two ends of a faulty oscillator's links detect the fault within about one burst of each other.
constexpr Duration kDetectionSkew = 20s;
/// After a fault, a congested link needs about this long to narrow its rate interval again.
constexpr Duration kRateConvergenceDuration = 60s;
/// A parent that has not measured its ramp yet retracts its intervals more often than this.
constexpr Duration kStableDisputeDuration = 10s;

bool do_held_clocks_disagree(Interval disputed_error_ns, const ParentDispute::Evidence& evidence) {
  const TimeMap& offer = evidence.offer;
  const TimeMap& held_map = evidence.held_clock.get_map().value();
  const Interval parent_held_ns = offer.error_ns + disputed_error_ns;
  // A held interval grows far faster than the error of its estimate.
  return !align_map(offer, held_map).error_ns.overlaps(parent_held_ns) ||
         (evidence.is_precise && contains_estimate(offer, held_map) &&
          !parent_held_ns.contains(-compute_offset_ns(offer, held_map)));
}

Objection find_objection(MonotonicTime now, const ParentDispute::Evidence& evidence) {
  const auto& [reply, offer, is_precise, held_clock, link_faults] = evidence;
  // A reply without a lease may still name the parent's previous grandmaster.
  if (reply.chain_expiry <= reply.request_time ||
      link_faults.has_fault_since(now - kCommonFaultWindow)) {
    return Objection::kNone;
  }
  if (!are_consistent(offer, held_clock.get_map().value())) return Objection::kProven;
  // An ageing held interval comes to overlap any offer, but its estimate stays apart.
  const TimeMap accepted = held_clock.get_accepted_map().extrapolate(offer.anchor);
  const bool has_rate_moved = is_precise && !accepted.slow_rate_ppb.contains(offer.rate_ppb);
  return has_rate_moved || !contains_estimate(offer, accepted) ? Objection::kLikely
                                                               : Objection::kNone;
}

}  // namespace

void ParentDispute::record_retraction(MonotonicTime now) {
  if (now >= retraction_time_ + kCommonFaultWindow) instability_start_ = now;
  retraction_time_ = now;
}

void ParentDispute::judge_dispute(MonotonicTime now, Interval disputed_error_ns,
                                  const Evidence& evidence) {
  // The parent's held interval grows over the evidence, so the verdict lasts until a retraction.
  is_overruled_ =
      is_stable(now) &&
      (is_overruled_ || evidence.link_faults.has_fault_since(retraction_time_ - kDetectionSkew) ||
       do_held_clocks_disagree(disputed_error_ns, evidence));
  objection_ = is_overruled_ ? Objection::kNone : find_objection(now, evidence);
}

void ParentDispute::clear_verdict() {
  is_overruled_ = false;
  objection_ = Objection::kNone;
}

bool ParentDispute::is_stable(MonotonicTime now) const {
  return now >= retraction_time_ + kStableDisputeDuration;
}

bool ParentDispute::is_fault_shared(MonotonicTime now, const FaultHistory& link_faults) const {
  const MonotonicTime start =
      std::max(retraction_time_ - kDetectionSkew, now - kRateConvergenceDuration);
  return link_faults.has_fault_since(start) &&
         !link_faults.has_fault_since(retraction_time_ + kDetectionSkew);
}

}  // namespace synctree
