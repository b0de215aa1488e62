#include "selection/opposition_tracker.hpp"

#include <algorithm>

#include "selection/cross_check.hpp"
#include "selection/map_arithmetic.hpp"

namespace synctree {
namespace {

/// How long sources with independent evidence must oppose the held clock before they replace it.
constexpr Duration kIndependentOppositionDuration = 2s;
/// A replaced clock stays a witness for this long, in case the fault that replaced it ends.
constexpr Duration kReplacedClockLifetime = 5min;

/// Evidence counts once for each grandmaster, and once for each oscillator that saw this one jump.
bool are_independent(MonotonicTime now, const Source& first, const Source& second) {
  const MonotonicTime window_start = now - kCommonFaultWindow;
  return first.get_grandmaster() != second.get_grandmaster() ||
         (first.get_fault_history().has_fault_since(window_start) &&
          second.get_fault_history().has_fault_since(window_start));
}

/// A wide offer that agrees with both `source` and `held_map` supports neither.
bool has_independent_support(MonotonicTime now, const Source& source, const SourceList& sources,
                             const TimeMap& held_map) {
  return std::ranges::any_of(sources, [&](const auto& other) {
    return other.get() != &source && other->is_opposing(now) &&
           are_independent(now, source, *other) &&
           are_consistent(source.get_time(), other->get_time()) &&
           (other->is_precise() || !are_consistent(other->get_time(), held_map));
  });
}

/// Returns whether `offer` fits `replaced_map`, and is much closer to it than `held_map` is.
bool restores_time(const TimeMap& offer, const TimeMap& replaced_map, const TimeMap& held_map) {
  const ReferenceTime replaced_time = replaced_map.compute_estimate(offer.anchor);
  return are_consistent(offer, replaced_map) &&
         2 * std::chrono::abs(offer.estimate - replaced_time) <
             std::chrono::abs(held_map.compute_estimate(offer.anchor) - replaced_time);
}

}  // namespace

const Source* OppositionTracker::find_overruling_source(MonotonicTime now,
                                                        const SourceList& sources,
                                                        const HeldClock& held_clock) {
  const Source* strongest = nullptr;
  Duration required_duration = Duration::max();
  for (const auto& source : sources) {
    if (!held_clock.get_map() || !source->is_opposing(now)) continue;
    const auto duration = compute_required_duration(now, *source, sources, held_clock);
    if (duration && *duration < required_duration) {
      required_duration = *duration;
      strongest = source.get();
    }
  }
  if (strongest == nullptr) {
    opposition_start_.reset();
    return nullptr;
  }
  if (!opposition_start_) opposition_start_ = now;
  if (now - *opposition_start_ < required_duration) return nullptr;

  opposition_start_.reset();
  if (now >= replaced_time_expiry_) {
    replaced_time_ = held_clock.get_fallback_checkpoint();
    replaced_time_expiry_ = now + kReplacedClockLifetime;
  }
  return strongest;
}

std::optional<Duration> OppositionTracker::compute_required_duration(
    MonotonicTime now, const Source& source, const SourceList& sources,
    const HeldClock& held_clock) const {
  const TimeMap& held_map = held_clock.get_map().value();
  if (has_missed_fault(now, source, sources)) return std::nullopt;
  const bool is_precise = source.is_precise() && !source.is_fault_suspected();
  if (is_precise && has_independent_support(now, source, sources, held_map)) {
    return kIndependentOppositionDuration;
  }
  const bool is_held_clock_confirmed =
      std::ranges::any_of(sources, [](const auto& other) { return other->confirms_held_clock(); });
  if (is_held_clock_confirmed) return std::nullopt;
  if (!is_precise || has_contradicted_grandmaster(source, sources)) return kDistrustDuration;
  // The end of a fault brings back a time that this node held before.
  const bool has_jumped = is_oscillator_suspect_ ||
                          source.get_fault_history().has_fault_since(now - kCommonFaultWindow);
  if (held_clock.find_ramp_origin(source.get_time()) ||
      (has_jumped && now < replaced_time_expiry_ &&
       restores_time(source.get_time(), replaced_time_, held_map))) {
    return kIndependentOppositionDuration;
  }
  if (!is_oscillator_suspect_ || source.get_reply().is_grandmaster()) return kDistrustDuration;
  return std::max(source.compute_upstream_wait(now), kIndependentOppositionDuration);
}

}  // namespace synctree
