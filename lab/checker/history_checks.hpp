// The safety promises that depend on several nodes: loop, traceability and early_service.
#pragma once

#include <map>
#include <vector>

#include "lab/checker/excuses.hpp"
#include "lab/checker/network_history.hpp"

namespace synctree::lab {

/// Checks one node.
class HistoryChecks {
 public:
  HistoryChecks(const NetworkHistory& history, NodeIndex node);

  /// Returns `read_failures` and the failures in the history, each marked as excused or not.
  [[nodiscard]] std::vector<Failure> list_failures(std::vector<Failure> read_failures) const;

  /// Returns each span from a fault, or from the return of a working path, to a stable lock on a
  /// healthy chain. A span also ends when the path is lost again or the run ends. Omits those that
  /// end within the warm-up.
  [[nodiscard]] std::vector<Span> list_recoveries() const;

 private:
  using SpansByGrandmaster = std::map<NodeIndex, SpanSet>;

  void trace_chains();
  /// `traced` holds the times at which the node's chain ended at each healthy grandmaster.
  [[nodiscard]] SpanSet list_untraceable_spans(SpansByGrandmaster traced) const;
  void check_traceability(std::vector<Failure>& failures) const;
  void check_standby_traceability(std::vector<Failure>& failures) const;
  void check_early_service(std::vector<Failure>& failures) const;

  const NetworkHistory& network_;
  const Scenario& scenario_;
  NodeIndex node_;
  const NodeHistory& history_;
  Excuses excuses_;
  SpanSet untraceable_;    ///< Locked without a recent chain to the published grandmaster.
  SpanSet healthy_locks_;  ///< Locked on an uncut chain to a healthy grandmaster.
  std::vector<Failure> loops_;
};

}  // namespace synctree::lab
