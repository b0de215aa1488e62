// When each node runs, is paused, is faulted or is partitioned, with overlapping events resolved.
#pragma once

#include <cstdint>
#include <vector>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// The rate at which the lab slews a grandmaster back after a `reference_loss`.
inline constexpr double kReferenceRecoveryPpb = 1000;

/// Each vector of spans is ascending and disjoint.
struct NodeTimeline {
  /// One span for each process: from the boot or a restart to the next crash.
  std::vector<TimeSpan> runs;
  /// Each lies within one run: a crash ends a pause, and pausing a crashed node has no effect.
  std::vector<TimeSpan> pauses;
  /// Each lasts until the lab has slewed or stepped the grandmaster back.
  std::vector<TimeSpan> reference_losses;
  std::vector<TimeSpan> silent_faults;
  /// The times at which the clock page is removed. The phase is redrawn at the next start.
  std::vector<ScenarioTime> power_cycles;

  /// True while paused too.
  [[nodiscard]] bool is_running(ScenarioTime time) const { return is_within_any(runs, time); }
  [[nodiscard]] bool is_paused(ScenarioTime time) const { return is_within_any(pauses, time); }
  [[nodiscard]] bool has_reference(ScenarioTime time) const {
    return !is_within_any(reference_losses, time);
  }
  [[nodiscard]] bool is_active(ScenarioTime time) const {
    return is_running(time) && !is_paused(time);
  }
  [[nodiscard]] bool reads_reference(ScenarioTime time) const {
    return is_active(time) && has_reference(time);
  }
  /// For a grandmaster: running, unpaused, on its reference and without a silent fault.
  [[nodiscard]] bool is_healthy(ScenarioTime time) const {
    return reads_reference(time) && !is_within_any(silent_faults, time);
  }
};

/// Returns the union of `spans` as ascending, disjoint spans.
[[nodiscard]] std::vector<TimeSpan> merge_spans(std::vector<TimeSpan> spans);

[[nodiscard]] NodeTimeline build_node_timeline(const Scenario& scenario, NodeIndex node);

/// Returns the ascending, disjoint spans in which packets from `sender` to `receiver` are dropped.
[[nodiscard]] std::vector<TimeSpan> list_partitions(const Scenario& scenario, NodeIndex sender,
                                                    NodeIndex receiver);

/// Returns the ascending, disjoint spans in which the configuration file of `node` omits `parent`.
[[nodiscard]] std::vector<TimeSpan> list_removals(const Scenario& scenario, NodeIndex node,
                                                  NodeIndex parent);

/// Returns the time at which the grandmaster is told that the `reference_loss` `event` has ended.
[[nodiscard]] ScenarioTime compute_reference_return(const ScenarioEvent& event);

/// Transitions of one node at one time are applied in this order.
enum class TransitionType : std::uint8_t {
  kBackUpFiles,
  kCrash,
  kPowerCycle,    ///< Remove the clock page. The node is not running.
  kReplaceFiles,  ///< With their backup, or without one by nothing.
  kReferenceLost,
  kReferenceRestored,
  kStart,  ///< The boot or a restart.
  kResume,
  kReload,  ///< The node is running and not paused.
  kPause,
};

/// Something that the lab does to a node's process. The oscillator and path models already contain
/// the effect of every other event.
struct Transition {
  ScenarioTime time{};
  NodeIndex node = 0;
  TransitionType type = TransitionType::kStart;
  DiskState disk = DiskState::kKept;  ///< `kStart` only.
  bool is_orderly = false;            ///< `kCrash` only.
  std::uint32_t event_index = 0;      ///< `kBackUpFiles` and `kReplaceFiles` only.
};

/// Returns the transitions of `node` in order, including those after the scenario's end.
[[nodiscard]] std::vector<Transition> list_transitions(const Scenario& scenario, NodeIndex node);
/// Returns the transitions of all nodes in order.
[[nodiscard]] std::vector<Transition> list_transitions(const Scenario& scenario);

/// Returns the time from `now` until the next pulse, which is due at each whole second.
[[nodiscard]] constexpr Duration compute_pulse_delay(ScenarioTime now) { return 1s - now % 1s; }

}  // namespace synctree::lab
