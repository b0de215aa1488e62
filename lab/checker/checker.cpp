#include "lab/checker/checker.hpp"

#include <tbb/enumerable_thread_specific.h>

#include <atomic>
#include <mutex>

#include "lab/checker/history_checks.hpp"
#include "lab/checker/liveness_checks.hpp"
#include "lab/checker/liveness_miss.hpp"
#include "lab/checker/parallel_visit.hpp"
#include "lab/checker/record_transfer.hpp"
#include "lab/checker/sample_statistics.hpp"
#include "lab/checker/summaries.hpp"
#include "lab/checker/trace_writer.hpp"

namespace synctree::lab {
namespace {

/// MTIE and TDEV need a node's whole series, so they cover only this many, evenly spaced, radios.
constexpr std::uint32_t kMaxStabilityRadios = 32;

}  // namespace

class Checker::Implementation {
 public:
  Implementation(const Scenario& scenario, const CheckerOptions& options)
      : scenario_(scenario), statistics_([&scenario] { return SampleStatistics(scenario); }) {
    const std::uint32_t stride =
        (scenario.count_nodes(Role::kRadio) + kMaxStabilityRadios - 1) / kMaxStabilityRadios;
    std::uint32_t radio_count = 0;
    monitors_.reserve(options.nodes ? options.nodes->size() : scenario.nodes.size());
    for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
      const bool has_series =
          scenario.nodes[node].is_synctree_radio() && ++radio_count % stride == 0;
      if (options.nodes) {
        monitor_indices_.push_back(monitors_.size());
        if (!std::ranges::binary_search(*options.nodes, node)) continue;
      }
      monitors_.emplace_back(scenario, node);
      if (has_series) monitors_.back().errors.enable_series();
    }
    if (options.trace_patterns.empty()) return;
    trace_writer_ = std::make_unique<TraceWriter>(scenario, options.trace_path);
    const std::vector<NodeIndex> traced_nodes = scenario.match_nodes(options.trace_patterns);
    for (NodeMonitor& monitor : monitors_) {
      monitor.is_traced = std::ranges::binary_search(traced_nodes, monitor.node);
    }
  }

  [[nodiscard]] NodeMonitor& get_monitor(NodeIndex node) {
    return monitors_[monitor_indices_.empty() ? node : monitor_indices_[node]];
  }

  [[nodiscard]] CheckerRecords get_records(SampleStatistics& statistics) {
    return {monitors_, statistics, lifecycle_, trace_writer_.get()};
  }
  [[nodiscard]] SampleStatistics& get_thread_statistics() { return statistics_.local(); }
  [[nodiscard]] SampleStatistics sum_statistics() const {
    SampleStatistics total(scenario_);
    for (const SampleStatistics& statistics : statistics_) total.merge(statistics);
    return total;
  }

  void observe_sample(NodeIndex node, const ClockObservation& sample) {
    NodeMonitor& monitor = get_monitor(node);
    FailureLog& failure_log = monitor.clock.get_failure_log();
    const std::uint64_t previous_failure_count = failure_log.get_failure_count();
    const bool was_locked = monitor.clock.get_status_log().get_current().is_locked();
    const Duration elapsed = sample.time - monitor.clock.get_last_sample_time();

    monitor.clock.observe_sample(sample);
    const PublishedStatus& status = monitor.clock.get_status_log().get_current();
    const std::uint32_t exchange_count =
        monitor.exchanges.observe_sample(sample.time, status, failure_log);
    if (sample.reading) monitor.exchanges.observe_bounds(sample.time, *sample.reading);
    if (sample.time >= scenario_.warmup) {
      monitor.active_exchange_count += exchange_count;
      monitor.errors.observe_sample(sample, elapsed);
      if (sample.reading && sample.reading->state != ClockState::kFreeRunning) {
        monitor.failovers.observe_error(sample.time,
                                        compute_error_ns(*sample.reading, sample.time));
      }
    }
    if (monitor.is_radio) {
      statistics_.local().observe_sample(sample);
      monitor.transmissions.observe_sample(sample);
    }
    if (monitor.has_ethernet_ports && !scenario_.nodes[node].is_vendor_radio) {
      monitor.site.check_claim(sample, elapsed, scenario_.phase_budget_ns, failure_log);
    } else if (monitor.has_ethernet_ports && sample.time >= scenario_.warmup) {
      monitor.site.observe_vendor_clock(node, sample, elapsed);
    }
    if (monitor.is_traced && sample.reading) {
      trace_writer_->add_row(
          {sample.time, sample.reading->time, sample.reading->bound_ns, node, status});
    }
    update_progress(node, was_locked, failure_log.get_failure_count() - previous_failure_count);
  }

  void record_lifecycle_event(const LifecycleRecord& record) {
    const std::scoped_lock lock(lifecycle_mutex_);
    lifecycle_.push_back(record);
  }

  [[nodiscard]] CheckProgress get_progress() const {
    return {locked_relay_count_, locked_radio_count_, max_abs_error_ns_, failure_count_};
  }

  CheckResult finish_checks(ScenarioTime end_time) {
    CheckResult result{.end_time = end_time};
    // After a node's last sample its status is unknown, so the history ends at the earliest one.
    ScenarioTime history_end = end_time;
    std::vector<const StatusLog*> status_logs;
    std::vector<const ExchangeSeconds*> exchanges;
    std::optional<Extremum> max_error_ns;
    for (const NodeMonitor& monitor : monitors_) {
      status_logs.push_back(&monitor.clock.get_status_log());
      exchanges.push_back(&monitor.exchanges.get_exchange_seconds());
      result.nodes.push_back(monitor.clock.make_record(end_time));
      update_maximum(max_error_ns, result.nodes.back().max_abs_error_ns);
      result.sample_count += monitor.clock.get_sample_count();
      result.update_count += monitor.clock.get_update_count();
      if (monitor.clock.get_sample_count() > 0) {
        history_end = std::min(history_end, monitor.clock.get_last_sample_time());
      }
    }
    const NetworkHistory history(scenario_, status_logs, exchanges, std::move(lifecycle_),
                                 history_end);
    const std::vector<Recovery> recoveries = check_nodes(history, result);
    result.metrics = compute_metrics(history, monitors_, recoveries);
    result.metrics.max_any_node_error_ns = max_error_ns;
    check_neighbor_pairs(history, monitors_, result);
    result.depths = summarize_depths(scenario_, monitors_);
    result.events = summarize_events(history, recoveries);
    attribute_outages(history, result);
    result.final_tree = capture_tree(history, history_end);
    result.stability = summarize_stability(monitors_);
    result.wander = summarize_wander(monitors_);
    merge_statistics(result);
    if (trace_writer_) trace_writer_->write_file();
    return result;
  }

 private:
  /// Writes to the shared counters only when a value changes, which is rare.
  void update_progress(NodeIndex node, bool was_locked, std::uint64_t new_failure_count) {
    const NodeMonitor& monitor = get_monitor(node);
    if (new_failure_count > 0) failure_count_ += new_failure_count;
    const bool locked = monitor.clock.get_status_log().get_current().is_locked();
    if (locked != was_locked && scenario_.nodes[node].role != Role::kGrandmaster) {
      auto& locked_count = monitor.is_radio ? locked_radio_count_ : locked_relay_count_;
      locked ? ++locked_count : --locked_count;
    }
    const std::optional<Extremum>& max_error_ns = monitor.errors.get_totals().max_abs_error_ns;
    if (!monitor.is_radio || !max_error_ns) return;
    const auto error_ns = static_cast<std::int64_t>(max_error_ns->value);
    std::int64_t known_ns = max_abs_error_ns_;
    while (error_ns > known_ns && !max_abs_error_ns_.compare_exchange_weak(known_ns, error_ns)) {
    }
  }

  struct NodeFindings {
    std::vector<Failure> failures;
    std::vector<LivenessMiss> misses;
    std::vector<Recovery> recoveries;
    bool ends_unlocked = false;
  };

  /// Thread-safe.
  [[nodiscard]] NodeFindings check_node(const NetworkHistory& history, NodeIndex node,
                                        const RecoveryStart& recovery_start) {
    const HistoryChecks checks(history, node);
    const NodeHistory& spans = history.get_node(node);
    NodeFindings findings{
        .failures = checks.list_failures(monitors_[node].clock.get_failure_log().get_failures()),
        .misses = LivenessChecks(history, node, recovery_start).get_misses(),
        .ends_unlocked = !scenario_.nodes[node].is_vendor_radio &&
                         contains((spans.active & spans.working_path) - spans.locked,
                                  history.get_end_time() - 1ns)};
    if (!monitors_[node].is_radio) return findings;
    for (const Span& recovery : checks.list_recoveries()) {
      findings.recoveries.push_back({node, recovery});
    }
    return findings;
  }

  /// Adds every node's failures to `result`, and returns the radios' re-lock times.
  std::vector<Recovery> check_nodes(const NetworkHistory& history, CheckResult& result) {
    const std::vector<RecoveryStart> recovery_starts = list_recovery_starts(scenario_);
    std::vector<NodeFindings> findings(monitors_.size());
    visit_in_parallel(monitors_.size(), [&](NodeIndex node) {
      findings[node] = check_node(history, node, recovery_starts[node]);
    });
    std::vector<Recovery> recoveries;
    for (NodeIndex node = 0; node < monitors_.size(); ++node) {
      for (const Failure& failure : findings[node].failures) add_failure(failure, result);
      for (const LivenessMiss& miss : findings[node].misses) {
        add_failure(miss.failure, result);
        if (!miss.failure.excused) result.liveness_misses.push_back(miss);
      }
      if (findings[node].ends_unlocked) result.final_unlocked_nodes.push_back(node);
      std::ranges::copy(findings[node].recoveries, std::back_inserter(recoveries));
    }
    return recoveries;
  }

  void merge_statistics(CheckResult& result) const {
    const SampleStatistics total = sum_statistics();
    result.metrics.bound_p50_ns = total.compute_bound_quantile_ns(0.5);
    result.metrics.bound_p99_ns = total.compute_bound_quantile_ns(0.99);
    result.bucket_duration = total.get_bucket_duration();
    result.buckets = total.get_buckets();
  }

  const Scenario& scenario_;
  std::vector<NodeMonitor> monitors_;
  std::vector<NodeIndex> monitor_indices_;  ///< By node index. Empty if every node has a monitor.
  tbb::enumerable_thread_specific<SampleStatistics> statistics_;
  std::unique_ptr<TraceWriter> trace_writer_;
  std::mutex lifecycle_mutex_;
  std::vector<LifecycleRecord> lifecycle_;
  std::atomic<std::uint32_t> locked_relay_count_ = 0;
  std::atomic<std::uint32_t> locked_radio_count_ = 0;
  std::atomic<std::int64_t> max_abs_error_ns_ = 0;
  std::atomic<std::uint64_t> failure_count_ = 0;
};

Checker::Checker(const Scenario& scenario, const CheckerOptions& options)
    : implementation_(std::make_unique<Implementation>(scenario, options)) {}

Checker::~Checker() = default;

void Checker::observe_sample(NodeIndex node, const ClockObservation& sample) {
  implementation_->observe_sample(node, sample);
}

void Checker::observe_neighbors(NodeIndex node, const ClockObservation& sample,
                                const PageSample& page_sample,
                                std::span<const NeighborRecord> records) {
  implementation_->get_monitor(node).neighbors.observe_read(sample, page_sample, records);
}

void Checker::observe_record(NodeIndex node, const ClockRecord& record, bool follows_previous,
                             double previous_jump_ns) {
  implementation_->get_monitor(node).clock.observe_record(record, follows_previous,
                                                          previous_jump_ns);
}

void Checker::observe_exchanges(NodeIndex node, NodeIndex server, std::uint32_t count) {
  implementation_->get_monitor(node).exchanges.observe_exchanges(server, count);
}

void Checker::observe_timeless_answer(NodeIndex node, NodeIndex server) {
  implementation_->get_monitor(node).exchanges.observe_timeless_answer(server);
}

void Checker::observe_class_claim(NodeIndex node, ScenarioTime end_time) {
  implementation_->get_monitor(node).site.observe_claim(end_time);
}

void Checker::observe_sent_packets(NodeIndex node, std::uint64_t count) {
  implementation_->get_monitor(node).sent_packet_count += count;
}

void Checker::describe_working_set(NodeIndex node, WorkingSet& working_set) const {
  const NodeMonitor& monitor = implementation_->get_monitor(node);
  working_set.add_object(monitor);
  monitor.clock.describe_working_set(working_set);
}

void Checker::record_lifecycle_event(NodeIndex node, ScenarioTime time, LifecycleEvent event) {
  implementation_->record_lifecycle_event({node, time, event});
}

CheckProgress Checker::get_progress() const { return implementation_->get_progress(); }

void Checker::export_records(const RecordSink& sink) {
  SampleStatistics statistics = implementation_->sum_statistics();
  export_chunks(implementation_->get_records(statistics), sink);
}

void Checker::import_records(std::span<const std::uint8_t> chunk) {
  import_chunk(chunk, implementation_->get_records(implementation_->get_thread_statistics()));
}

CheckResult Checker::finish_checks(ScenarioTime end_time) {
  return implementation_->finish_checks(end_time);
}

}  // namespace synctree::lab
