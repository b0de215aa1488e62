// Decides whether the lab kept up with real time, and reports its load.
#pragma once

#include "lab/hosts/crossing_statistics.hpp"
#include "lab/hosts/host_list.hpp"
#include "lab/report/report.hpp"
#include "lab/runner/load_monitor.hpp"
#include "lab/runner/page_observer.hpp"

namespace synctree::lab {

struct LabHealth {
  std::size_t node_count = 0;
  std::size_t process_count = 0;
  SamplingStatistics sampling;
  LoadStatistics load;
  Duration max_transition_lag{};
  Duration runner_cpu_time{};
  bool has_realtime_stepped = false;
  std::uint64_t received_packet_count = 0;
  std::uint64_t host_delayed_packet_count = 0;
  std::optional<CrossingStatistics> crossing;  ///< Absent on the only host.

  void transfer_members(auto& archive) {
    archive.transfer_values(node_count, process_count, sampling, load, max_transition_lag,
                            runner_cpu_time, has_realtime_stepped, received_packet_count,
                            host_delayed_packet_count, crossing);
  }
};

struct HostSummary {
  LabHealth health;
  std::vector<HostPhase> phases;

  void transfer_members(auto& archive) { archive.transfer_values(health, phases); }
};

/// Sets `void_reason` if a host was overloaded or late. `summaries` is by host index, and so is
/// `hosts` unless it is empty.
[[nodiscard]] RunDescription describe_live_run(const Scenario& scenario,
                                               std::span<const HostSummary> summaries,
                                               const std::vector<HostAddress>& hosts = {});

}  // namespace synctree::lab
