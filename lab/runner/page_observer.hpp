// Reports one node's clock page and wire counters to the checker.
#pragma once

#include <atomic>
#include <boost/container/small_vector.hpp>
#include <mutex>

#include "clock/page/page_mapping.hpp"
#include "lab/runner/parent_numbering.hpp"
#include "lab/runner/run_context.hpp"
#include "util/file_descriptor.hpp"

namespace synctree::lab {

struct SamplingStatistics {
  std::uint64_t sample_count = 0;
  std::uint64_t record_count = 0;
  std::uint64_t missed_record_count = 0;  ///< Overwritten in the page before they were read.
  std::uint64_t late_sample_count = 0;    ///< Behind their schedule by over a sample period.
  Duration max_lag{};                     ///< Of a sample behind its schedule.

  void merge(const SamplingStatistics& other) {
    sample_count += other.sample_count;
    record_count += other.record_count;
    missed_record_count += other.missed_record_count;
    late_sample_count += other.late_sample_count;
    max_lag = std::max(max_lag, other.max_lag);
  }
};

/// Thread-safe.
class PageObserver {
 public:
  PageObserver(const RunContext& context, NodeIndex node);

  /// Reads the page through the reader code of libsynctree, on the node's simulated oscillator.
  /// Returns the time of the read.
  ScenarioTime sample_page(SamplingStatistics& statistics);
  /// Starts loading the memory outside this object that `sample_page` reads.
  void prefetch_inputs();
  /// Applies the next scheduled power cycle to the crashed node: reports the page's last records,
  /// and removes it.
  void remove_page(SamplingStatistics& statistics);
  /// Notes that the page's file was deleted or replaced. Readers keep the page that they mapped.
  void record_file_replacement();
  /// Call before the node starts. Moves to a replaced file, unless a daemon has restored the page.
  void follow_file_replacement(SamplingStatistics& statistics);

 private:
  struct ParentCounter {
    const std::atomic<std::uint32_t>* exchange_count;
    NodeIndex parent;
    std::uint32_t reported_count;
  };

  /// Reports the clock that ptp4l or chronyd steers as free-running, because it promises nothing.
  ScenarioTime sample_peer_clock(SamplingStatistics& statistics);
  void map_page();
  /// Returns the scheduled time of the next `remove_page`, or `kNever`.
  [[nodiscard]] ScenarioTime get_power_cycle_time() const;
  /// Reports the page as it was just before that time, unless a later sample has been reported.
  void take_final_sample(SamplingStatistics& statistics);
  void report_sample(ClockObservation& sample, SamplingStatistics& statistics);
  /// Returns a parent that completed an exchange since the last call.
  std::optional<NodeIndex> report_exchanges();
  void report_sent_packets(ScenarioTime time);
  [[nodiscard]] OscillatorCheck check_oscillator(ScenarioTime time,
                                                 const ClockSample& sample) const;
  /// Reports the records up to that of `sample`. Returns false, and skips them, if a read at `time`
  /// fails because of an oscillator reset.
  [[nodiscard]] bool report_records(ScenarioTime time, const ClockSample& sample,
                                    SamplingStatistics& statistics);

  const RunContext& context_;
  NodeIndex node_;
  std::mutex mutex_;
  std::uint32_t power_cycle_count_ = 0;
  std::uint32_t replacement_count_ = 0;
  bool is_file_replaced_ = false;
  bool has_ethernet_ports_ = context_.scenario.nodes[node_].has_ethernet_ports();
  ScenarioTime last_sample_time_{};
  const WireCounters& counters_ = context_.state.get_wire_counters(node_);
  std::uint64_t last_sent_count_ = 0;  ///< At the last sample.
  PageMapping page_;
  FileDescriptor page_file_;  ///< Open only for a radio with neighbours.
  OffsetForecast forecast_;   ///< Of the page, before the last sample.
  double clearable_ppb_ = 0;  ///< Of the last sample.
  std::uint64_t reported_generation_ = 0;
  OscillatorTime reported_activation_time_;  ///< Of that record.
  bool has_record_gap_ = false;              ///< The checker was not given `reported_generation_`.
  boost::container::small_vector<ParentCounter, 3> parents_;
  ParentNumbering numbering_;
  Oscillator oscillator_;
  std::vector<ScenarioTime> power_cycle_times_;  ///< As scheduled.
  std::string page_path_;
  ClockIdentity peer_parent_ = 0;  ///< The parent that answered a peer last.
  ScenarioTime peer_parent_expiry_{};
};

}  // namespace synctree::lab
