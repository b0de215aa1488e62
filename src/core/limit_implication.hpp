// Whether a result that rests on earlier declared limits still follows from the present ones.
#pragma once

#include <cmath>

#include "core/limits.hpp"

namespace synctree {

[[nodiscard]] inline bool implies_limits(const OscillatorLimits& declared,
                                         const OscillatorLimits& earlier) {
  return declared.max_offset_ppb <= earlier.max_offset_ppb &&
         declared.max_drift_ppb_per_s <= earlier.max_drift_ppb_per_s &&
         declared.max_wander_ppb <= earlier.max_wander_ppb;
}

/// Commissioning removes `floor_window_s`, which ends the survey and does not dispute its result.
/// A shorter window does not imply a longer one's share of time without a queue.
[[nodiscard]] inline bool implies_limits(const PathLimits& declared, const PathLimits& earlier) {
  const auto is_at_most = [](std::optional<double> limit, std::optional<double> earlier_limit) {
    return limit.value_or(HUGE_VAL) <= earlier_limit.value_or(HUGE_VAL);
  };
  return is_at_most(declared.max_asymmetry_ns, earlier.max_asymmetry_ns) &&
         is_at_most(declared.max_asymmetry_change_ns, earlier.max_asymmetry_change_ns) &&
         is_at_most(declared.max_round_trip_change_ns, earlier.max_round_trip_change_ns) &&
         declared.max_correction_error_ppm <= earlier.max_correction_error_ppm &&
         declared.min_round_trip_ns.value_or(0) >= earlier.min_round_trip_ns.value_or(0) &&
         (!declared.floor_window_s || !earlier.floor_window_s ||
          declared.floor_window_s == earlier.floor_window_s);
}

}  // namespace synctree
