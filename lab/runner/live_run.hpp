// Runs a scenario with real processes, sockets and time, on one host or several.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "lab/hosts/host_list.hpp"
#include "lab/model/scenario.hpp"
#include "lab/report/report.hpp"
#include "lab/runner/peer_plan.hpp"

namespace synctree::lab {

struct LiveRunOptions {
  /// Must exist. Receives logs/ and, with `trace_patterns`, trace.csv.
  std::filesystem::path output_directory;
  std::vector<std::string> trace_patterns;
  bool show_progress = true;       ///< On standard error.
  PeerPlan peers;                  ///< Their nodes must not have `lock_required`.
  std::vector<HostAddress> hosts;  ///< Empty without `--hosts`.
  HostIndex host_index = 0;
  std::uint32_t host_share_percent = 100;  ///< Scales this host's capacity.
  Duration host_timeout{};                 ///< For the other hosts to connect.
  Duration clock_skew{};                   ///< Puts this host's true time ahead, to test the lab.
  /// The first port of the servers' metrics. Must pass `check_monitor_port`.
  std::optional<std::uint16_t> monitor_port;

  [[nodiscard]] std::size_t count_hosts() const { return std::max<std::size_t>(hosts.size(), 1); }
};

/// Writes the reports, and returns the exit status.
using ResultHandler = std::function<int(const RunDescription&, const CheckResult&)>;

/// Throws `InputError` if `scenario` exceeds a limit of live runs.
void check_live_limits(const Scenario& scenario, std::size_t host_count);

/// Returns the exit status, which all hosts take from `report_result` on the first.
///
/// Call from the main thread, before any other thread exists, with a `scenario` that passes
/// `check_live_limits`. The only host throws if the machine refuses a resource or a node exits by
/// itself; one of several prints the error and ends the run on all. SIGINT and SIGTERM take effect
/// after every process and temporary file has been removed.
[[nodiscard]] int run_live_scenario(const Scenario& scenario, const LiveRunOptions& options,
                                    const ResultHandler& report_result);

}  // namespace synctree::lab
