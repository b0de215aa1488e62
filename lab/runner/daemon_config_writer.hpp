// Generates the synctreed configuration of a node.
#pragma once

#include <string>

#include "lab/model/addressing.hpp"
#include "lab/runner/fleet_export.hpp"
#include "lab/runner/peer_plan.hpp"

namespace synctree::lab {

/// The file in the run directory that has the key of a scenario with `authentication`.
inline constexpr const char* kSaFileName = "_sa.cfg";

/// What the run decides for its grandmasters and relays, and the scenario does not.
struct ServerSettings {
  Duration poll_interval{};
  MetricsEndpoints metrics_endpoints;  ///< Empty without `--monitor-port`.
};

[[nodiscard]] std::string format_sa_file(const Scenario& scenario);

/// Returns `make_edited_config` for `start_time` and `time` as TOML, with the node's simulated
/// interface. Paths are relative to the node's directory.
[[nodiscard]] std::string format_daemon_config(const Scenario& scenario, NodeIndex node,
                                               const AddressPlan& addresses, const PeerPlan& peers,
                                               const ServerSettings& servers,
                                               ScenarioTime start_time = {},
                                               ScenarioTime time = {});

}  // namespace synctree::lab
