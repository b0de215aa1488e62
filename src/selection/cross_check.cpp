#include "selection/cross_check.hpp"

#include <algorithm>

#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

/// Returns whether `other` shows that the grandmaster of `source` has moved. While `other` still
/// retracts offers, a relay may be the cause, so it implicates only an offer too wide to refute it.
bool is_implicated_by(MonotonicTime now, const Source& source, const Source& other) {
  if (!other.is_grandmaster_contradicted() || other.get_grandmaster() != source.get_grandmaster()) {
    return false;
  }
  const TimeMap& offer = source.get_time();
  return other.is_stable(now) ||
         (other.get_bound_ns() < source.get_bound_ns() &&
          align_map(offer, other.get_time()).error_ns.overlaps(offer.error_ns));
}

bool has_second_grandmaster(MonotonicTime now, const Source& source, const SourceList& sources) {
  return std::ranges::any_of(sources, [&](const auto& other) {
    return other->is_independent_witness(now, source) &&
           are_consistent(source.get_time(), other->get_time());
  });
}

/// Returns whether no other grandmaster agrees with `source`, and two agree with each other.
bool is_outvoted(MonotonicTime now, const Source& source, const SourceList& sources) {
  return sources.size() > 2 && !has_second_grandmaster(now, source, sources) &&
         std::ranges::any_of(sources, [&](const auto& first) {
           return first->is_independent_witness(now, source) &&
                  std::ranges::any_of(sources, [&](const auto& second) {
                    return second->is_independent_witness(now, source) &&
                           second->get_grandmaster() != first->get_grandmaster() &&
                           are_consistent(first->get_time(), second->get_time());
                  });
         });
}

}  // namespace

void cross_check_sources(MonotonicTime now, const SourceList& sources) {
  for (const auto& source : sources) {
    if (!source->is_available()) continue;
    const bool is_implicated = std::ranges::any_of(
        sources, [&](const auto& other) { return is_implicated_by(now, *source, *other); });
    if (is_implicated || is_outvoted(now, *source, sources)) source->mark_disputed();
  }
}

}  // namespace synctree
