// The checker's verdict and metrics. docs/lab.md defines the metrics.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "lab/checker/error_history.hpp"
#include "lab/checker/promise.hpp"

namespace synctree::lab {

struct PromiseResult {
  std::uint64_t violation_count = 0;
  std::uint64_t excused_count = 0;
  std::vector<Failure> first_violations;  ///< The earliest few, in time order.
};

/// A serving parent on an unchanged route, and the grandmaster to which it is locked.
struct LockedSource {
  ParentLink parent;
  NodeIndex grandmaster = 0;
};

[[nodiscard]] inline bool spans_two_grandmasters(const std::vector<LockedSource>& sources) {
  return std::ranges::adjacent_find(sources, std::not_equal_to{}, &LockedSource::grandmaster) !=
         sources.end();
}

/// A timeout of `availability`, `relock` or `recovery` that expired.
struct LivenessMiss {
  Failure failure;
  TimeSpan wait;               ///< The node had a working path and no stable lock.
  Duration timeout{};          ///< From `wait.start`, extended by the excuses.
  bool exceeds_bound = false;  ///< `recovery` only: `wait` holds reads outside the bound.
  bool is_avoidable = true;    ///< If false, the miss is no violation.
  /// Unavoidable, except for a node that steers away from true time to the midpoint of its set.
  bool is_avoidable_by_centering = false;
  /// `recovery` only: without these sources, `timeout` would include the adoption timeout.
  std::vector<LockedSource> independent_sources;
  double max_abs_error_ns = 0;  ///< During `wait`.
};

/// A run has the highest value of its verdicts.
enum class Detectability : std::uint8_t { kUndetectable, kNoLock, kUndecided, kDetectable };
inline constexpr std::array kDetectabilityNames{"undetectable", "no_lock", "undecided",
                                                "detectable"};

[[nodiscard]] constexpr const char* to_string(Detectability detectability) {
  return kDetectabilityNames.at(static_cast<std::size_t>(detectability));
}

/// Covers all violations of one promise at one node.
struct DetectabilityVerdict {
  Promise promise = Promise::kBound;
  NodeIndex node = 0;
  ScenarioTime first_time{};
  ScenarioTime last_time{};
  Detectability detectability = Detectability::kUndecided;
  /// From this time, no history within the declared limits fits the packets that reach the node.
  ScenarioTime contradiction_time = kNever;
  bool lacks_lock = false;
};

/// The most extreme value of a metric, and where it occurred.
struct Extremum {
  double value = 0;
  NodeIndex node = 0;
  ScenarioTime time{};
};

inline void update_maximum(std::optional<Extremum>& maximum,
                           const std::optional<Extremum>& candidate) {
  if (candidate && (!maximum || candidate->value > maximum->value)) maximum = candidate;
}

inline void update_minimum(std::optional<Extremum>& minimum,
                           const std::optional<Extremum>& candidate) {
  if (candidate && (!minimum || candidate->value < minimum->value)) minimum = candidate;
}

/// The radios' samples during one part of the run. Integers keep the sums independent of order.
struct TimeBucket {
  std::uint64_t sample_count = 0;
  std::uint64_t locked_count = 0;
  std::uint64_t transmit_count = 0;
  std::uint64_t bounded_count = 0;  ///< Locked or in holdover; the other members cover these.
  std::uint64_t abs_error_sum_ns = 0;
  std::uint64_t bound_sum_ns = 0;
  std::uint64_t max_abs_error_ns = 0;
  std::uint64_t max_bound_ns = 0;
};

/// The nodes of one role at one distance from the nearest grandmaster.
struct DepthSummary {
  std::uint32_t depth = 0;
  Role role = Role::kRadio;
  std::size_t node_count = 0;
  double median_error_ns = 0;  ///< The median of the nodes' worst errors.
  double max_abs_error_ns = 0;
  std::optional<double> median_bound_ns;  ///< The median of the nodes' mean bounds while locked.
  std::optional<double> max_bound_ns;     ///< While locked.
};

struct TreeNode {
  NodeIndex node = 0;
  NodeIndex parent = kNoNode;
  std::optional<ClockState> state;  ///< Absent while crashed, paused or unreadable.
  std::uint32_t radio_count = 0;    ///< Radios that publish this node as their parent.
};

/// The grandmasters and relays at one time.
struct TreeSnapshot {
  ScenarioTime time{};
  std::vector<TreeNode> servers;
  std::uint32_t locked_radio_count = 0;
};

/// The radios' recoveries from one event and its undo.
struct RelockSummary {
  std::size_t relock_count = 0;
  double median_s = 0;
  double max_s = 0;
  std::size_t unfinished_count = 0;  ///< Those that the end of the run truncated.
};

/// The total time for which one cause kept a radio out of lock.
struct RadioOutage {
  NodeIndex radio = 0;
  Duration duration{};
  bool is_unfinished = false;  ///< The run ended first.
};

struct EventResult {
  RelockSummary relocks;
  std::vector<RadioOutage> outages;  ///< Longest first.
  std::vector<TreeSnapshot> trees;   ///< Before and after; empty past the limit on snapshots.
};

struct StabilityPoint {
  double interval_s = 0;
  double mtie_ns = 0;
  double tdev_ns = 0;
  NodeIndex mtie_node = kNoNode;
};

struct StatusChange {
  ScenarioTime time{};
  std::optional<ClockState> state;  ///< Absent while reads fail.
  NodeIndex parent = kNoNode;
};

/// What one node published. Both vectors are in time order.
struct NodeRecord {
  std::vector<ErrorPoint> errors;  ///< While locked or in holdover.
  std::vector<StatusChange> statuses;
  std::optional<Extremum> max_abs_error_ns;  ///< After the warm-up, or outside the bound.

  [[nodiscard]] StatusChange find_status(ScenarioTime time) const {
    const auto next = std::ranges::upper_bound(statuses, time, {}, &StatusChange::time);
    return next == statuses.begin() ? StatusChange{} : *std::prev(next);
  }

  /// Returns the last parent that the node published at or before `time`, or `kNoNode`.
  [[nodiscard]] NodeIndex find_last_parent(ScenarioTime time) const {
    NodeIndex parent = kNoNode;
    for (const StatusChange& status : statuses) {
      if (status.time <= time && status.parent != kNoNode) parent = status.parent;
    }
    return parent;
  }
};

/// Of vendor radios after the warm-up. One is traceable while it receives a claim of class 6.
struct VendorTotals {
  double observed_s = 0;
  double traceable_s = 0;
  double usable_s = 0;  ///< Traceable, with an error within `kUsableBoundNs`.
  std::optional<Extremum> max_abs_error_ns;
  std::optional<Extremum> max_traceable_error_ns;

  [[nodiscard]] std::optional<double> compute_ratio(double time_s) const {
    return observed_s > 0 ? std::optional(time_s / observed_s) : std::nullopt;
  }

  void merge(const VendorTotals& other) {
    observed_s += other.observed_s;
    traceable_s += other.traceable_s;
    usable_s += other.usable_s;
    update_maximum(max_abs_error_ns, other.max_abs_error_ns);
    update_maximum(max_traceable_error_ns, other.max_traceable_error_ns);
  }
};

/// A metric is absent if no sample contributes to it.
struct Metrics {
  std::optional<Extremum> max_abs_error_ns;
  std::optional<Extremum> max_node_error_ns;
  std::optional<Extremum> max_any_node_error_ns;
  std::optional<Extremum> max_filtered_error_ns;
  std::optional<Extremum> min_bound_slack_ns;
  std::optional<Extremum> max_failover_shift_ns;
  std::optional<Extremum> max_frequency_error_ppb;
  std::optional<Extremum> max_relock_s;
  std::optional<Extremum> max_restart_lock_s;
  std::optional<Extremum> max_parent_changes;
  std::optional<Extremum> max_radio_parent_changes;
  std::optional<Extremum> all_locked_s;
  std::optional<Extremum> all_stably_locked_s;
  std::optional<Extremum> all_transmitting_s;
  std::optional<Extremum> max_bound_ns;
  std::optional<Extremum> max_relative_bound_ns;
  std::optional<Extremum> max_relative_error_ns;
  std::optional<double> relative_bound_p99_ns;
  std::optional<Extremum> min_rate_share;
  std::optional<Extremum> max_radio_rate_share;
  std::optional<Extremum> max_relay_rate_share;
  std::optional<double> locked_ratio;
  std::optional<double> usable_ratio;
  std::optional<double> transmit_ratio;
  std::optional<double> exchange_ratio;
  std::optional<double> packets_per_s;
  std::optional<double> rms_error_ns;
  std::optional<double> bound_p50_ns;
  std::optional<double> bound_p99_ns;
  std::uint32_t never_locked_radio_count = 0;
  VendorTotals vendor_radios;
};

struct CheckResult {
  ScenarioTime end_time{};
  std::array<PromiseResult, kPromiseCount> promises;
  std::vector<LivenessMiss> liveness_misses;  ///< All that are not excused.
  std::vector<Failure> wrong_reads;           ///< All violations of `bound` and `accuracy`.
  std::vector<Failure> reads_below_ramps;
  std::vector<Failure> reads_after_false_edits;
  std::vector<DetectabilityVerdict> detectability_verdicts;
  /// Active with a working path, and not locked, when the run ends.
  std::vector<NodeIndex> final_unlocked_nodes;
  Metrics metrics;
  std::uint64_t sample_count = 0;
  std::uint64_t update_count = 0;

  Duration bucket_duration{};
  std::vector<TimeBucket> buckets;
  std::vector<DepthSummary> depths;
  std::vector<EventResult> events;  ///< One for each event of the scenario.
  TreeSnapshot final_tree;
  std::vector<StabilityPoint> stability;
  std::vector<StabilityPoint> wander;  ///< Of the filtered error: the worst of all radios.
  std::vector<RadioOutage> unexplained_outages;  ///< Without an event on the radio's chain.
  std::vector<NodeRecord> nodes;

  [[nodiscard]] const PromiseResult& get_promise(Promise promise) const {
    return promises.at(to_index(promise));
  }
  /// Returns nothing if no verdict concerns `promise`.
  [[nodiscard]] std::optional<Detectability> find_detectability(Promise promise) const {
    std::optional<Detectability> highest;
    for (const DetectabilityVerdict& verdict : detectability_verdicts) {
      if (verdict.promise == promise) highest = std::max(highest, {verdict.detectability});
    }
    return highest;
  }
  [[nodiscard]] bool has_violations() const {
    return std::ranges::any_of(
        promises, [](const PromiseResult& promise) { return promise.violation_count > 0; });
  }
};

}  // namespace synctree::lab
