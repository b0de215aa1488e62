// The failures that a silent oscillator fault or a false edit of a limit excuses.
#pragma once

#include "lab/checker/network_history.hpp"

namespace synctree::lab {

/// Returns true if an excuse of some node may start or end in (`earlier`, `later`].
[[nodiscard]] bool has_excuse_boundary(const Scenario& scenario, ScenarioTime earlier,
                                       ScenarioTime later);

/// Returns the time that `node` has to notice the start and the undo of its own silent faults.
/// For a grandmaster, it includes the time between them.
[[nodiscard]] SpanSet list_own_fault_spans(const Scenario& scenario, NodeIndex node);

/// Returns when `node` has been running and unpaused for 10 s since `contradiction_time`.
[[nodiscard]] ScenarioTime find_excuse_end(const Scenario& scenario, NodeIndex node,
                                           ScenarioTime contradiction_time);

/// The excuses of one node. It is a descendant of a faulted node if its chain of published parents
/// includes that node at any time from the fault to 10 s after its undo.
class Excuses {
 public:
  Excuses(const NetworkHistory& history, NodeIndex node);

  [[nodiscard]] SpanSet get_excused_spans(Promise promise) const;
  /// Returns the node's own silent faults that start beyond its limits, each with the 10 s after
  /// it.
  [[nodiscard]] const SpanSet& get_whole_own_faults() const { return whole_own_faults_; }
  /// Returns the excuses of `relock` for a node whose other sources outvote a ramping ancestor.
  [[nodiscard]] SpanSet list_outvoted_relock_spans() const;
  /// Returns whether `promise` is `bound` or `accuracy`, and only a ramp excuses it at `time`.
  [[nodiscard]] bool is_excused_only_by_ramp(Promise promise, ScenarioTime time) const;
  /// The same for a false edit, with or without a ramp.
  [[nodiscard]] bool is_excused_only_by_edit(Promise promise, ScenarioTime time) const;

 private:
  SpanSet own_faults_;
  SpanSet own_ramps_;
  SpanSet whole_own_faults_;
  SpanSet ancestor_faults_;
  SpanSet ancestor_ramps_;
  SpanSet false_limits_;
};

}  // namespace synctree::lab
