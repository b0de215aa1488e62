// Runs a scenario in virtual time, with the real node code, packet bytes and clock page protocol.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "lab/checker/checker.hpp"
#include "lab/simulator/node_log.hpp"
#include "lab/simulator/node_process.hpp"
#include "lab/simulator/simulation_context.hpp"

namespace synctree::lab {

struct SimulationOptions {
  /// The most threads to use; 0 means all cores. It has no effect on any result.
  unsigned thread_count = 1;
  std::vector<std::string> trace_patterns;  ///< fnmatch patterns of the nodes to trace.
  std::filesystem::path trace_path;
  NodeLogOptions node_log;
  ProcessFactory process_factory;  ///< Optional.
  DelayObserver observe_delay;     ///< Optional.
  /// Optional. Called about once for each simulated second.
  std::function<void(ScenarioTime, const CheckProgress&)> report_progress;
  std::function<void(Checker&)> inspect_checker;  ///< Optional. Called before the final checks.
};

/// Reentrant. Throws `std::system_error` if the trace or the node log cannot be written.
[[nodiscard]] CheckResult simulate_scenario(const Scenario& scenario,
                                            const SimulationOptions& options = {});

}  // namespace synctree::lab
