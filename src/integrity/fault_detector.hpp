// Rules 9 to 11 of integrity/README.md: statistics that notice a fault which is too small or too
// slow for a refusal. They are outside the proof. They read the source and its link, and each
// `widen_` function returns a hull with its argument, so no error in them can narrow a set.
#pragma once

#include <memory>

#include "integrity/ramp_tracker.hpp"
#include "integrity/step_tracker.hpp"
#include "integrity/sustained_width.hpp"
#include "path/link_bound.hpp"

namespace synctree {

/// Without a usable truechimer for this long, a node adopts its first current suspect.
inline constexpr Duration kAdoptionTimeout = 1h;

/// What the detector reads of a source with a new set.
struct SourceObservation {
  MonotonicTime now;
  const TimeSet& set;
  const TimeSet& checkpoint;
  const LinkBound* link;                      ///< Null for a local reference.
  const std::optional<TimeSet>& emptied_set;  ///< The last one before the newest contradiction.
  const TimeSet* repaired_set;                ///< What a reverted refusal expects, or null.
  MonotonicTime set_start;
  MonotonicTime break_time;
  bool has_new_fault = false;  ///< An empty set or a refutation.
  bool is_surveying = false;
};

/// What the source must do after an observation.
struct DetectorResult {
  std::optional<Interval> refused_step_ns;  ///< The source has certainly moved by this much.
  /// The argument for `LinkBound::restart_recovery_set`, if that call is due.
  std::optional<bool> keeps_recovery_set;
};

/// Observes one source.
class FaultDetector {
 public:
  [[nodiscard]] DetectorResult add_observation(const SourceObservation& source);
  /// Takes the width that an unqueued exchange or a pulse would give a set. `is_first` restarts
  /// the minimum.
  void add_width(double width_ns, bool is_first) {
    min_width_ns_ = is_first ? width_ns : std::min(min_width_ns_, width_ns);
  }
  /// Takes the width of the link's set, and that which one unqueued exchange gives it.
  /// `floor_width_ns` is that of an exchange at a floor that may be false, and else 0.
  void add_link_width(double width_ns, double unqueued_width_ns, double floor_width_ns) {
    unqueued_width_ns = std::max(unqueued_width_ns, sustained_width_.get_width_ns());
    floor_deficit_ns_ = std::fdim(floor_width_ns, std::max(width_ns, unqueued_width_ns));
    width_deficit_ns_ = std::fdim(unqueued_width_ns, width_ns);
    has_lost_half_width_ = 2 * width_deficit_ns_ > unqueued_width_ns;
  }

  [[nodiscard]] SustainedWidth& get_sustained_width() { return sustained_width_; }

  /// Rule 4. Keeps a joint set, and returns true, while the two sets' middles are far apart.
  [[nodiscard]] bool track_joint_set(const TimeSet& source_set, const TimeSet& own_set);
  /// Returns whether `set` empties the joint set, which then ends. It is false without one.
  [[nodiscard]] bool empties_joint_set(const TimeSet& set);
  void discard_joint_set() { joint_set_.reset(); }

  /// Returns to the step from before an unfinished measurement.
  void cancel_measurement();
  /// Keeps the step that an unfinished measurement has reached.
  void end_measurement() { step_tracker_.reset(); }
  void restore_step(MeasuredStep step);
  void end_compression() { compression_.reset(); }
  [[nodiscard]] MeasuredStep get_step() const { return step_; }
  [[nodiscard]] double get_min_width_ns() const { return min_width_ns_; }
  [[nodiscard]] bool is_compressed() const { return compression_ != nullptr; }

  /// Rule 9. Adds the time that the source would give without its step.
  [[nodiscard]] TimeSet widen_for_step(const TimeSet& set) const;
  /// Rule 10, for a suspect: a ramp compresses each of its sets in turn.
  [[nodiscard]] TimeSet widen_for_deficit(const TimeSet& set) const;
  /// Rule 10. Adds the checkpoint from before a compression, as far as `recovery_set`, of the
  /// packets since its peak, allows.
  [[nodiscard]] TimeSet widen_for_compression(const TimeSet& set, OscillatorTime now,
                                              const std::optional<TimeSet>& recovery_set) const;
  /// Rule 11. Adds as much as `source_set` may lag behind a ramp at `now`.
  [[nodiscard]] TimeSet widen_for_ramp(const TimeSet& set, MonotonicTime now,
                                       const TimeSet& source_set, const LinkBound* link,
                                       bool is_suspect) const;

 private:
  friend class WidthRestorer;

  struct Compression {
    TimeSet checkpoint;  ///< When the set had lost half of its width.
    double max_deficit_ns = 0;
  };

  void track_ramp(const SourceObservation& source);
  [[nodiscard]] std::optional<Interval> measure_step(const SourceObservation& source);
  void measure_abrupt_step(const SourceObservation& source);
  [[nodiscard]] std::optional<bool> track_compression(const SourceObservation& source);

  MeasuredStep step_;
  std::optional<double> abrupt_step_ns_;  ///< Of the running measurement.
  double min_width_ns_ = HUGE_VAL;
  double width_deficit_ns_ = 0;
  double floor_deficit_ns_ = 0;  ///< What the set lacks beyond `width_deficit_ns_`.
  bool has_lost_half_width_ = false;
  SustainedWidth sustained_width_;
  std::unique_ptr<Compression> compression_;
  std::unique_ptr<PhaseSet<ReferenceTime>> joint_set_;
  std::unique_ptr<StepTracker> step_tracker_;
  std::unique_ptr<RampTracker> ramp_tracker_;
};

/// Rule 10 for the node's set, which two sources with opposite asymmetries also compress.
class WidthRestorer {
 public:
  /// Call it for each source that narrows the next set.
  void add_source(const FaultDetector& source, bool is_answering);
  [[nodiscard]] TimeSet widen_set(const TimeSet& set);

 private:
  double min_width_ns_ = 0;
  double source_width_ns_ = HUGE_VAL;
  double link_deficit_ns_ = 0;
  double floor_deficit_ns_ = 0;
};

}  // namespace synctree
