// Time advances in fixed windows. A host sees a datagram no earlier than the window after the one
// in which it was sent, so hosts are independent within a window and any thread may run them.
#include "lab/simulator/simulator.hpp"

#include <oneapi/tbb/info.h>
#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/task_arena.h>

#include <algorithm>

#include "lab/simulator/shard.hpp"

namespace synctree::lab {
namespace {

/// A server's response time is up to one window.
constexpr Duration kMaxWindow = 4ms;
/// Keeps a request and its reply well within one exchange period.
constexpr double kMinWindowsPerExchange = 8;
/// With fewer exchanges in a window, a thread costs more in synchronization than it saves.
constexpr double kMinExchangesPerThread = 16;
/// Spare shards let idle threads even out the load of each window.
constexpr std::size_t kShardsPerThread = 4;

Duration compute_window(const Scenario& scenario) {
  const double rate_hz = std::max(scenario.radio_rate_hz, scenario.relay_rate_hz);
  return std::min(kMaxWindow, from_seconds(1 / (rate_hz * kMinWindowsPerExchange)));
}

int choose_thread_count(const Scenario& scenario, unsigned max_thread_count) {
  const double window_load = estimate_total_load(scenario) * to_seconds(compute_window(scenario));
  double thread_count = window_load / kMinExchangesPerThread;
  if (max_thread_count != 0) thread_count = std::min<double>(thread_count, max_thread_count);
  return std::clamp(static_cast<int>(thread_count), 1, tbb::info::default_concurrency());
}

/// Runs a function for every shard. A thread that the system preempts delays a window only while
/// it holds a shard, because the other threads steal the rest.
class ShardScheduler {
 public:
  explicit ShardScheduler(int thread_count)
      : shard_count_(thread_count == 1 ? 1
                                       : static_cast<std::size_t>(thread_count) * kShardsPerThread),
        arena_(thread_count) {}

  [[nodiscard]] std::size_t get_shard_count() const { return shard_count_; }

  void visit_shards(const auto& visit) {
    if (shard_count_ == 1) return visit(0);
    arena_.execute([&] { tbb::parallel_for(std::size_t{0}, shard_count_, visit, partitioner_); });
  }

 private:
  std::size_t shard_count_;
  tbb::task_arena arena_;
  tbb::affinity_partitioner partitioner_;
};

std::vector<HostLocation> locate_hosts(const Scenario& scenario,
                                       const std::vector<std::vector<NodeIndex>>& groups) {
  std::vector<HostLocation> locations(scenario.nodes.size());
  for (std::uint32_t shard = 0; shard < groups.size(); ++shard) {
    for (std::uint32_t index = 0; index < groups[shard].size(); ++index) {
      locations[groups[shard][index]] = {shard, index};
    }
  }
  return locations;
}

}  // namespace

CheckResult simulate_scenario(const Scenario& scenario, const SimulationOptions& options) {
  ShardScheduler scheduler(choose_thread_count(scenario, options.thread_count));
  const auto groups = partition_nodes(scenario, scheduler.get_shard_count());
  const std::vector<HostLocation> locations = locate_hosts(scenario, groups);
  Network network(groups.size());
  Checker checker(scenario, {options.trace_patterns, options.trace_path});
  NodeLog log(scenario, options.node_log);
  const SimulationContext context{scenario, locations, options.process_factory,
                                  network,  checker,   log};

  std::vector<std::unique_ptr<Shard>> shards(groups.size());
  scheduler.visit_shards([&](std::size_t index) {
    shards[index] = std::make_unique<Shard>(context, index, groups[index]);
  });
  const Duration window_duration = compute_window(scenario);
  for (TimeSpan window{0s, 0s}; window.end < scenario.duration;) {
    window = {window.end, std::min(window.end + window_duration, scenario.duration)};
    scheduler.visit_shards([&](std::size_t index) { shards[index]->run_window(window); });
    network.swap_mailboxes();
    if (window.start / 1s == window.end / 1s) continue;
    log.flush_lines();
    if (options.report_progress) options.report_progress(window.end, checker.get_progress());
  }
  scheduler.visit_shards([&](std::size_t index) {
    shards[index]->finish_run(scenario.duration);
    shards[index].reset();
  });
  log.flush_lines();
  return checker.finish_checks(scenario.duration);
}

}  // namespace synctree::lab
