#include "selection/grandmaster_comparison.hpp"

#include <algorithm>
#include <utility>

#include "selection/cross_check.hpp"
#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

/// An upstream oscillator fault displaces a relay's estimate for less than this.
constexpr Duration kMaxDisplacementDuration = 45s;

Interval remove_wider_end(Interval error) {
  return Interval{}.widen(std::max(std::min(-error.low, error.high), 0.0));
}

/// A relay that sees a conflict widens one end of its offer, which hides the conflict from this
/// node. Returns the offer without that widening, if it then contradicts `active`.
std::optional<TimeMap> find_hidden_conflict(const Source& source, const Source& active) {
  if (!source.is_established() || source.get_reply().is_grandmaster()) return std::nullopt;
  TimeMap time = source.get_time();
  time.error_ns = remove_wider_end(time.error_ns);
  if (are_consistent(time, active.get_time())) return std::nullopt;
  time.slow_rate_ppb =
      remove_wider_end(time.slow_rate_ppb.shift(-time.rate_ppb)).shift(time.rate_ppb);
  return time;
}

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
  const MonotonicTime conflict_start =
      std::min(std::exchange(conflict_start_, MonotonicTime::max()), now);
  for (const auto& source : sources) {
    if (!source->is_independent_witness(now, active)) continue;
    const bool is_evident = source->contradicts_time(active.get_time());
    // Two relays that covered each other's whole offers would widen them without end.
    std::optional<TimeMap> other_time = find_hidden_conflict(*source, active);
    if (is_evident && !other_time) other_time = source->get_time();
    if (!other_time) {
      has_majority |= source->get_usable_duration(now) >= kHoldDown;
      continue;
    }
    const bool has_never_agreed = is_corroborated_ && !source->is_established();
    if (has_never_agreed || is_ruled_out_by_link(now, *source, active) ||
        has_better_witness(now, *source, sources) ||
        has_contradicted_grandmaster(*source, sources)) {
      continue;
    }
    conflict_start_ = conflict_start;
    if (is_evident || now - conflict_start >= kMaxDisplacementDuration) {
      covering_time = compute_hull(covering_time.value_or(time), *other_time);
    }
  }
  is_corroborated_ |= has_majority;
  return has_majority ? std::nullopt : covering_time;
}

}  // namespace synctree
