// What the samples of one diagnosis have shown, apart from the fits that classify the change.
#pragma once

#include "estimation/sample_gate.hpp"

namespace synctree::estimation {

enum class Trigger : std::uint8_t { kLowSamples, kEmptyPolygon, kRaisedFloors };

struct Diagnosis {
  Trigger trigger = Trigger::kLowSamples;
  std::optional<Direction> lowered_direction;  ///< Of the last low sample.
  /// Samples were missing after the confirmed checkpoint, so the held filter may be far off.
  bool follows_gap = false;
  bool was_polygon_contradicted = false;
  bool is_route_changing = false;  ///< Both floors have moved the same way.
  /// Since the last low sample, the other direction was too low for a shift of the phase.
  bool is_shift_refuted = false;
  double low_sample_s = 0;
  double low_residual_ns = 0;

  [[nodiscard]] bool have_low_samples_ended(double time_s) const {
    return low_sample_s < time_s && is_shift_refuted;
  }

  void add_low_sample(Direction direction, double time_s, double residual_ns) {
    lowered_direction = direction;
    is_shift_refuted = false;
    low_sample_s = time_s;
    low_residual_ns = std::min(residual_ns, 0.0);
  }

  void add_other_sample(Direction direction, double residual_ns, const ResidualLimits& limits) {
    is_shift_refuted |=
        direction != lowered_direction && limits.is_confirmation(residual_ns + low_residual_ns / 2);
  }
};

}  // namespace synctree::estimation
