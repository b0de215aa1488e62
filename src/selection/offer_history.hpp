// Narrows a source's offer with what its earlier offers and the local oscillator's limits imply.
#pragma once

#include <optional>

#include "estimation/phase_polygon.hpp"

namespace synctree {

/// Between packets at the floor, a chain's interval grows with the sum of its links' rate errors.
/// True time moves against one oscillator only, so a polygon of past offers grows far more slowly.
class OfferHistory {
 public:
  /// Adds `offer`, and returns the part of its `error_ns` that earlier offers allow.
  [[nodiscard]] Interval narrow_error(const TimeMap& offer, double phase_budget_ns);
  /// Discards the earlier offers, because they may have been wrong.
  void clear() { origin_.reset(); }

 private:
  struct Origin {
    OscillatorTime anchor;
    ReferenceTime estimate;
  };

  std::optional<Origin> origin_;  ///< Of the polygon's coordinates.
  OscillatorTime update_time_;
  estimation::PhasePolygon polygon_{{}, {}};
};

}  // namespace synctree
