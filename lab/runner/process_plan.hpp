// Assigns the nodes of a scenario to processes.
#pragma once

#include <vector>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

inline constexpr std::size_t kMaxRadiosPerHost = 500;
/// Makes the radios of a radio host report to their parents, as daemons do.
inline constexpr std::string_view kSendReportsOption = "--send-reports";
/// Makes them store no checkpoint, which only a restart reads.
inline constexpr std::string_view kSkipCheckpointsOption = "--skip-checkpoints";

struct PlannedProcess {
  std::vector<NodeIndex> nodes;  ///< Ascending. They crash, pause and restart together.
  bool is_radio_host = false;
};

struct HostResources {
  std::uint32_t core_count = 0;
  std::size_t max_open_file_count = SIZE_MAX;  ///< The hard limit of each process.
};

[[nodiscard]] HostResources read_host_resources();

/// Returns whether an event needs the signals or files of `node`, which a hosted radio lacks.
[[nodiscard]] bool requires_daemon(const Scenario& scenario, NodeIndex node);

/// Returns the CPU time that `node` takes in each second, if radios share radio hosts.
[[nodiscard]] Duration estimate_node_load(const Scenario& scenario, NodeIndex node);

/// Each of `nodes` has its own process while the radios are within `max_radio_processes`, whose
/// default is what the host can run with slack. Past that, radios share hosts, except those that a
/// crash or pause names. If those exceed a limit whose default is lower, they share hosts with
/// radios that have the same transitions.
/// A radio for which `requires_daemon` holds, or that has Ethernet ports, never shares a host.
[[nodiscard]] std::vector<PlannedProcess> plan_processes(const Scenario& scenario,
                                                         std::span<const NodeIndex> nodes,
                                                         const HostResources& resources);

/// Returns the servers' `poll_interval`: the daemon's default, unless many servers share each core
/// or the host has a large load.
[[nodiscard]] Duration plan_poll_interval(const Scenario& scenario,
                                          std::span<const NodeIndex> nodes,
                                          std::uint32_t core_count);

/// Returns a name for messages, such as "relay-1" or "the radio host of radio-7".
[[nodiscard]] std::string describe_process(const Scenario& scenario, const PlannedProcess& process);

}  // namespace synctree::lab
