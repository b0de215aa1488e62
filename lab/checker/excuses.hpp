// The failures that a silent oscillator fault or a false edit of a limit excuses.
#pragma once

#include "lab/checker/network_history.hpp"

namespace synctree::lab {

/// Returns true if an excuse of some node may start or end in (`earlier`, `later`].
[[nodiscard]] bool has_excuse_boundary(const Scenario& scenario, ScenarioTime earlier,
                                       ScenarioTime later);

/// Returns the time that `node` has to notice the silent faults of its own oscillator.
[[nodiscard]] SpanSet list_own_fault_spans(const Scenario& scenario, NodeIndex node);

/// The excuses of one node. It is a descendant of a faulted node if its chain of published parents
/// includes that node at any time from the fault to 10 s after its undo.
class Excuses {
 public:
  Excuses(const NetworkHistory& history, NodeIndex node);

  [[nodiscard]] SpanSet get_excused_spans(Promise promise) const;
  /// Returns the silent faults of the node itself, each with the 10 s after it.
  [[nodiscard]] const SpanSet& get_whole_own_faults() const { return whole_own_faults_; }
  /// Returns whether an ancestor's frequency ramp is the only excuse for a false bound at `time`.
  [[nodiscard]] bool is_only_below_ramp(ScenarioTime time) const;

 private:
  SpanSet own_faults_;
  SpanSet whole_own_faults_;
  SpanSet ancestor_faults_;
  SpanSet ancestor_ramps_;  ///< The part of `ancestor_faults_` that no other fault excuses.
  SpanSet false_limits_;
};

}  // namespace synctree::lab
