// The failures that a silent oscillator fault or a false edit of a limit excuses.
#pragma once

#include "lab/checker/network_history.hpp"

namespace synctree::lab {

/// Returns true if an excuse of some node may start or end in (`earlier`, `later`].
[[nodiscard]] bool has_excuse_boundary(const Scenario& scenario, ScenarioTime earlier,
                                       ScenarioTime later);

/// Returns the silent faults of `node` itself, each with the 10 s after it.
[[nodiscard]] SpanSet list_own_fault_spans(const Scenario& scenario, NodeIndex node);

/// The excuses of one node. It is a descendant of a faulted node if its chain of published parents
/// includes that node at any time from the fault to 10 s after its undo.
class Excuses {
 public:
  Excuses(const NetworkHistory& history, NodeIndex node);

  [[nodiscard]] SpanSet get_excused_spans(Promise promise) const;

 private:
  SpanSet own_faults_;
  SpanSet ancestor_faults_;
  SpanSet false_limits_;
};

}  // namespace synctree::lab
