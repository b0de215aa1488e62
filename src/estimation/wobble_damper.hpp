// Removes the gain peaking of a link's estimate for a small wobble of the parent's frequency.
#pragma once

#include <optional>

#include "core/clock_estimate.hpp"

namespace synctree {

/// A filter that follows a frequency ramp without error amplifies some periods. A first-order
/// low-pass filter on its phase, relative to the long-term mean rate, cancels that. The cost is a
/// lag behind the local oscillator's own wobble. See journal/wobble-gain.md.
class WobbleDamper {
 public:
  /// Returns `link` with a damped time and rate.
  /// `bandwidth` is the natural frequency of the link's filter, in radians per second.
  [[nodiscard]] LinkEstimate damp_estimate(LinkEstimate link, double bandwidth);

 private:
  void update_lag(const LinkEstimate& link, double time_constant_s);

  std::optional<OscillatorTime> anchor_;  ///< Of the previous estimate.
  RemoteTime estimate_;                   ///< The undamped estimate at `anchor_`.
  double mean_rate_ppb_ = 0;
  double averaging_time_s_ = 0;
  double lag_ns_ = 0;  ///< The undamped minus the damped estimate.
};

}  // namespace synctree
