// A best guess of another timescale as a function of the local oscillator. It guarantees nothing.
#pragma once

#include "core/time.hpp"

namespace synctree {

template <typename TargetTime>
struct ClockEstimate {
  OscillatorTime anchor;
  TargetTime time;      ///< At `anchor`.
  double rate_ppb = 0;  ///< d(target)/d(oscillator) - 1.

  /// Returns the estimate anchored at `other_anchor`, earlier or later.
  [[nodiscard]] ClockEstimate extrapolate(OscillatorTime other_anchor) const {
    const Duration elapsed = other_anchor - anchor;
    return {other_anchor, time + elapsed + round_to_duration(rate_ppb * to_seconds(elapsed)),
            rate_ppb};
  }

  friend bool operator==(const ClockEstimate&, const ClockEstimate&) = default;
};

using TimeEstimate = ClockEstimate<ReferenceTime>;
using LinkEstimate = ClockEstimate<RemoteTime>;

}  // namespace synctree
