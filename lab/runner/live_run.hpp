// Runs a scenario with real processes, sockets and time.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "lab/model/scenario.hpp"
#include "lab/report/report.hpp"
#include "lab/runner/peer_plan.hpp"

namespace synctree::lab {

struct LiveRunOptions {
  /// Must exist. Receives logs/ and, with `trace_patterns`, trace.csv.
  std::filesystem::path output_directory;
  std::vector<std::string> trace_patterns;
  bool show_progress = true;  ///< On standard error.
  PeerPlan peers;             ///< Their nodes must not have `lock_required`.
};

struct LiveRunResult {
  RunDescription description;
  CheckResult check_result;
};

/// Throws `InputError` if `scenario` exceeds a limit of live runs.
void check_live_limits(const Scenario& scenario);

/// Call from the main thread, before any other thread exists, with a `scenario` that passes
/// `check_live_limits`. Throws if the machine refuses a resource or a node exits by itself. SIGINT
/// and SIGTERM take effect after every process and temporary file has been removed.
[[nodiscard]] LiveRunResult run_live_scenario(const Scenario& scenario,
                                              const LiveRunOptions& options);

}  // namespace synctree::lab
