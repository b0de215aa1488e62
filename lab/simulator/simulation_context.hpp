// What all hosts of one simulation share.
#pragma once

#include "lab/checker/checker.hpp"
#include "lab/model/addressing.hpp"
#include "lab/model/measured_delay.hpp"
#include "lab/simulator/network.hpp"
#include "lab/simulator/node_log.hpp"
#include "lab/simulator/node_process.hpp"

namespace synctree::lab {

inline constexpr AddressPlan kSimulatedAddresses;

/// Calls for different receivers may run concurrently.
using DelayObserver = std::function<void(const MeasuredDelay&)>;

struct SimulationContext {
  const Scenario& scenario;
  const ProcessFactory& process_factory;
  Network& network;
  Checker& checker;
  NodeLog& log;
  DelayObserver observe_delay;  ///< May be empty.
};

}  // namespace synctree::lab
