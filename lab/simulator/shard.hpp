// A group of hosts that one thread advances through a window.
#pragma once

#include <memory>
#include <vector>

#include "lab/simulator/host.hpp"

namespace synctree::lab {

/// Returns the estimated cost of one simulated second, in units of one client exchange.
[[nodiscard]] double estimate_total_load(const Scenario& scenario);

/// Splits the nodes into `shard_count` groups of about equal load, and keeps each radio near its
/// preferred parent. The assignment has no effect on any result.
[[nodiscard]] std::vector<std::vector<NodeIndex>> partition_nodes(const Scenario& scenario,
                                                                  std::size_t shard_count);

class alignas(kCacheLineSize) Shard {
 public:
  Shard(const SimulationContext& context, std::size_t index, const std::vector<NodeIndex>& nodes);

  void run_window(TimeSpan window);
  void finish_run(ScenarioTime end_time);

 private:
  void distribute_datagrams();

  Network& network_;
  std::size_t index_;
  DatagramPool pool_;
  std::vector<std::unique_ptr<Host>> hosts_;
  /// By host. About one host in 16 is due in a window, so a scan costs less than a heap.
  std::vector<ScenarioTime> due_times_;
  std::vector<std::uint32_t> due_indices_;
  std::vector<DatagramPointer> collected_datagrams_;
};

}  // namespace synctree::lab
