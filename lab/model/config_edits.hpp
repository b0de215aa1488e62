// The configurations that `reconfigure` events give a node during a run.
#pragma once

#include <vector>

#include "lab/model/node_configuration.hpp"

namespace synctree::lab {

struct ConfigPeriod {
  TimeSpan span;      ///< From a start or a reload to the next one.
  NodeConfig config;  ///< With the addresses of the default `AddressPlan`.
};

/// Returns the configuration of a process that started at `start_time`, after a reload at `time`.
[[nodiscard]] NodeConfig make_edited_config(const Scenario& scenario, NodeIndex node,
                                            ScenarioTime start_time, ScenarioTime time);

/// Empty if no `reconfigure` event names `node`.
[[nodiscard]] std::vector<ConfigPeriod> list_config_periods(const Scenario& scenario,
                                                            NodeIndex node);

/// Returns the configuration with all parents, and every widening of a limit during the run.
[[nodiscard]] NodeConfig make_widest_config(const Scenario& scenario, NodeIndex node);

}  // namespace synctree::lab
