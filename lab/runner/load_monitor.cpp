#include "lab/runner/load_monitor.hpp"

#include <fmt/format.h>

#include <fstream>

#include "lab/shared_state/true_time.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kReadInterval = 5s;
/// A process that is runnable for this share of an interval never empties its queue.
constexpr double kMaxRunnableShare = 0.98;
/// About one exchange period of a radio.
constexpr Duration kMaxMeanSchedulingDelay = 50ms;
/// A server below this share of a core has no backlog, so it ignores only ungranted requests.
constexpr double kMinBusyServerShare = 0.1;
/// Grantees must keep this share of their rate in every 5 s.
constexpr double kMinReplyShare = 0.95;
/// Preemption delays under 1% of the packets, even on a saturated machine.
constexpr double kMaxLongDelayedShare = 0.5;
/// More packets than one preemption of a sender can delay.
constexpr std::uint64_t kMinLongDelayedCount = 40;

std::optional<SchedulerUsage> read_scheduler_usage(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/schedstat", pid));
  Duration::rep run_ns = 0;
  Duration::rep wait_ns = 0;
  std::int64_t timeslice_count = 0;
  if (!(file >> run_ns >> wait_ns >> timeslice_count)) return std::nullopt;
  return SchedulerUsage{Duration{run_ns}, Duration{wait_ns}, timeslice_count};
}

PacketCounts count_packets(const SharedState& state, const PlannedProcess& process) {
  PacketCounts total;
  for (const NodeIndex node : process.nodes) {
    const WireCounters& counters = state.get_wire_counters(node);
    total.received_count += counters.received_count;
    total.long_delayed_count += counters.long_delayed_count;
    total.request_count += counters.request_count;
    total.reply_count += counters.reply_count;
  }
  return total;
}

SchedulerUsage operator-(const SchedulerUsage& later, const SchedulerUsage& earlier) {
  return {later.run_time - earlier.run_time, later.wait_time - earlier.wait_time,
          later.timeslice_count - earlier.timeslice_count};
}

PacketCounts operator-(const PacketCounts& later, const PacketCounts& earlier) {
  return {later.received_count - earlier.received_count,
          later.long_delayed_count - earlier.long_delayed_count,
          later.request_count - earlier.request_count, later.reply_count - earlier.reply_count};
}

}  // namespace

bool is_overloaded(const SchedulerUsage& usage, Duration interval, bool is_radio_host) {
  const bool is_never_idle = usage.run_time + usage.wait_time > kMaxRunnableShare * interval;
  const bool is_starved = usage.wait_time > interval / 2;
  const bool has_long_waits = usage.wait_time > usage.timeslice_count * kMaxMeanSchedulingDelay;
  return (is_radio_host && is_never_idle) || (is_starved && (is_never_idle || has_long_waits));
}

bool has_starved_service(const SchedulerUsage& usage, const PacketCounts& packets,
                         Duration interval) {
  return usage.run_time > kMinBusyServerShare * interval && usage.wait_time > interval / 4 &&
         packets.reply_count < kMinReplyShare * packets.request_count;
}

bool has_standing_host_delay(const PacketCounts& packets) {
  return packets.long_delayed_count >= kMinLongDelayedCount &&
         packets.long_delayed_count > kMaxLongDelayedShare * packets.received_count;
}

LoadMonitor::LoadMonitor(const RunContext& context, const ProcessTable& processes)
    : scenario_(context.scenario),
      state_(context.state),
      entries_(processes.get_entries()),
      readings_(entries_.size()) {
  // The processes have prepared already, and that time belongs to no interval of the scenario.
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    if (!entries_[index].child) continue;
    Reading& reading = readings_[index];
    reading.pid = entries_[index].child->get_pid();
    reading.usage = read_scheduler_usage(reading.pid).value_or(SchedulerUsage{});
  }
}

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
  const PlannedProcess& process = entry.program.process;
  const Reading current{now, pid, *total, count_packets(state_, process)};
  const Reading previous = std::exchange(readings_[index], current);
  const SchedulerUsage usage = previous.pid == pid ? current.usage - previous.usage : current.usage;

  const bool is_radio = scenario_.nodes[process.nodes.front()].role == Role::kRadio;
  (is_radio ? statistics_.radio_cpu_time : statistics_.server_cpu_time) += usage.run_time;
  statistics_.wait_time += usage.wait_time;
  const Duration interval = now - previous.time;
  if (statistics_.overload || interval < kReadInterval / 2) return;
  const auto record_overload = [&](const std::string& description) {
    statistics_.overload =
        fmt::format("{} {} between {:.1f} s and {:.1f} s", describe_process(scenario_, process),
                    description, to_seconds(previous.time), to_seconds(now));
  };
  const PacketCounts packets = current.packets - previous.packets;
  readings_[index].has_starved_service = has_starved_service(usage, packets, interval);
  if (is_overloaded(usage, interval, process.is_radio_host)) {
    record_overload(fmt::format("ran for {:.1f} s and waited for a core for {:.1f} s",
                                to_seconds(usage.run_time), to_seconds(usage.wait_time)));
  } else if (readings_[index].has_starved_service && previous.has_starved_service) {
    // One interval is not enough, because a resumed server discards the requests of its pause.
    record_overload(fmt::format("answered {} of {} requests and waited for a core for {:.1f} s",
                                packets.reply_count, packets.request_count,
                                to_seconds(usage.wait_time)));
  } else if (has_standing_host_delay(packets)) {
    record_overload(fmt::format("got {} of {} packets over {} us late from the host's kernel",
                                packets.long_delayed_count, packets.received_count,
                                kMaxHostDelay / 1us));
  }
}

}  // namespace synctree::lab
