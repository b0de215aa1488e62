// Where a set of true time comes from: a reference, or a link to a parent that has one.
#pragma once

#include "proof/clock_set.hpp"

namespace synctree {

/// A clock that something else keeps within a known error of TAI.
struct DisciplinedClock {
  OscillatorLimits limits;
  double max_error_ns = 0;
  Duration tai_offset{};  ///< TAI minus the clock's time.

  /// Returns the set at `time`, when the clock has been disciplined for `disciplined_duration`.
  [[nodiscard]] TimeSet compute_set(OscillatorTime time, Duration disciplined_duration) const;
};

/// Returns the set that one pulse of a local reference gives. `limits` are the oscillator's.
[[nodiscard]] TimeSet make_pulse_set(OscillatorTime local_time, ReferenceTime time,
                                     double max_error_ns, const OscillatorLimits& limits);

/// Returns the set of a disciplined clock that has lost its reference, from its `last` set. The
/// slow rate may jump when the steering ends, but stays within the offset limit.
[[nodiscard]] TimeSet compute_holdover_set(const TimeSet& last, const OscillatorLimits& limits);

/// The same for a third party in holdover, from its `announced` set and its `last_locked` one.
[[nodiscard]] TimeSet compute_holdover_set(const TimeSet& announced,
                                           const std::optional<TimeSet>& last_locked,
                                           const OscillatorLimits& limits);

/// Returns the limits of a clock in holdover. Its steering resumes unannounced, so all of its
/// frequency error counts as the fast part.
[[nodiscard]] OscillatorLimits add_steering(OscillatorLimits limits, double max_steering_ppb);

/// Returns TAI against the local oscillator, from a link and the set that its parent serves.
/// The result has the anchor of `link`, and ages by the declared `local_limits` alone.
[[nodiscard]] TimeSet compose_sets(const LinkSet& link, const TimeSet& parent,
                                   const OscillatorLimits& local_limits);

}  // namespace synctree
