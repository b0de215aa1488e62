// What every node and link did during a finished run, as sets of true time.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "lab/checker/observations.hpp"
#include "lab/checker/span_set.hpp"
#include "lab/checker/status_log.hpp"

namespace synctree::lab {

/// One process of a node, from its start to its crash.
struct ProcessRun {
  TimeSpan span;
  std::optional<ScenarioTime> first_lock;
  std::optional<ScenarioTime> first_service;
};

/// The whole seconds in which a node received packets of one parent.
struct ParentSeconds {
  SpanSet exchanges;  ///< An exchange may have completed in each of these.
  SpanSet answers;    ///< A sample in each of these followed a new reply or denial.

  void transfer_members(auto& archive) { archive.transfer_values(exchanges, answers); }
};

/// One entry for each parent of a node.
using ExchangeSeconds = std::vector<ParentSeconds>;

struct NodeHistory {
  const StatusLog* status_log = nullptr;
  std::vector<ProcessRun> runs;
  SpanSet active;  ///< Running and unpaused.
  SpanSet locked;
  SpanSet working_path;   ///< For a grandmaster: healthy.
  SpanSet surveyed_path;  ///< A working path on which no link needs a new survey.
  SpanSet serving;        ///< Active and, for a relay, locked at some time since its start.
  SpanSet outside_bound;
  /// For each parent in the scenario, the times at which it is active or a weighted standby.
  std::vector<SpanSet> steering_spans;
  SpanSet healthy;      ///< Active, on its reference or in a healthy holdover, and not faulted.
  SpanSet false_limit;  ///< See `list_false_limit_spans`.
};

/// Returns the times at which `link` delivers no packet in at least one direction.
[[nodiscard]] SpanSet list_link_outages(const Scenario& scenario, LinkIndex link);

class NetworkHistory {
 public:
  /// Receives a chain of published parents, child first, and a span throughout which it existed.
  /// The last node has no parent, or closes a cycle and thus occurs twice.
  using ChainVisitor = std::function<void(std::span<const NodeIndex> chain, Span span)>;

  /// `status_logs` and `exchanges` have one entry for each node. The logs must outlive the history.
  NetworkHistory(const Scenario& scenario, const std::vector<const StatusLog*>& status_logs,
                 std::span<const ExchangeSeconds* const> exchanges,
                 std::vector<LifecycleRecord> lifecycle, ScenarioTime end_time);

  [[nodiscard]] const Scenario& get_scenario() const { return scenario_; }
  [[nodiscard]] ScenarioTime get_end_time() const { return end_time_; }
  [[nodiscard]] const NodeHistory& get_node(NodeIndex node) const { return nodes_[node]; }

  /// Visits each chain that starts at `node` during `span`.
  void visit_chains(NodeIndex node, TimeSpan span, const ChainVisitor& visit) const;

  /// Returns the times at which `node` has the lowest index in a cycle of parents that steer.
  [[nodiscard]] SpanSet list_cycle_spans(NodeIndex node) const;

  /// Returns the part of `span` in which `chain` leads through active nodes to a healthy
  /// grandmaster.
  [[nodiscard]] SpanSet compute_healthy_spans(std::span<const NodeIndex> chain, Span span) const;
  /// Returns the times at which a link of `chain` is cut.
  [[nodiscard]] SpanSet list_chain_outages(std::span<const NodeIndex> chain) const;
  /// Returns the times at which `node` can exchange timestamps with `parent`.
  [[nodiscard]] SpanSet list_service_spans(NodeIndex node, ParentLink parent) const;

 private:
  void apply_lifecycle_record(const LifecycleRecord& record);
  [[nodiscard]] SpanSet list_parent_outages(NodeIndex node, ParentLink parent) const;
  void compute_locks(NodeHistory& history) const;
  void compute_service(NodeIndex node);
  /// Fills `path` of every node. `list_outages` returns the times at which a link is no part of it.
  void compute_paths(SpanSet NodeHistory::*path,
                     const std::function<SpanSet(NodeIndex, ParentLink)>& list_outages);

  const Scenario& scenario_;
  ScenarioTime end_time_;
  std::vector<NodeHistory> nodes_;
  std::vector<SpanSet> link_outages_;
};

}  // namespace synctree::lab
