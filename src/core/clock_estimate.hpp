// A best guess of another timescale as a function of the local oscillator. It guarantees nothing.
#pragma once

#include "core/time.hpp"

namespace synctree {

template <typename TargetTime>
struct ClockEstimate {
  OscillatorTime anchor;
  TargetTime time;         ///< At `anchor`.
  double rate_ppb = 0;     ///< d(target)/d(oscillator) - 1.
  double fraction_ns = 0;  ///< Rounding remainder of `time`, so that repeated steps add no error.

  /// Returns the estimate anchored at `other_anchor`, earlier or later.
  [[nodiscard]] ClockEstimate extrapolate(OscillatorTime other_anchor) const {
    const Duration elapsed = other_anchor - anchor;
    return ClockEstimate{other_anchor, time + elapsed, rate_ppb, fraction_ns}.shift_time(
        rate_ppb * to_seconds(elapsed));
  }

  [[nodiscard]] ClockEstimate shift_time(double offset_ns) const {
    const Duration offset = round_to_duration(fraction_ns + offset_ns);
    return {anchor, time + offset, rate_ppb, fraction_ns + offset_ns - to_nanoseconds(offset)};
  }

  friend bool operator==(const ClockEstimate&, const ClockEstimate&) = default;
};

using TimeEstimate = ClockEstimate<ReferenceTime>;
using LinkEstimate = ClockEstimate<RemoteTime>;

}  // namespace synctree
