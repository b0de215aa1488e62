// What the parts of the runner share.
#pragma once

#include "lab/checker/checker.hpp"
#include "lab/runner/daemon_config_writer.hpp"
#include "lab/runner/peer_plan.hpp"
#include "lab/runner/run_directory.hpp"
#include "lab/shared_state/shared_state.hpp"

namespace synctree::lab {

struct RunContext {
  const Scenario& scenario;
  const RunDirectory& directory;
  SharedState& state;
  Checker& checker;
  const PeerPlan& peers;
  std::span<const NodeIndex> nodes;  ///< Those of this host, ascending.
  const ServerSettings& servers;
};

}  // namespace synctree::lab
