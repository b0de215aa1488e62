// Keeps a link's first rough offers from replacing a better estimate at the end of a holdover.
#pragma once

#include <optional>
#include <utility>

#include "selection/map_arithmetic.hpp"

namespace synctree {

/// A held interval grows at the declared limits, and the error of its estimate far more slowly.
/// The estimate of a young link may be anywhere in an interval of the same width.
class HoldoverEstimate {
 public:
  /// Returns `offer` with the same interval, and its estimate weighted toward that of `held_map`
  /// for as long as that is likely to be better. Call it for each offer that the node follows.
  [[nodiscard]] TimeMap refine_offer(const TimeMap& offer, const TimeMap& held_map) {
    if (offer.anchor > std::exchange(offer_time_, offer.anchor) + kMinHoldoverDuration) {
      likely_map_ = held_map.extrapolate(offer.anchor);
      const double growth_ns = likely_map_->error_ns.get_width() - held_map.error_ns.get_width();
      likely_map_->error_ns = held_map.error_ns.widen(kLikelyGrowthShare * growth_ns / 2);
    }
    if (!likely_map_) return offer;
    const TimeMap likely = likely_map_->extrapolate(offer.anchor);
    const double width_ratio = offer.error_ns.get_width() / likely.error_ns.get_width();
    if (width_ratio <= kFinalWidthRatio) likely_map_.reset();
    return width_ratio > 1 ? align_map(merge_maps(offer, likely), offer) : offer;
  }

 private:
  static constexpr Duration kMinHoldoverDuration = 2s;
  /// Measured after 70 s of holdover; see journal/storm.md.
  static constexpr double kLikelyGrowthShare = 0.1;
  /// A young link's offer can widen again, so only one this much narrower ends the weighting.
  static constexpr double kFinalWidthRatio = 0.5;

  OscillatorTime offer_time_ = OscillatorTime::min();
  std::optional<TimeMap> likely_map_;  ///< Its interval is no guarantee, and is never published.
};

}  // namespace synctree
