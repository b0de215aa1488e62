#include "selection/time_arbiter.hpp"

#include <algorithm>
#include <utility>

#include "selection/cross_check.hpp"
#include "selection/first_lock.hpp"
#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

constexpr double kSuddenWideningRatio = 2;
/// The share of a carried interval that one imprecise offer may cut off each end for good.
constexpr double kMaxCutShare = 0.25;
constexpr Duration kMaxSuspicionDuration = 15s;

TimeMap cover_opposing_sources(MonotonicTime now, const SourceList& sources, TimeMap time) {
  for (const auto& source : sources) {
    if (source->is_opposing(now)) time = compute_hull(time, source->get_time());
  }
  return time;
}

/// Returns whether `offer` is still wider than `carried`. A one-way burst widens one side only.
bool is_link_unlearned(const TimeMap& offer, const TimeMap& carried) {
  return offer.error_ns.get_width() > carried.error_ns.get_width() ||
         offer.error_ns.get_magnitude() > carried.error_ns.get_magnitude() ||
         offer.slow_rate_ppb.get_width() > kSuddenWideningRatio * carried.slow_rate_ppb.get_width();
}

/// Returns `offer`, narrowed by `carried`.
TimeMap carry_interval(const TimeMap& offer, const TimeMap& carried) {
  // A falling floor moves the edge of a wide offer, which would leave a sliver beside the truth.
  const bool is_sliver = offer.error_ns.get_width() > carried.error_ns.get_width() &&
                         !contains_estimate(offer, carried);
  return is_sliver ? carried : merge_maps(offer, carried);
}

/// Returns whether the held clock should keep what `offer` cuts off `carried`.
bool improves_carried_map(const Source& active, const TimeMap& offer, const TimeMap& carried) {
  const double width_ns = carried.error_ns.get_width();
  if (active.confirms_held_clock()) return offer.error_ns.get_width() < width_ns;
  // A wide offer may cut one end. Its floor may still fall, so only a shallow cut is kept.
  const Interval offered_ns = align_map(carried, offer).error_ns;
  const Interval core_ns = carried.error_ns.widen(-kMaxCutShare * width_ns);
  return active.get_condition() == SourceCondition::kUsable && !active.has_open_suspicion() &&
         offered_ns.covers(core_ns) && !offered_ns.covers(carried.error_ns);
}

/// Ends the suspicion of a grandmaster whose time the node has long been taking through a relay.
void clear_confirmed_grandmaster(MonotonicTime now, const SourceList& sources,
                                 const Source& active) {
  for (const auto& source : sources) {
    FaultHistory& history = source->get_fault_history();
    if (source->is_opposing(now) && source->get_grandmaster() == active.get_grandmaster() &&
        !history.has_fault_since(now - kCommonFaultWindow) &&
        active.get_usable_duration(now) >= kHoldDown &&
        are_consistent(active.get_time(), source->get_time())) {
      history.clear_suspicion();
    }
  }
}

}  // namespace

TimeArbiter::TimeArbiter(const OscillatorLimits& limits,
                         const std::optional<RestoredTime>& restored_time)
    : limits_(limits), grandmasters_(restored_time.has_value()), held_clock_(limits) {
  if (!restored_time) return;
  opposition_.set_oscillator_suspect(true);
  const std::optional<Dispute>& dispute = restored_time->dispute;
  if (dispute) refusal_.restore(*dispute);
  held_clock_.reset(dispute ? dispute->held_time : restored_time->time);
  unresolved_time_ = restored_time->time;
}

void TimeArbiter::assess_sources(Instant now, const SourceList& sources, const Source* active,
                                 double phase_budget_ns) {
  bool must_fall_back = false;
  for (const auto& source : sources) {
    const bool is_retracted = source->update_offer(now, limits_, held_clock_, phase_budget_ns);
    refusal_.apply_restored(now.monotonic, *source, limits_);
    if (!is_retracted) continue;
    if (source->get_fault_history().is_settling(now.monotonic)) {
      opposition_.set_oscillator_suspect(true);
    }
    must_fall_back |= source.get() == active || may_have_set_held_clock(*source);
  }
  if (must_fall_back) {
    held_clock_.retract_recent_maps(now.oscillator);
    fallback_time_ = now.oscillator;
    ++retraction_count_;
  }
  std::optional<TimeMap> carried_map = held_clock_.get_map();
  if (carried_map && unresolved_time_)
    carried_map = cover_unresolved_time(carried_map->extrapolate(now.oscillator));
  for (const auto& source : sources) {
    source->update_condition(now.monotonic, held_clock_, carried_map, phase_budget_ns);
  }
  cross_check_sources(now.monotonic, sources, held_clock_);
  if (const Source* overruling =
          opposition_.find_overruling_source(now.monotonic, sources, held_clock_)) {
    replace_held_clock(sources, overruling->get_time());
  } else {
    refusal_.update(sources);
  }
}

// A former parent may now be a child, which repeats each retraction, so it counts only once.
bool TimeArbiter::may_have_set_held_clock(const Source& source) const {
  const ClockIdentity parent = source.get_reply().identity.clock_identity;
  return (parent == followed_parent_ || parent == held_clock_parent_) && held_clock_.get_map() &&
         held_clock_.get_accepted_map().anchor > fallback_time_;
}

void TimeArbiter::replace_held_clock(const SourceList& sources,
                                     const std::optional<TimeMap>& time) {
  held_clock_.reset(time);
  for (const auto& source : sources) source->get_fault_history().clear_suspicion();
  grandmasters_ = GrandmasterComparison{};
  refusal_ = {};
  ++retraction_count_;
}

double TimeArbiter::compute_excess_drift() const {
  const std::optional<TimeMap>& held_map = held_clock_.get_map();
  return held_map ? std::max(held_map->max_drift_ppb_per_s - limits_.max_drift_ppb_per_s, 0.0) : 0;
}

void TimeArbiter::widen_held_clock(const SourceList& sources, double margin_ns) {
  std::optional<TimeMap> time = held_clock_.get_map();
  if (time) time->error_ns = time->error_ns.widen(margin_ns);
  replace_held_clock(sources, time);
}

TimeVerdict TimeArbiter::decide_time(Instant now, const SourceList& sources, const Source* active,
                                     double phase_budget_ns) {
  const std::optional<TimeMap>& held_map = held_clock_.get_map();
  TimeVerdict verdict;
  if (active == nullptr || active->is_disputed()) {
    is_carrying_ = true;
    if (!held_map) return verdict;
    if (active == nullptr) {
      held_clock_.narrow_rate();
    } else {
      const TimeMap objections = active->cover_objections(held_map->extrapolate(now.oscillator));
      unresolved_time_ = cover_opposing_sources(now.monotonic, sources,
                                                compute_hull(objections, active->get_time()));
      verdict.disputed_time = active->get_time();
      verdict.disputed_error_ns = align_map(active->get_time(), objections).error_ns;
    }
    verdict.dispute = refusal_.describe_dispute(*held_map);
    verdict.time = cover_unresolved_time(held_map->extrapolate(now.oscillator));
    return verdict;
  }

  TimeMap time = active->get_time().extrapolate(now.oscillator);
  if (held_map) {
    time = follow_source(*active,
                         holdover_estimate_.refine_offer(time, held_clock_.get_accepted_map()),
                         held_map->extrapolate(now.oscillator));
  }
  if (const auto conflict = grandmasters_.cover_conflict(now.monotonic, sources, *active, time)) {
    verdict.has_grandmaster_conflict = true;
    time = *conflict;
  }
  const bool is_conflict_over_budget =
      verdict.has_grandmaster_conflict && time.error_ns.get_magnitude() > phase_budget_ns;
  if (!held_map && (is_conflict_over_budget ||
                    !is_ready_for_first_lock(now.monotonic, sources, *active, phase_budget_ns))) {
    return verdict;
  }
  // In a conflict the held clock covers both grandmasters, so that it is no witness for either.
  if (!held_map || verdict.has_grandmaster_conflict) held_clock_.accept_map(time);
  if (!active->confirms_held_clock()) {
    time = cover_opposing_sources(now.monotonic, sources, time);
  } else if (!is_carrying_) {
    opposition_.set_oscillator_suspect(false);
    clear_confirmed_grandmaster(now.monotonic, sources, *active);
  }
  verdict.time = time;
  if (unresolved_time_ || refusal_.has_value())
    verdict.dispute = refusal_.describe_dispute(*held_map);
  return verdict;
}

TimeMap TimeArbiter::follow_source(const Source& active, const TimeMap& offer,
                                   const TimeMap& held) {
  const ClockIdentity parent = active.get_reply().identity.clock_identity;
  if (std::exchange(followed_parent_, parent) != parent) is_carrying_ = true;
  if (is_carrying_ && active.permits_carrying()) {
    const TimeMap carried = compute_carried_map(active, offer, held);
    // A long-measured or narrower link outranks a held clock that a slow fault may have moved.
    const bool is_narrower = offer.error_ns.get_width() < carried.error_ns.get_width();
    const bool is_refuted = (active.is_established() || is_narrower) &&
                            active.confirms_held_clock() && !contains_estimate(offer, carried);
    is_carrying_ = !is_refuted && is_link_unlearned(offer, carried);
    // The edge of a wrong source's offer may cross the carried interval while it converges.
    const bool is_unchecked = active.get_condition() == SourceCondition::kCheckingFrequency;
    if (is_carrying_ && is_unchecked) return carried;
    if (is_carrying_) {
      const TimeMap merged = carry_interval(offer, carried);
      // A young link's interval grows far faster in a burst than the held clock's does.
      if (improves_carried_map(active, offer, carried)) {
        held_clock_.accept_map(merged);
        unresolved_time_.reset();
      }
      return merged;
    }
  }
  // An offer widens when a fault is suspected upstream or on the link, so it is covered whole. A
  // held clock widened with it would then agree with the faulty side.
  if (is_offer_widened(active, offer, held)) {
    unresolved_time_ = offer;
    return compute_hull(held, offer);
  }
  held_clock_.accept_map(offer);
  held_clock_parent_ = parent;
  if (!active.has_open_suspicion()) last_unsuspected_time_ = offer.anchor;
  unresolved_time_.reset();
  return held_clock_.compute_narrowed_map();
}

// After a relay's fault, its links have wide rate intervals, which a burst turns into a wide bound.
// The held rate still applies unless the local oscillator was the one that jumped.
TimeMap TimeArbiter::compute_carried_map(const Source& active, const TimeMap& offer,
                                         const TimeMap& held) const {
  TimeMap carried = cover_unresolved_time(held);
  const bool is_oscillator_trusted =
      !opposition_.is_oscillator_suspect() || active.is_fault_shared();
  if (is_oscillator_trusted && !active.get_reply().is_grandmaster() &&
      held.slow_rate_ppb.overlaps(offer.slow_rate_ppb)) {
    carried.slow_rate_ppb = held.slow_rate_ppb;
  }
  return carried;
}

bool TimeArbiter::is_offer_widened(const Source& active, const TimeMap& offer,
                                   const TimeMap& held) const {
  const double offer_width_ns = offer.error_ns.get_width();
  const double held_width_ns = held.error_ns.get_width();
  const bool has_rate_widened =
      offer.slow_rate_ppb.get_width() > kSuddenWideningRatio * held.slow_rate_ppb.get_width();
  // A lasting suspicion of a small fault must not leave the node on an ever wider held clock.
  const bool is_recent = offer.anchor - last_unsuspected_time_ <= kMaxSuspicionDuration;
  const bool is_resolved = !is_recent && offer_width_ns < held_width_ns &&
                           active.confirms_held_clock() && !active.has_open_suspicion();
  if (is_resolved) return false;
  if (has_rate_widened && !held.slow_rate_ppb.contains(offer.rate_ppb)) return true;
  if (active.has_open_suspicion()) return is_recent || offer_width_ns >= held_width_ns;
  // A parent in holdover may be covering both sides of a dispute.
  const bool is_stale = active.get_condition() == SourceCondition::kStaleChain;
  return ((is_recent || is_stale) && has_rate_widened) ||
         offer_width_ns > kSuddenWideningRatio * held_width_ns;
}

TimeMap TimeArbiter::cover_unresolved_time(const TimeMap& held) const {
  return unresolved_time_ ? compute_hull(held, *unresolved_time_) : held;
}

}  // namespace synctree
