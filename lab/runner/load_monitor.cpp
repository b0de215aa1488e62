#include "lab/runner/load_monitor.hpp"

#include <fmt/format.h>

#include <fstream>

#include "lab/runner/true_time.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kReadInterval = 5s;
/// A process that is runnable for this share of an interval never empties its queue.
constexpr double kMaxRunnableShare = 0.98;
/// About one exchange period of a radio.
constexpr Duration kMaxMeanSchedulingDelay = 50ms;

std::optional<SchedulerUsage> read_scheduler_usage(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/schedstat", pid));
  Duration::rep run_ns = 0;
  Duration::rep wait_ns = 0;
  std::int64_t timeslice_count = 0;
  if (!(file >> run_ns >> wait_ns >> timeslice_count)) return std::nullopt;
  return SchedulerUsage{Duration{run_ns}, Duration{wait_ns}, timeslice_count};
}

}  // namespace

bool is_overloaded(const SchedulerUsage& usage, Duration interval, bool is_radio_host) {
  const bool is_never_idle = usage.run_time + usage.wait_time > kMaxRunnableShare * interval;
  const bool is_starved = usage.wait_time > interval / 2;
  const bool has_long_waits = usage.wait_time > usage.timeslice_count * kMaxMeanSchedulingDelay;
  return (is_radio_host && is_never_idle) || (is_starved && (is_never_idle || has_long_waits));
}

LoadMonitor::LoadMonitor(const RunContext& context, const ProcessTable& processes)
    : scenario_(context.scenario),
      state_(context.state),
      entries_(processes.get_entries()),
      readings_(entries_.size()) {}

void LoadMonitor::poll_processes(ScenarioTime now) {
  const double due_count = to_seconds(now) / to_seconds(kReadInterval) * entries_.size();
  for (; read_count_ < due_count; ++read_count_) read_process(read_count_ % entries_.size());
}

LoadStatistics LoadMonitor::finish_monitoring() {
  for (std::size_t index = 0; index < entries_.size(); ++index) read_process(index);
  return statistics_;
}

void LoadMonitor::read_process(std::size_t index) {
  const ProcessTable::Entry& entry = entries_[index];
  if (!entry.child) return;
  const pid_t pid = entry.child->get_pid();
  const std::optional<SchedulerUsage> total = read_scheduler_usage(pid);
  if (!total) return;
  const ScenarioTime now = read_true_time(state_);
  Reading previous = std::exchange(readings_[index], {now, pid, *total});
  if (previous.pid != pid) previous.usage = {};
  const SchedulerUsage usage{total->run_time - previous.usage.run_time,
                             total->wait_time - previous.usage.wait_time,
                             total->timeslice_count - previous.usage.timeslice_count};

  const PlannedProcess& process = entry.program.process;
  const bool is_radio = scenario_.nodes[process.nodes.front()].role == Role::kRadio;
  (is_radio ? statistics_.radio_cpu_time : statistics_.server_cpu_time) += usage.run_time;
  const Duration interval = now - previous.time;
  if (statistics_.overload || interval < kReadInterval / 2) return;
  if (is_overloaded(usage, interval, process.is_radio_host)) {
    statistics_.overload = fmt::format(
        "{} ran for {:.1f} s and waited for a core for {:.1f} s between {:.1f} s and {:.1f} s",
        describe_process(scenario_, process), to_seconds(usage.run_time),
        to_seconds(usage.wait_time), to_seconds(previous.time), to_seconds(now));
  }
}

}  // namespace synctree::lab
