// What all hosts of one simulation share.
#pragma once

#include "lab/checker/checker.hpp"
#include "lab/model/addressing.hpp"
#include "lab/simulator/network.hpp"
#include "lab/simulator/node_log.hpp"
#include "lab/simulator/node_process.hpp"

namespace synctree::lab {

inline constexpr AddressPlan kSimulatedAddresses;

/// Receives the delay of each delivered event message, including the errors of its two timestamps.
/// Calls for different receivers may run concurrently.
using DelayObserver = std::function<void(NodeIndex sender, NodeIndex receiver,
                                         ScenarioTime arrival_time, Duration delay)>;

struct SimulationContext {
  const Scenario& scenario;
  const ProcessFactory& process_factory;
  Network& network;
  Checker& checker;
  NodeLog& log;
  DelayObserver observe_delay;  ///< May be empty.
};

}  // namespace synctree::lab
