// The program, files and environment of each process.
#pragma once

#include "lab/runner/child_process.hpp"
#include "lab/runner/daemon_config_writer.hpp"
#include "lab/runner/peer_plan.hpp"
#include "lab/runner/process_plan.hpp"
#include "lab/runner/run_directory.hpp"
#include "lab/shared_state/shared_state.hpp"

namespace synctree::lab {

struct NodeProgram {
  PlannedProcess process;
  Command command;
  SteerableClock steerable_clock = SteerableClock::kNone;
};

/// Returns the paths of the lab, the daemon, the radio host and the device.
[[nodiscard]] std::vector<std::filesystem::path> list_lab_programs();

/// Returns the environment that preloads the device for the process whose first node is `node`.
[[nodiscard]] std::vector<std::string> build_environment(const RunDirectory& directory,
                                                         NodeIndex node);

/// Writes the directory and configuration of every node. Throws `std::system_error` if a file
/// cannot be written or the device library is missing.
[[nodiscard]] std::vector<NodeProgram> prepare_node_programs(
    const Scenario& scenario, std::vector<PlannedProcess> processes, const AddressPlan& addresses,
    const RunDirectory& directory, const PeerPlan& peers, const ServerSettings& servers);

/// Returns the settings of the device, by node index. A node without a program is on another host.
[[nodiscard]] std::vector<NodeSettings> list_node_settings(const Scenario& scenario,
                                                           std::span<const NodeProgram> programs,
                                                           const PeerPlan& peers);

}  // namespace synctree::lab
