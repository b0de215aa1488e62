// Applies the events that concern a node's process or files at their times. The device's models
// contain every other event.
#pragma once

#include <map>

#include "lab/runner/lease_renewer.hpp"
#include "lab/runner/node_disks.hpp"
#include "lab/runner/page_sampler.hpp"
#include "lab/runner/process_table.hpp"

namespace synctree::lab {

class FaultInjector {
 public:
  FaultInjector(const RunContext& context, ProcessTable& processes, PageSampler& sampler);

  /// Spawns the nodes that boot at time 0. The device blocks them until the scenario starts.
  void spawn_initial_nodes();
  /// Applies the transitions that are due, and tells the checker their actual times.
  void apply_due_transitions();
  /// Returns `kNever` after the last transition.
  [[nodiscard]] ScenarioTime get_next_transition_time() const;
  /// Returns the longest delay of a transition behind its schedule.
  [[nodiscard]] Duration get_max_lag() const { return max_lag_; }

  /// Tells the checker when each relay first served. Call it at the end of the run.
  void report_first_services();

 private:
  void apply_transition(const Transition& transition, ScenarioTime now);
  void start_node(const Transition& transition);
  void write_edited_config(const Transition& transition);
  void replace_files(const Transition& transition);
  void report_first_service(NodeIndex node);

  const RunContext& context_;
  ProcessTable& processes_;
  PageSampler& sampler_;
  std::vector<Transition> transitions_;
  std::size_t next_index_ = 0;
  NodeDisks disks_;
  std::map<NodeIndex, LeaseRenewer> lease_renewers_;
  std::vector<std::jthread> frequency_reporters_;
  std::map<NodeIndex, ScenarioTime> start_times_;  ///< Of the nodes whose configuration is edited.
  Duration max_lag_{};
};

}  // namespace synctree::lab
