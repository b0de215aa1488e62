#include "selection/fault_history.hpp"

#include <algorithm>
#include <cmath>

#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

constexpr Duration kSettlingDuration = 3s;
/// A ramp breaks the link again and again. The source stays suspect between those faults.
constexpr Duration kRepeatedFaultProbation = 12s;
/// Long enough for a small frequency step to show as phase, and inside the 30 s re-lock limit.
constexpr Duration kGrandmasterProbation = 20s;

/// Returns whether `offer` is about as narrow as `map` was, and has nearly the same estimate.
bool matches_map(const TimeMap& offer, const TimeMap& map) {
  const double offset_ns = compute_offset_ns(offer, map);
  const double width_ns = map.error_ns.get_width();
  return offer.error_ns.get_width() < 2 * width_ns &&
         std::abs(offset_ns) < std::min(width_ns, offer.error_ns.get_width()) / 4;
}

}  // namespace

void FaultHistory::record_fault(MonotonicTime now, const LinkMap& link,
                                const HeldClock* held_clock) {
  const bool was_suspect = is_suspect(now);
  Duration probation = kRepeatedFaultProbation;
  if (incident_ && (was_suspect || !incident_->is_reverted)) {
    incident_->is_reverted = false;
    incident_->previous_displacement_ns = incident_->displacement_ns;
  } else {
    incident_ = std::make_unique<Incident>(Incident{.original_link = link});
    probation = kSettlingDuration;
  }
  if (held_clock != nullptr && held_clock->get_map() &&
      !(was_suspect && incident_->original_clock)) {
    incident_->original_clock = *held_clock;
    probation = kGrandmasterProbation;
  }
  fault_time_ = now;
  probation_end_ = now + probation;
}

void FaultHistory::refuse_offer(MonotonicTime now, const TimeMap& offer,
                                const HeldClock& held_clock, const std::optional<LinkMap>& link) {
  incident_ = std::make_unique<Incident>(
      Incident{.original_link = link,
               .original_clock = held_clock,
               .refused_offer = offer,
               .refused_offset_ns = compute_offset_ns(offer, held_clock.get_accepted_map())});
  fault_time_ = now;
}

void FaultHistory::shorten_probation() { probation_end_ = fault_time_ + kSettlingDuration; }

void FaultHistory::record_confirmation() {
  if (is_reverted()) return clear_suspicion();
  shorten_probation();
}

void FaultHistory::record_max_error(double max_error_ns) {
  if (is_contradicted() && 2 * max_error_ns < std::abs(incident_->refused_offset_ns))
    incident_->refused_offer.reset();
}

void FaultHistory::clear_suspicion() {
  shorten_probation();
  if (!incident_) return;
  incident_->original_clock.reset();
  incident_->refused_offer.reset();
}

void FaultHistory::check_offer(MonotonicTime now, const LinkMap& link, const TimeMap& offer) {
  if (!incident_) return;
  const Duration lifetime = is_reverted() ? kRepeatedFaultProbation : kCommonFaultWindow;
  if (!has_fault_since(now - (is_contradicted() ? kDistrustDuration : lifetime))) {
    incident_.reset();
    return;
  }
  Incident& incident = *incident_;
  const bool is_converging = has_fault_since(now - kRepeatedFaultProbation);
  const bool has_moved_back = incident.track_displacement(link) && is_converging;
  if (has_moved_back && !incident.is_reverted) incident.revert_faults();
  // The first offers of a reacquired link may be wrong, so they leave no lasting refusal.
  if (incident.is_reverted && is_converging) incident.refused_offer.reset();
  incident.compare_offer(offer,
                         incident.original_link && has_fault_since(now - kCommonFaultWindow));
}

bool FaultHistory::Incident::track_displacement(const LinkMap& link) {
  if (!original_link) return false;
  const Interval offset_ns = link.error_ns.shift(
      to_nanoseconds(link.estimate - original_link->compute_estimate(link.anchor)));
  if (std::abs(offset_ns.clamp(0)) > std::abs(displacement_ns))
    displacement_ns = offset_ns.clamp(0);
  // A lasting fault never reduces the displacement, so a fault that halves it is the end.
  const double threshold_ns = previous_displacement_ns / 2;
  return (threshold_ns > 0 && offset_ns.high < threshold_ns) ||
         (threshold_ns < 0 && offset_ns.low > threshold_ns);
}

void FaultHistory::Incident::revert_faults() {
  is_reverted = true;
  refused_offer.reset();
  // The last maps before a fault's detection may be wrong, so they cannot refuse its end.
  if (original_clock) original_clock->reset(original_clock->get_fallback_checkpoint());
}

void FaultHistory::Incident::compare_offer(const TimeMap& offer, bool is_recent) {
  if (!original_clock) return;
  if (const auto origin = original_clock->find_ramp_origin(offer)) {
    original_clock->reset(origin);
    revert_faults();
  }
  const TimeMap& original = original_clock->get_accepted_map();
  if (original_clock->is_distinct_from(offer)) {
    refused_offer = offer;
    refused_offset_ns = compute_offset_ns(offer, original);
  } else if (!refused_offer) {
    return;
  } else if (is_recent && matches_map(offer, original)) {
    refused_offer.reset();
  } else if (!are_distinct(offer, *refused_offer)) {
    refused_offer = merge_maps(offer, *refused_offer);
  } else if (!contains_estimate(offer, refused_offer->extrapolate(offer.anchor))) {
    // A ramp also moves the offer, but away from the original clock.
    const bool has_returned =
        2 * std::abs(compute_offset_ns(offer, original)) < std::abs(refused_offset_ns) ||
        compute_offset_ns(offer, *refused_offer) / refused_offset_ns < -0.5;
    refused_offer = has_returned ? std::nullopt : std::optional{offer};
  }
}

TimeMap FaultHistory::cover_checkpoint(const TimeMap& time) const {
  return incident_ && incident_->original_clock
             ? compute_hull(time, incident_->original_clock->get_fallback_checkpoint())
             : time;
}

bool FaultHistory::is_settling(MonotonicTime now) const {
  return has_fault_since(now - kSettlingDuration);
}

}  // namespace synctree
