#include "selection/grandmaster_comparison.hpp"

#include <algorithm>

#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

/// Each grandmaster is represented by the narrowest offer of its time. If two such offers
/// contradict each other, one link is wrong, and the disputed one counts for nothing, also once the
/// other is lost.
bool has_better_witness(MonotonicTime now, const Source& source, const SourceList& sources) {
  return std::ranges::any_of(sources, [&](const auto& other) {
    if (!other->has_offer() || other->get_grandmaster() != source.get_grandmaster()) return false;
    return (other->is_witness(now) && other->get_bound_ns() < source.get_bound_ns()) ||
           (source.is_disputed() && !other->is_disputed() &&
            !are_consistent(source.get_time(), other->get_time()));
  });
}

/// The local oscillator rules out a refused source, and one whose link broke, or is suspected to
/// have, while the active link did not. It cannot judge a slow divergence. A wide link that missed
/// a jump of that oscillator is ruled out too, because it may have taken the jump for a route
/// change.
bool is_ruled_out_by_link(MonotonicTime now, const Source& source, const Source& active) {
  const auto has_later_fault = [&](const Source& first, const Source& second) {
    return first.get_fault_history().has_later_fault(second.get_fault_history(),
                                                     now - kDistrustDuration);
  };
  return source.get_fault_history().is_contradicted() ||
         (source.has_open_suspicion() && !active.is_fault_suspected()) ||
         has_later_fault(source, active) ||
         (!source.is_precise() && has_later_fault(active, source));
}

}  // namespace

std::optional<TimeMap> GrandmasterComparison::cover_conflict(MonotonicTime now,
                                                             const SourceList& sources,
                                                             const Source& active,
                                                             const TimeMap& time) {
  std::optional<TimeMap> covering_time;
  bool has_majority = false;
  for (const auto& source : sources) {
    if (!source->is_independent_witness(now, active)) continue;
    if (!source->contradicts_time(active.get_time())) {
      has_majority |= source->get_usable_duration(now) >= kHoldDown;
      continue;
    }
    const bool has_never_agreed = is_corroborated_ && !source->is_established();
    if (!has_never_agreed && !is_ruled_out_by_link(now, *source, active) &&
        !has_better_witness(now, *source, sources)) {
      covering_time = compute_hull(covering_time.value_or(time), source->get_time());
    }
  }
  is_corroborated_ |= has_majority;
  return has_majority ? std::nullopt : covering_time;
}

}  // namespace synctree
