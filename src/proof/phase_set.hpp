// The convex set of all (time, slow rate) pairs that fit some constraints and the rate's limits.
#pragma once

#include "core/sample.hpp"
#include "proof/clock_set.hpp"
#include "proof/phase_envelope.hpp"

namespace synctree {

/// Every operation keeps a superset of the exact set.
template <typename TargetTime>
class PhaseSet {
 public:
  /// States that sign(`direction`) * (true time at `anchor` - `time`) <= `limit_ns`.
  struct Constraint {
    Direction direction;
    OscillatorTime anchor;
    TargetTime time;
    double limit_ns;
  };

  explicit PhaseSet(const ClockSet<TargetTime>& box);

  /// Returns the margins by which the set's points satisfy `constraint`; negative if they do not.
  [[nodiscard]] Interval compute_slack_ns(const Constraint& constraint) const;
  /// Returns false, with no effect, if no point satisfies `constraint`.
  bool apply_constraint(const Constraint& constraint, Assurance assurance);
  /// Returns false if no point is in `box`. Some of its sides may have been applied then.
  bool apply_box(const ClockSet<TargetTime>& box);

  /// Returns the bounding box at `time`, earlier or later than the constraints.
  [[nodiscard]] ClockSet<TargetTime> compute_box(OscillatorTime time) const;

 private:
  void advance_to(OscillatorTime time);
  void clip_rates(Interval rate_ppb);
  [[nodiscard]] double compute_phase_limit_ns(const Constraint& constraint) const;

  OscillatorTime anchor_;
  TargetTime origin_;  ///< The phase is the true time at `anchor_` minus this.
  OscillatorLimits limits_;
  Assurance assurance_;
  /// Each direction limits its sign times the phase, as a function of its sign times the rate.
  PerDirection<PhaseEnvelope> envelopes_;
};

}  // namespace synctree
