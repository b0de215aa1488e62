// Runs this host's nodes of a scenario, with real processes, sockets and time.
#pragma once

#include "lab/hosts/host_mesh.hpp"
#include "lab/runner/lab_health.hpp"
#include "lab/runner/live_run.hpp"
#include "lab/runner/phase_log.hpp"

namespace synctree::lab {

struct HostRun {
  const Scenario& scenario;
  const LiveRunOptions& options;
  std::span<const HostIndex> node_hosts;  ///< By node index.
  Checker& checker;
  HostMesh& mesh;
  PhaseLog& phases;
};

/// Starts the thread of the mesh. No other thread may exist. Leaves no process or temporary file
/// behind, whether it returns or throws.
[[nodiscard]] LabHealth run_host_nodes(const HostRun& run);

}  // namespace synctree::lab
