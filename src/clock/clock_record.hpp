// One version of the published clock: a function of oscillator time that stays true as it ages.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "core/clock_map.hpp"
#include "core/data_sets.hpp"
#include "core/restored_time.hpp"

namespace synctree {

struct ClockReading {
  ReferenceTime time;
  double bound_ns = 0;       ///< Infinite while free-running.
  double frequency_ppb = 0;  ///< Rate of `time` against the oscillator, including the slew.
  ClockState state = ClockState::kFreeRunning;
  ClockIdentity parent = 0;
  ClockIdentity grandmaster = 0;
};

/// Trivially copyable, and part of the clock page format: a change needs a new `kClockPageVersion`.
/// The default record is free-running and reads as the oscillator itself.
struct ClockRecord {
  /// Covers the truncation of the oscillator reading and the rounding of the published time.
  static constexpr double kRoundingMarginNs = 2;

  /// The record replaces its predecessor at this time.
  OscillatorTime activation_time;
  ReferenceTime base_time;  ///< Published time at `activation_time`.
  /// Rounding remainder of `base_time`. Without it, 32 updates a second could add 16 ppb.
  double base_fraction_ns = 0;
  double rate_ppb = 0;
  double slew_ppb = 0;  ///< Added to `rate_ppb` for the first `slew_duration_s`.
  double slew_duration_s = 0;

  // As in `TimeMap`, with `activation_time` as the anchor and `base_time` as the estimate.
  Interval error_ns;
  Interval slow_rate_ppb;
  double max_drift_ppb_per_s = 0;
  double max_wander_ppb = 0;

  /// The clock reads as locked before `lock_expiry`, while its bound is within `phase_budget_ns`.
  OscillatorTime lock_expiry = OscillatorTime::min();
  double phase_budget_ns = 0;
  OscillatorTime parent_expiry;
  ClockIdentity parent = 0;
  ClockIdentity grandmaster = 0;
  std::uint32_t epoch = 0;  ///< Time is monotonic from the first lock until this changes.
  TimeProperties time_properties;
  bool has_locked = false;  ///< False until the first lock of `epoch`.
  DisputeRecord dispute;    ///< Only a restarted daemon reads it.

  /// Returns the part of the slew that is complete `elapsed_s` after activation.
  [[nodiscard]] double compute_slew_ns(double elapsed_s) const {
    return slew_ppb * std::min(elapsed_s, slew_duration_s);
  }

  /// Returns the unrounded published time minus (`base_time` + `elapsed_s`).
  [[nodiscard]] double compute_correction_ns(double elapsed_s) const {
    return base_fraction_ns + rate_ppb * elapsed_s + compute_slew_ns(elapsed_s);
  }

  /// Never decreases with `time`. Before `activation_time`, it extrapolates backward.
  [[nodiscard]] ReferenceTime compute_time(OscillatorTime time) const {
    const Duration elapsed = time - activation_time;
    return base_time + elapsed + round_to_duration(compute_correction_ns(to_seconds(elapsed)));
  }

  /// Returns the distance from the published time to the far end of the true time's interval.
  [[nodiscard]] double compute_bound_ns(OscillatorTime time) const {
    if (!has_locked) return std::numeric_limits<double>::infinity();
    const double elapsed_s = to_seconds(time - activation_time);
    const double age_s = std::abs(elapsed_s);
    const double center_ns = error_ns.get_midpoint() + slow_rate_ppb.get_midpoint() * elapsed_s -
                             compute_correction_ns(elapsed_s);
    const double growth_ppb =
        slow_rate_ppb.get_width() / 2 + max_wander_ppb + max_drift_ppb_per_s / 2 * age_s;
    return std::abs(center_ns) +
           (growth_ppb * age_s + (error_ns.get_width() / 2 + kRoundingMarginNs));
  }

  /// Returns the knowledge of time that the record slews toward. It needs `has_locked`.
  [[nodiscard]] TimeMap to_time_map() const {
    const Duration offset = round_to_duration(compute_slew_ns(slew_duration_s));
    return {.anchor = activation_time,
            .estimate = base_time + offset,
            .rate_ppb = rate_ppb,
            .error_ns = error_ns.shift(-to_nanoseconds(offset)),
            .slow_rate_ppb = slow_rate_ppb,
            .max_drift_ppb_per_s = max_drift_ppb_per_s,
            .max_wander_ppb = max_wander_ppb};
  }

  [[nodiscard]] ClockReading compute_reading(OscillatorTime time) const {
    const double bound_ns = compute_bound_ns(time);
    const bool slewing = to_seconds(time - activation_time) < slew_duration_s;
    ClockState state = ClockState::kFreeRunning;
    if (has_locked) {
      const bool locked = time < lock_expiry && bound_ns <= phase_budget_ns;
      state = locked ? ClockState::kLocked : ClockState::kHoldover;
    }
    return {.time = compute_time(time),
            .bound_ns = bound_ns,
            .frequency_ppb = slewing ? rate_ppb + slew_ppb : rate_ppb,
            .state = state,
            .parent = time < parent_expiry ? parent : 0,
            .grandmaster = grandmaster};
  }
};

class ClockPublisher {
 public:
  virtual ~ClockPublisher() = default;
  /// Returns false, and leaves the previous record in force, if `record` could not be committed
  /// before its activation time.
  [[nodiscard]] virtual bool publish_record(const ClockRecord& record) = 0;
};

}  // namespace synctree
