// The drift of a source whose sets empty one after another. Rule 11 of integrity/README.md.
#pragma once

#include "proof/clock_set.hpp"

namespace synctree {

/// A set assumes the declared drift limit, so it lags behind a faster ramp until it empties.
class RampTracker {
 public:
  /// `emptied_set` is the last set before the restart at `restart_time`.
  RampTracker(MonotonicTime restart_time, const TimeSet& emptied_set)
      : restart_time_(restart_time), emptied_set_(emptied_set) {}

  /// Takes the next restart, and measures the drift between the two emptied sets.
  void add_restart(MonotonicTime restart_time, const TimeSet& emptied_set);
  /// Discards the drift if the present set has lasted too long for it. Call it only while no queue
  /// can hide a ramp.
  void expire_drift(MonotonicTime now);

  [[nodiscard]] MonotonicTime get_restart_time() const { return restart_time_; }
  /// Returns how far the true rate may be beyond the rates of `set`, the present set; signed.
  /// One change of rate may be a step, and so counts only if `allows_step`.
  [[nodiscard]] double compute_rate_lag_ppb(MonotonicTime now, const TimeSet& set,
                                            bool allows_step) const;

 private:
  /// Returns the least drift beyond the limit that leads from `emptied_set_` to `set` by `time`.
  [[nodiscard]] double measure_drift_ppb_per_s(MonotonicTime time, const TimeSet& set) const;

  MonotonicTime restart_time_;
  TimeSet emptied_set_;
  Duration timeout_ = kHorizon;  ///< From `restart_time_`.
  double drift_ppb_per_s_ = 0;
  bool is_expired_ = false;  ///< The change of rate at `restart_time_` no longer counts either.
};

}  // namespace synctree
