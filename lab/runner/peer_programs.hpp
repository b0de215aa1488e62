// Generates the configuration and command of a ptp4l or chronyd node.
#pragma once

#include "lab/runner/node_programs.hpp"
#include "lab/runner/peer_plan.hpp"

namespace synctree::lab {

/// Makes `program`, which has one node, run `peer` with that node's parents and message rate.
void configure_peer_program(const Scenario& scenario, const Peer& peer,
                            const AddressPlan& addresses, const RunDirectory& directory,
                            NodeProgram& program);

}  // namespace synctree::lab
