// How fast the published clock may approach its target. See journal/slew-policy.md.
#pragma once

#include "clock/clock_record.hpp"

namespace synctree {

/// One record slews for at most this long, which limits the drift that its rate must allow for.
inline constexpr double kMaxSlewDurationS = 16;
/// Outlasts the next update, and soon ends by itself under a stopped daemon.
inline constexpr double kCenteringDurationS = 1;

/// Returns the rates against the oscillator that change the time error by less than 100 ppm for
/// that long. `slow_rate_ppb` contains the true slow rate. `offset_ns` is the target minus the
/// published time. The result contains `present_rate_ppb`, and nothing else if no rate is safe.
[[nodiscard]] Interval compute_safe_rates_ppb(Interval slow_rate_ppb,
                                              const OscillatorLimits& oscillator, double offset_ns,
                                              double present_rate_ppb);

/// Returns whether `reading` lets a TDD radio transmit: within 1.5 us and 100 ppb.
[[nodiscard]] bool can_transmit(const ClockReading& reading);

/// Returns the rates with which a radio that transmits under `record` can do so for `duration`.
[[nodiscard]] Interval compute_transmit_rates_ppb(const ClockRecord& record, Duration duration);

/// Returns the fastest slew, in the direction of `offset_ns`, that lets a radio keep transmitting.
[[nodiscard]] double compute_slew_headroom_ppb(const ClockRecord& record, double offset_ns);

/// Returns the slew toward the middle of the rates without which a radio would not transmit, or
/// the slew back that makes room for it, or 0. The clock must move by `offset_ns` to reach its
/// estimate.
[[nodiscard]] double compute_centering_slew_ppb(const ClockRecord& record, double offset_ns,
                                                double bound_ns, bool is_transmitting);

/// Returns the magnitude of the slew that removes `offset_ns` without disturbing a radio's carrier.
[[nodiscard]] double compute_tracking_slew_ppb(double offset_ns, double phase_budget_ns);

/// The same for `excess_ns` of a bound that is about to take a radio off the air.
[[nodiscard]] double compute_urgent_slew_ppb(const ClockRecord& record, double excess_ns);

/// Returns whether a muted clock in holdover removes `offset_ns` at the maximum rate.
[[nodiscard]] bool needs_fast_slew(double offset_ns, double phase_budget_ns);

/// Returns whether `safe_rates_ppb` remove `offset_ns` soon enough for a lock to wait for it.
[[nodiscard]] bool is_short_slew(double offset_ns, Interval safe_rates_ppb);

}  // namespace synctree
