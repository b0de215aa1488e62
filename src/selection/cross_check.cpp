#include "selection/cross_check.hpp"

#include <algorithm>

#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

/// A link that missed a grandmaster's fault misses its end too, so the dispute outlasts the fault.
constexpr Duration kSharedDisputeDuration = 20s;
/// Bridges the moments in which a lagging link narrows.
constexpr Duration kUnconfirmedDisputeDuration = 2s;
/// After this long, even a poor link has shown a fault of its grandmaster by itself.
constexpr Duration kMaxUnconfirmedDuration = 14s;
/// The order of two closer bounds changes from sample to sample, and the parent would with it.
constexpr double kDecisiveBoundRatio = 2;

/// Disputes `source` if `other` shows that their common grandmaster has moved.
void share_dispute(MonotonicTime now, const Source& other, Source& source) {
  const ParentDispute& dispute = other.get_parent_dispute();
  const bool has_noticed =
      source.get_reply().status.disputed_error_ns || source.get_fault_history().is_contradicted();
  if (has_noticed || dispute.get_objection() == Objection::kNone ||
      other.get_grandmaster() != source.get_grandmaster()) {
    return;
  }
  // While `other` still retracts its offers, the cause may be a relay, unless both links see it.
  const bool is_confirmed = other.is_available() && other.get_bound_ns() < source.get_bound_ns() &&
                            (dispute.is_stable(now) || source.has_open_suspicion());
  if (is_confirmed && other.is_grandmaster_contradicted()) {
    source.mark_disputed(now + kSharedDisputeDuration);
  } else if (is_confirmed || now < dispute.get_instability_start() + kMaxUnconfirmedDuration) {
    source.mark_disputed(now + kUnconfirmedDisputeDuration);
  }
}

/// Returns whether a grandmaster other than `excluded` and that of `source` agrees with `source`.
bool has_agreeing_grandmaster(MonotonicTime now, const Source& source, const SourceList& sources,
                              ClockIdentity excluded = 0) {
  return std::ranges::any_of(sources, [&](const auto& other) {
    return other->is_independent_witness(now, source) && other->get_grandmaster() != excluded &&
           are_consistent(source.get_time(), other->get_time());
  });
}

/// Returns whether two other grandmasters agree with each other, and none agrees with `source`.
bool is_outvoted(MonotonicTime now, const Source& source, const SourceList& sources) {
  const auto has_majority = [&](const auto& other) {
    return other->is_independent_witness(now, source) && !other->is_fault_suspected() &&
           has_agreeing_grandmaster(now, *other, sources, source.get_grandmaster());
  };
  return sources.size() > 2 && std::ranges::any_of(sources, has_majority) &&
         !has_agreeing_grandmaster(now, source, sources);
}

/// Returns whether `witness` excludes the estimate of `source`, and a held clock sides with it.
bool refutes_estimate(const Source& witness, const Source& source, const HeldClock& held_clock) {
  if (witness.get_condition() != SourceCondition::kUsable) return false;
  const TimeMap& time = witness.get_time();
  if (!held_clock.get_map()) {
    // Before the first lock, only a relay has a held clock.
    return !witness.get_reply().is_grandmaster() && !are_consistent(time, source.get_time());
  }
  if (witness.get_bound_ns() >= source.get_bound_ns() ||
      contains_estimate(time, source.get_time())) {
    return false;
  }
  // `source` may have moved the later maps.
  const TimeMap checkpoint = held_clock.get_fallback_checkpoint().extrapolate(time.anchor);
  const bool is_far_narrower = kDecisiveBoundRatio * witness.get_bound_ns() < source.get_bound_ns();
  return contains_estimate(time, checkpoint) &&
         (is_far_narrower || !contains_estimate(source.get_time(), checkpoint));
}

/// Returns whether another grandmaster's usable `witness` contains both estimates of `source`.
bool confirms_offer(const Source& witness, const Source& source) {
  return witness.confirms_held_clock() && witness.get_grandmaster() != source.get_grandmaster() &&
         source.is_precise() &&
         witness.get_time().slow_rate_ppb.contains(source.get_time().rate_ppb) &&
         contains_estimate(witness.get_time(), source.get_time());
}

/// Returns whether `other` contradicts `source` over a link that has broken more recently.
bool has_newer_fault(MonotonicTime now, const Source& other, const Source& source) {
  return other.is_precise() &&
         other.get_fault_history().has_later_fault(source.get_fault_history(),
                                                   now - kCommonFaultWindow) &&
         !are_consistent(source.get_time(), other.get_time());
}

/// Returns whether the grandmaster of `source`, measured by `other`, has jumped away from its
/// offer. Either that grandmaster is faulty, or the link of `source` has missed a local jump.
bool has_grandmaster_jumped(MonotonicTime now, const Source& other, const Source& source) {
  return other.is_opposing(now) &&
         other.get_reply().identity.clock_identity == source.get_grandmaster() &&
         has_newer_fault(now, other, source);
}

/// Returns whether two links broke together, which points to the local oscillator.
bool has_common_fault(MonotonicTime now, const SourceList& sources) {
  return std::ranges::count_if(sources, [&](const auto& source) {
           return source->has_link_broken_since(now - kCommonFaultWindow);
         }) >= 2;
}

}  // namespace

bool has_missed_fault(MonotonicTime now, const Source& source, const SourceList& sources) {
  return std::ranges::any_of(
      sources, [&](const auto& other) { return has_newer_fault(now, *other, source); });
}

bool has_contradicted_grandmaster(const Source& source, const SourceList& sources) {
  return std::ranges::any_of(sources, [&](const auto& other) {
    return other->is_grandmaster_contradicted() &&
           other->get_grandmaster() == source.get_grandmaster();
  });
}

void cross_check_sources(MonotonicTime now, const SourceList& sources,
                         const HeldClock& held_clock) {
  const bool is_oscillator_suspect = has_common_fault(now, sources);
  for (const auto& source : sources) {
    if (!source->is_available()) continue;
    for (const auto& other : sources) {
      share_dispute(now, *other, *source);
      if (has_grandmaster_jumped(now, *other, *source)) source->mark_disputed(now);
      if (source->is_disputed() && confirms_offer(*other, *source)) {
        source->get_fault_history().record_confirmation();
      }
      if (refutes_estimate(*other, *source, held_clock)) source->mark_refuted(now);
    }
    // A wide or slow link may not have shown the jump.
    const bool is_lagging =
        is_oscillator_suspect && (!source->is_precise() || has_missed_fault(now, *source, sources));
    if (is_lagging || is_outvoted(now, *source, sources)) source->mark_disputed(now);
  }
}

}  // namespace synctree
