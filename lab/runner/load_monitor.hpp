// Detects node processes and packets that the machine cannot handle in real time.
#pragma once

#include "lab/runner/process_table.hpp"
#include "lab/runner/run_context.hpp"

namespace synctree::lab {

/// The scheduler's counters for one process, or their increase over an interval.
struct SchedulerUsage {
  Duration run_time{};
  Duration wait_time{};  ///< Runnable, but waiting for a core.
  std::int64_t timeslice_count = 0;
};

/// The `WireCounters` of the nodes of one process, or their increase over an interval.
struct PacketCounts {
  std::uint64_t received_count = 0;
  std::uint64_t long_delayed_count = 0;
  std::uint64_t request_count = 0;
  std::uint64_t reply_count = 0;
};

/// Returns whether `usage` during `interval` shows an overloaded lab. A daemon that keeps its own
/// core busy is the product's fault, and does not count.
[[nodiscard]] bool is_overloaded(const SchedulerUsage& usage, Duration interval,
                                 bool is_radio_host);

/// Returns whether a busy server left requests unanswered while it often waited for a core.
[[nodiscard]] bool has_starved_service(const SchedulerUsage& usage, const PacketCounts& packets,
                                       Duration interval);

/// Returns whether the host delayed so many `packets` that it moved the delay floors of the links.
[[nodiscard]] bool has_standing_host_delay(const PacketCounts& packets);

struct LoadStatistics {
  Duration server_cpu_time{};  ///< Of grandmasters and relays.
  Duration radio_cpu_time{};
  Duration wait_time{};                 ///< Of all node processes, for a core.
  std::optional<std::string> overload;  ///< Describes the first one.

  void transfer_members(auto& archive) {
    archive.transfer_values(server_cpu_time, radio_cpu_time, wait_time, overload);
  }
};

class LoadMonitor {
 public:
  /// Construct it just before scenario time 0.
  LoadMonitor(const RunContext& context, const ProcessTable& processes);

  /// Reads the processes that are due, so that each is read every few seconds.
  void poll_processes(ScenarioTime now);
  [[nodiscard]] LoadStatistics finish_monitoring();

 private:
  struct Reading {
    ScenarioTime time{};
    pid_t pid = 0;
    SchedulerUsage usage;
    PacketCounts packets;
    bool has_starved_service = false;  ///< In the interval that this reading ends.
  };

  void read_process(std::size_t index);

  const Scenario& scenario_;
  const SharedState& state_;
  std::span<const ProcessTable::Entry> entries_;
  std::vector<Reading> readings_;
  std::size_t read_count_ = 0;
  LoadStatistics statistics_;
};

}  // namespace synctree::lab
