// How far a source's time moved when its link contradicted the limits. Rule 9 of
// integrity/README.md.
#pragma once

#include "proof/clock_set.hpp"

namespace synctree {

/// How far a source's time probably moved at `time`, if that was too little for a refusal.
struct MeasuredStep {
  double size_ns = 0;
  MonotonicTime time = MonotonicTime::min();

  friend bool operator==(const MeasuredStep&, const MeasuredStep&) = default;
};

/// The earlier time grows faster than a new floor is surveyed. So each set is compared with it at
/// once, without the link's margin, and the margin that applies later is added to the result.
class StepTracker {
 public:
  /// `earlier_set` covers `earlier_step_ns` already, so its midpoint lies halfway along that step.
  StepTracker(const TimeSet& earlier_set, double earlier_step_ns)
      : earlier_set_(earlier_set), earlier_step_ns_(earlier_step_ns) {}

  [[nodiscard]] double get_earlier_step_ns() const { return earlier_step_ns_; }

  /// `margin_ns` is the width that the link's limits and floor add to `set`.
  void add_set(const TimeSet& set, double margin_ns) {
    const Interval step_ns = add_margin(set.compute_offset_ns(earlier_set_), -margin_ns);
    newest_step_ns_ = step_ns.get_midpoint();
    step_ns_ = {std::max(step_ns_.low, step_ns.low), std::min(step_ns_.high, step_ns.high)};
  }

  /// Notes that a queue has hidden one end of the step while the earlier set grew.
  void note_queue() { was_queued_ = true; }

  /// Empty before the first set, or if the sets were on a shorter route than `margin_ns` implies.
  [[nodiscard]] std::optional<Interval> compute_step_ns(double margin_ns) const {
    const Interval step_ns = add_margin(step_ns_, margin_ns);
    const double width_ns = step_ns.get_width();
    return width_ns >= 0 && std::isfinite(width_ns) ? std::optional{step_ns} : std::nullopt;
  }

  /// Returns the likeliest sum of the steps. A midpoint far beyond the earlier set comes from a
  /// queue or an asymmetry, or else it will lead to a refusal.
  [[nodiscard]] double estimate_step_ns(Interval step_ns) const {
    const double estimate_ns =
        Interval{}.widen(2 * earlier_set_.get_radius_ns()).clamp(step_ns.get_midpoint());
    const Interval newest_ns = Interval{}.compute_hull({newest_step_ns_, newest_step_ns_});
    return earlier_step_ns_ / 2 + (was_queued_ ? newest_ns.clamp(estimate_ns) : estimate_ns);
  }

 private:
  /// `margin_ns` may be negative, and the ends may cross.
  static Interval add_margin(Interval step_ns, double margin_ns) {
    return {step_ns.low - margin_ns / 2, step_ns.high + margin_ns / 2};
  }

  TimeSet earlier_set_;
  double earlier_step_ns_;
  bool was_queued_ = false;
  double newest_step_ns_ = 0;
  Interval step_ns_{-HUGE_VAL, HUGE_VAL};
};

}  // namespace synctree
