// Time advances in fixed windows. A host sees a datagram no earlier than the window after the one
// in which it was sent, so hosts are independent within a window and any thread may run them.
#include "lab/simulator/simulator.hpp"

#include <oneapi/tbb/info.h>

#include <algorithm>

#include "lab/simulator/shard.hpp"
#include "lab/simulator/window_scheduler.hpp"

namespace synctree::lab {
namespace {

/// A server's response time is up to one window.
constexpr Duration kMaxWindow = 4ms;
/// Keeps a request and its reply well within one exchange period.
constexpr double kMinWindowsPerExchange = 8;
/// With fewer exchanges in a window, a thread costs more in synchronization than it saves.
constexpr double kMinExchangesPerThread = 16;
constexpr Duration kProgressInterval = 1s;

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

}  // namespace

CheckResult simulate_scenario(const Scenario& scenario, const SimulationOptions& options) {
  const int thread_count = choose_thread_count(scenario, options.thread_count);
  const ShardPlan plan = plan_shards(scenario, thread_count);
  WindowScheduler scheduler(thread_count, plan);
  Network network(scenario.nodes.size());
  Checker checker(scenario, {options.trace_patterns, options.trace_path});
  NodeLog log(scenario, options.node_log);
  const SimulationContext context{scenario, options.process_factory, network, checker,
                                  log,      options.observe_delay};

  std::vector<std::unique_ptr<Shard>> shards(plan.shards.size());
  scheduler.visit_shards([&](std::size_t index) {
    shards[index] = std::make_unique<Shard>(context, plan.shards[index]);
  });
  const Duration window_duration = compute_window(scenario);
  for (ScenarioTime time{}; time < scenario.duration;) {
    const Duration batch_duration = std::min(kProgressInterval, scenario.duration - time);
    const std::int64_t window_count = (batch_duration - 1ns) / window_duration + 1;
    scheduler.run_windows(window_count, [&](std::size_t shard_index, std::size_t window_index) {
      const ScenarioTime start = time + window_duration * static_cast<std::int64_t>(window_index);
      shards[shard_index]->run_window(
          {start, std::min(start + window_duration, scenario.duration)});
    });
    time = std::min(time + window_duration * window_count, scenario.duration);
    log.flush_lines();
    if (options.report_progress) options.report_progress(time, checker.get_progress());
  }
  scheduler.visit_shards([&](std::size_t index) {
    shards[index]->finish_run(scenario.duration);
    shards[index].reset();
  });
  log.flush_lines();
  if (options.inspect_checker) options.inspect_checker(checker);
  return checker.finish_checks(scenario.duration);
}

}  // namespace synctree::lab
