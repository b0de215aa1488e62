// Checks the promises and measures the metrics, for both `run` and `simulate`.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/working_set.hpp"
#include "lab/checker/check_result.hpp"
#include "lab/checker/observations.hpp"

namespace synctree {
struct NeighborRecord;
struct PageSample;
}  // namespace synctree

namespace synctree::lab {

struct CheckerOptions {
  std::vector<std::string> trace_patterns;  ///< fnmatch patterns of the nodes to trace.
  std::filesystem::path trace_path;         ///< Written by `finish_checks` if there are patterns.
  /// The ascending indices of the nodes to observe; absent means all. A checker with a subset can
  /// only export its records.
  std::optional<std::vector<NodeIndex>> nodes;
};

struct CheckProgress {
  std::uint32_t locked_relay_count = 0;
  std::uint32_t locked_radio_count = 0;
  std::int64_t max_abs_error_ns = 0;  ///< Of any radio since the warm-up.
  /// Failed checks of single reads. `finish_checks` decides which of them are excused.
  std::uint64_t failure_count = 0;
};

/// The `observe_` methods may run concurrently for different nodes; calls for one node must not
/// overlap. Nodes need not advance in step. The result depends only on each node's own sequence of
/// calls.
///
/// Partitions and silent oscillator faults are taken from the scenario, at their scheduled times.
class Checker {
 public:
  /// `scenario` must outlive the checker.
  Checker(const Scenario& scenario, const CheckerOptions& options);
  ~Checker();

  /// Call at 16 Hz or more for every node, crashed and paused ones too, in time order.
  void observe_sample(NodeIndex node, const ClockObservation& sample);

  /// Call for a radio with neighbours, with each sample that has a reading. That stems from
  /// `page_sample`, and `records` are those of the same page.
  void observe_neighbors(NodeIndex node, const ClockObservation& sample,
                         const PageSample& page_sample, std::span<const NeighborRecord> records);

  /// Reports each committed record, in order, and before the first sample whose read uses it.
  /// The checker evaluates both sides of the update when a sample passes its activation time.
  /// `follows_previous` is false if the caller missed the record before this one.
  /// Readers add `previous_jump_ns` to the bound of that record.
  void observe_record(NodeIndex node, const ClockRecord& record, bool follows_previous = true,
                      double previous_jump_ns = 0);

  /// Reports that `count` packets for which `completes_exchange` holds have reached `node` from
  /// the node `server` since the last call, not counting the link's duplicates. Call before the
  /// first sample whose read may depend on them.
  void observe_exchanges(NodeIndex node, NodeIndex server, std::uint32_t count = 1);
  /// The same for a packet for which `is_timeless_answer` holds. It must pass on a correction.
  void observe_timeless_answer(NodeIndex node, NodeIndex server);

  /// Reports `ClassClaims::find_end_time` of the frames that `node` has sent, or of those that it
  /// has received if it is a vendor radio.
  void observe_class_claim(NodeIndex node, ScenarioTime end_time);

  /// Reports that `node` has sent `count` more messages after the warm-up.
  void observe_sent_packets(NodeIndex node, std::uint64_t count);

  /// Adds the memory that the `observe_` methods read for `node`.
  void describe_working_set(NodeIndex node, WorkingSet& working_set) const;

  /// Thread-safe for any node, in any order of `time`.
  void record_lifecycle_event(NodeIndex node, ScenarioTime time, LifecycleEvent event);

  /// Thread-safe.
  [[nodiscard]] CheckProgress get_progress() const;

  /// Passes all that was observed to `sink`, in chunks. Call after the last observation.
  void export_records(const std::function<void(std::span<const std::uint8_t>)>& sink);
  /// Takes one such chunk from a checker of other nodes, with the same scenario and trace patterns.
  /// Throws `std::runtime_error` if `chunk` is malformed.
  void import_records(std::span<const std::uint8_t> chunk);

  /// Judges the promises that span several nodes, up to `end_time`, and writes the trace.
  /// Call once, after all other calls have returned.
  [[nodiscard]] CheckResult finish_checks(ScenarioTime end_time);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace synctree::lab
