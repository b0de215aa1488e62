#include "lab/checker/neighbor_monitor.hpp"

#include <cmath>

#include "clock/clock_commitment.hpp"
#include "lab/checker/excuses.hpp"
#include "lab/checker/false_edits.hpp"
#include "lab/checker/liveness_miss.hpp"
#include "lab/checker/node_monitor.hpp"
#include "neighbor/neighbor_record.hpp"
#include "util/quantile.hpp"

namespace synctree::lab {
namespace {

using ClockRead = NeighborMonitor::ClockRead;
using NeighborRead = NeighborMonitor::NeighborRead;

/// Between two reads that are further apart, a clock may have turned, or its reads have failed.
constexpr Duration kMaxReadGap = 250ms;

/// Returns the age up to which a commitment that was made under a false limit can give a false
/// bound. The committed rates contain the true one, so the neighbour uses only half of the growth
/// after the expiry, and the other half covers the error.
Duration compute_max_excused_age(const Scenario& scenario) {
  constexpr double kSpareGrowthPpb = 100'000;
  return kCommitmentDuration + from_seconds(compute_max_edit_error_ns(scenario) / kSpareGrowthPpb);
}

/// Judges what one radio has published about one neighbour.
class PairCheck {
 public:
  PairCheck(const NetworkHistory& history, NodeIndex node, NodeIndex neighbor,
            const NeighborMonitor& neighbor_monitor, Duration max_excused_age)
      : history_(history),
        node_(node),
        neighbor_(neighbor),
        other_(neighbor_monitor),
        max_excused_age_(max_excused_age) {}

  /// Call in time order. Appends the bound of a read after the warm-up to `bounds_ns`.
  void check_read(const ClockRead& own, const NeighborRead& read, Metrics& metrics,
                  std::vector<float>& bounds_ns) {
    const std::vector<ClockRead>& reads = other_.get_clock_reads();
    while (next_index_ < reads.size() && reads[next_index_].time < own.time) ++next_index_;
    if (next_index_ == 0 || next_index_ == reads.size()) return;
    const ClockRead& before = reads[next_index_ - 1];
    const ClockRead& after = reads[next_index_];
    if (before.epoch_index != after.epoch_index || after.time - before.time > kMaxReadGap) return;

    const Interval published_ns{read.low_ns, read.high_ns};
    const ScenarioTime commit_time = own.time - from_seconds(read.commitment_age_s);
    const bool has_bound = std::isfinite(read.high_ns) && !is_of_earlier_epoch(commit_time, before);
    const Interval true_offset_ns = Interval{before.error_ns, before.error_ns}
                                        .compute_hull({after.error_ns, after.error_ns})
                                        .shift(-own.error_ns);
    if (has_bound && !published_ns.overlaps(true_offset_ns)) {
      const bool has_false_limit = own.time - commit_time <= max_excused_age_ &&
                                   contains(history_.get_node(neighbor_).false_limit, commit_time);
      FailureLog& log = has_false_limit ? false_limit_failures_ : failures_;
      log.record_failure(Promise::kRelativeBound, own.time,
                         "{} is {:.0f} ns ahead, published as {:.1f} to {:.1f} ns",
                         get_node_name(scenario_, neighbor_), true_offset_ns.get_midpoint(),
                         published_ns.low, published_ns.high);
    }
    if (own.time < scenario_.warmup) return;
    const double bound_ns = has_bound ? published_ns.get_magnitude()
                                      : own.bound_ns + std::max(before.bound_ns, after.bound_ns);
    const double fraction =
        to_seconds(own.time - before.time) / to_seconds(after.time - before.time);
    const double error_ns = std::lerp(before.error_ns, after.error_ns, fraction) - own.error_ns;
    bounds_ns.push_back(static_cast<float>(bound_ns));
    update_maximum(metrics.max_relative_bound_ns, Extremum{bound_ns, node_, own.time});
    update_maximum(metrics.max_relative_error_ns, Extremum{std::abs(error_ns), node_, own.time});
  }

  void add_failures(CheckResult& result) const {
    for (Failure failure : false_limit_failures_.get_failures()) {
      failure.excused = true;
      add_failure(failure, result);
    }
    if (failures_.get_failures().empty()) return;
    // The excuse of `traceability` is that of `bound` without the false limits.
    const SpanSet excused = Excuses(history_, node_).get_excused_spans(Promise::kBound) +
                            Excuses(history_, neighbor_).get_excused_spans(Promise::kTraceability);
    for (Failure failure : failures_.get_failures()) {
      failure.excused = contains(excused, failure.time);
      add_failure(failure, result);
    }
  }

 private:
  /// Returns whether `commit_time` precedes the epoch of the neighbour's read `current`.
  [[nodiscard]] bool is_of_earlier_epoch(ScenarioTime commit_time, const ClockRead& current) const {
    return current.epoch_index > 0 && commit_time < other_.get_epoch_starts()[current.epoch_index];
  }

  const NetworkHistory& history_;
  const Scenario& scenario_ = history_.get_scenario();
  NodeIndex node_;
  NodeIndex neighbor_;
  const NeighborMonitor& other_;
  Duration max_excused_age_;
  std::size_t next_index_ = 0;
  FailureLog failures_{scenario_, node_};
  /// Of the commitments that the neighbour made under a false limit. No later edit can recall one.
  FailureLog false_limit_failures_{scenario_, node_};
};

}  // namespace

void NeighborMonitor::observe_read(const ClockObservation& observation, const PageSample& sample,
                                   std::span<const NeighborRecord> records) {
  const ClockReading& reading = observation.reading.value();
  if (reading.state == ClockState::kFreeRunning) return;
  const std::pair epoch{observation.power_cycle_count, sample.record.epoch};
  if (std::exchange(epoch_, epoch) != epoch || epoch_starts_.empty())
    epoch_starts_.push_back(observation.time);
  clock_reads_.push_back({observation.time, compute_error_ns(reading, observation.time),
                          static_cast<float>(reading.bound_ns),
                          static_cast<std::uint32_t>(epoch_starts_.size() - 1)});
  for (std::size_t index = 0; index < neighbor_count_; ++index) {
    NeighborRead& read = neighbor_reads_.emplace_back();
    if (index >= records.size()) continue;
    const std::optional<Interval> offset_ns = records[index].compute_reading(sample).offset_ns;
    if (!offset_ns) continue;
    const Duration age = to_reference_time(observation.time) - records[index].commit_time;
    read = {std::nextafter(static_cast<float>(offset_ns->low), -HUGE_VALF),
            std::nextafter(static_cast<float>(offset_ns->high), HUGE_VALF),
            static_cast<float>(to_seconds(age))};
  }
}

void check_neighbor_pairs(const NetworkHistory& history, std::span<const NodeMonitor> monitors,
                          CheckResult& result) {
  const Scenario& scenario = history.get_scenario();
  std::vector<float> bounds_ns;
  std::optional<Duration> max_excused_age;
  for (const NodeMonitor& monitor : monitors) {
    const std::vector<NodeIndex>& neighbors = scenario.nodes[monitor.node].neighbors;
    const std::vector<ClockRead>& reads = monitor.neighbors.get_clock_reads();
    for (std::size_t neighbor_index = 0; neighbor_index < neighbors.size(); ++neighbor_index) {
      const NodeIndex neighbor = neighbors[neighbor_index];
      if (!max_excused_age) max_excused_age = compute_max_excused_age(scenario);
      PairCheck check(history, monitor.node, neighbor, monitors[neighbor].neighbors,
                      *max_excused_age);
      for (std::size_t index = 0; index < reads.size(); ++index) {
        check.check_read(reads[index], monitor.neighbors.get_neighbor_read(index, neighbor_index),
                         result.metrics, bounds_ns);
      }
      check.add_failures(result);
    }
  }
  if (!bounds_ns.empty())
    result.metrics.relative_bound_p99_ns = compute_quantile(std::move(bounds_ns), 0.99);
}

}  // namespace synctree::lab
