// Checks `relative_bound`. Two radios are never read at one instant, so each keeps its reads, and
// the pairs are judged at the end of the run.
#pragma once

#include <span>
#include <vector>

#include "lab/checker/check_result.hpp"
#include "lab/checker/observations.hpp"

namespace synctree {
struct NeighborRecord;
struct PageSample;
}  // namespace synctree

namespace synctree::lab {

class NetworkHistory;
struct NodeMonitor;

class NeighborMonitor {
 public:
  /// One read of a radio that has time.
  struct ClockRead {
    ScenarioTime time{};
    double error_ns = 0;
    float bound_ns = 0;
    std::uint32_t epoch_index = 0;  ///< Into `get_epoch_starts`.
  };
  /// What the same read says of one neighbour. The interval is infinite without a relative bound.
  struct NeighborRead {
    float low_ns = -HUGE_VALF;
    float high_ns = HUGE_VALF;
    float commitment_age_s = 0;
  };

  NeighborMonitor(const Scenario& scenario, NodeIndex node)
      : neighbor_count_(scenario.nodes[node].neighbors.size()) {}

  /// `observation` has a reading, which stems from `sample`.
  void observe_read(const ClockObservation& observation, const PageSample& sample,
                    std::span<const NeighborRecord> records);

  [[nodiscard]] const std::vector<ClockRead>& get_clock_reads() const { return clock_reads_; }
  [[nodiscard]] const NeighborRead& get_neighbor_read(std::size_t read_index,
                                                      std::size_t neighbor_index) const {
    return neighbor_reads_[read_index * neighbor_count_ + neighbor_index];
  }
  /// Returns the first read of each epoch, and of each page that a power cycle or a copy brought.
  [[nodiscard]] const std::vector<ScenarioTime>& get_epoch_starts() const { return epoch_starts_; }

  void transfer_members(auto& archive) {
    archive.transfer_values(clock_reads_, neighbor_reads_, epoch_starts_);
  }

 private:
  std::size_t neighbor_count_;
  std::pair<std::uint32_t, std::uint32_t> epoch_;  ///< The power cycle count and the page's epoch.
  std::vector<ClockRead> clock_reads_;
  std::vector<NeighborRead> neighbor_reads_;
  std::vector<ScenarioTime> epoch_starts_;
};

/// Adds the failures and the metrics of all pairs to `result`.
void check_neighbor_pairs(const NetworkHistory& history, std::span<const NodeMonitor> monitors,
                          CheckResult& result);

}  // namespace synctree::lab
