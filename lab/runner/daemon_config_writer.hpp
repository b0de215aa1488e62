// Generates the synctreed configuration of a node.
#pragma once

#include <string>

#include "lab/model/addressing.hpp"
#include "lab/runner/peer_plan.hpp"

namespace synctree::lab {

/// The file in the run directory that has the key of a scenario with `authentication`.
inline constexpr const char* kSaFileName = "_sa.cfg";

[[nodiscard]] std::string format_sa_file(const Scenario& scenario);

/// Returns `make_edited_config` for `start_time` and `time` as TOML, with the node's simulated
/// interface. Paths are relative to the node's directory.
[[nodiscard]] std::string format_daemon_config(const Scenario& scenario, NodeIndex node,
                                               const AddressPlan& addresses, const PeerPlan& peers,
                                               Duration poll_interval, ScenarioTime start_time = {},
                                               ScenarioTime time = {});

}  // namespace synctree::lab
