// Composition, comparison and combination of time maps.
#pragma once

#include "core/clock_map.hpp"

namespace synctree {

/// Returns the map from the local oscillator to TAI through a parent, anchored like `link`.
/// It ages by `local_limits` alone.
[[nodiscard]] TimeMap compose_maps(const LinkMap& link, const TimeMap& parent,
                                   const OscillatorLimits& local_limits);

/// Narrows `error_ns`, the sum of a link's and a parent's intervals. Each floor margin covers an
/// event of probability 1e-6, so at that probability only a chain's largest margin counts in full.
/// `chain_margin_ns` is the largest margin above the link.
[[nodiscard]] Interval share_floor_margins(Interval error_ns, double link_margin_ns,
                                           double chain_margin_ns);

/// Returns the estimate of `map` minus that of `reference`, at the anchor of `map`.
[[nodiscard]] double compute_offset_ns(const TimeMap& map, const TimeMap& reference);

/// Returns whether both maps can be true: their phase and their rate intervals overlap.
[[nodiscard]] bool are_consistent(const TimeMap& first, const TimeMap& second);

/// Returns whether the phase interval of `map` contains the estimate of `other` at its anchor.
[[nodiscard]] bool contains_estimate(const TimeMap& map, const TimeMap& other);

/// Returns whether the maps are inconsistent, or each phase interval excludes the other estimate.
/// The constant errors of one link cancel, so this shows a move between two of its maps.
[[nodiscard]] bool are_distinct(const TimeMap& first, const TimeMap& second);

/// Returns `base` with intervals that also cover `other`.
[[nodiscard]] TimeMap compute_hull(const TimeMap& base, const TimeMap& other);

/// Returns the intersection of both maps, with estimates weighted toward the narrower one, or their
/// hull if they are inconsistent.
[[nodiscard]] TimeMap merge_maps(const TimeMap& base, const TimeMap& other);

}  // namespace synctree
