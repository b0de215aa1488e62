// The declared limits on which a link's guaranteed interval rests.
#pragma once

#include <optional>

#include "estimation/clock_map.hpp"

namespace synctree {

/// Returns the limits of d(remote)/d(local) - 1. That rate is (1 + remote error) / (1 + local
/// error) - 1, so the sums of both ends' limits are scaled by its largest partial derivative.
[[nodiscard]] inline OscillatorLimits compute_relative_limits(const LinkLimits& limits) {
  const OscillatorLimits& local = limits.local_oscillator;
  const OscillatorLimits& remote = limits.remote_oscillator;
  const double slowest = 1 - (local.max_offset_ppb + local.max_wander_ppb) * 1e-9;
  const double fastest = 1 + (remote.max_offset_ppb + remote.max_wander_ppb) * 1e-9;
  const double scale = fastest / (slowest * slowest * slowest);
  return {.max_offset_ppb = scale * (local.max_offset_ppb + remote.max_offset_ppb),
          .max_drift_ppb_per_s = scale * (local.max_drift_ppb_per_s + remote.max_drift_ppb_per_s),
          .max_wander_ppb = scale * (local.max_wander_ppb + remote.max_wander_ppb)};
}

}  // namespace synctree
