// Decides whether the lab kept up with real time, and reports its load.
#pragma once

#include "lab/report/report.hpp"
#include "lab/runner/load_monitor.hpp"
#include "lab/runner/page_observer.hpp"

namespace synctree::lab {

struct LabHealth {
  SamplingStatistics sampling;
  LoadStatistics load;
  Duration max_transition_lag{};
  Duration runner_cpu_time{};
  bool has_realtime_stepped = false;
  std::uint64_t received_packet_count = 0;
  std::uint64_t host_delayed_packet_count = 0;
};

/// Sets `void_reason` if the lab was overloaded.
[[nodiscard]] RunDescription describe_live_run(const Scenario& scenario, std::size_t process_count,
                                               const LabHealth& health);

}  // namespace synctree::lab
