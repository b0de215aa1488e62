// The time map of a clock that something else keeps within a known error of TAI.
#pragma once

#include <algorithm>
#include <cmath>

#include "core/clock_map.hpp"

namespace synctree {

struct DisciplinedClock {
  OscillatorLimits limits;
  double max_error_ns = 0;
  Duration tai_offset{};  ///< TAI minus the clock's time.

  /// Returns the map at `time`, when the clock has been disciplined for `disciplined_duration`.
  [[nodiscard]] TimeMap compute_map(OscillatorTime time, Duration disciplined_duration) const {
    // A bounded error over a window limits the mean rate, and with it the slow part.
    double window_s = std::max(to_seconds(disciplined_duration), 1e-3);
    if (limits.max_drift_ppb_per_s > 0) {
      window_s = std::min(window_s, std::sqrt(4 * (max_error_ns + 1) / limits.max_drift_ppb_per_s));
    }
    const double max_rate_ppb =
        std::min(limits.max_offset_ppb, 2 * max_error_ns / window_s + limits.max_wander_ppb +
                                            limits.max_drift_ppb_per_s * window_s / 2);
    return {.anchor = time,
            .estimate = ReferenceTime{time.time_since_epoch() + tai_offset},
            .rate_ppb = 0,
            .error_ns = {-max_error_ns, max_error_ns},
            .slow_rate_ppb = {-max_rate_ppb, max_rate_ppb},
            .max_drift_ppb_per_s = limits.max_drift_ppb_per_s,
            .max_wander_ppb = limits.max_wander_ppb};
  }
};

}  // namespace synctree
