// The promises with a timeout: availability, relock and recovery.
#pragma once

#include <vector>

#include "lab/checker/check_result.hpp"
#include "lab/checker/excuses.hpp"
#include "lab/checker/network_history.hpp"

namespace synctree::lab {

/// The time at which the last event and the last broken limit have ended. It is outside the run if
/// there is nothing to recover from, or if a limit stays broken.
struct RecoveryStart {
  ScenarioTime time = -kNever;
  bool follows_broken_limit = false;  ///< A silent fault counts as one.

  friend bool operator==(const RecoveryStart&, const RecoveryStart&) = default;
};

/// Returns one entry for each node. A broken limit counts only for its node and for those that can
/// reach it through configured parents.
[[nodiscard]] std::vector<RecoveryStart> list_recovery_starts(const Scenario& scenario);

/// Returns the `locks` of `node` that last 10 s, until an event on a node of its chain, or until
/// the end of the run.
[[nodiscard]] SpanSet select_stable_locks(const NetworkHistory& network, NodeIndex node,
                                          const SpanSet& locks);

/// Checks one node.
class LivenessChecks {
 public:
  LivenessChecks(const NetworkHistory& network, NodeIndex node,
                 const RecoveryStart& recovery_start);

  /// Includes the excused ones.
  [[nodiscard]] const std::vector<LivenessMiss>& get_misses() const { return misses_; }

 private:
  void check_availability();
  void check_relock();
  void check_recovery(const RecoveryStart& start);
  /// Records a miss if `wait` is longer than `timeout`. An excuse suspends the timeout until the
  /// last fault or undo within it. A timeout that would expire within an excuse expires at its end.
  void check_timeout(Promise promise, Span wait, Duration timeout,
                     const std::vector<LockedSource>& independent_sources = {});
  [[nodiscard]] double find_max_error_ns(Span span) const;
  /// Returns the node's largest error during `span`, divided by the slew limit.
  [[nodiscard]] Duration compute_slew_duration(Span span) const;
  /// Returns the times at which the node has no clock and its correct sources are no majority.
  [[nodiscard]] SpanSet list_undecidable_spans() const;
  [[nodiscard]] std::vector<LockedSource> list_locked_sources(ScenarioTime time) const;

  const NetworkHistory& network_;
  const Scenario& scenario_;
  NodeIndex node_;
  const NodeHistory& history_;
  Excuses excuses_;
  SpanSet outages_;  ///< A lock is expected, and there is no stable one.
  std::vector<LivenessMiss> misses_;
};

}  // namespace synctree::lab
