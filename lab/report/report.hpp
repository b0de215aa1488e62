// Writes report.json, report.html and the terminal summary.
#pragma once

#include <cstddef>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "lab/checker/check_result.hpp"

namespace synctree::lab {

inline constexpr int kExitPass = 0;
inline constexpr int kExitViolation = 1;
inline constexpr int kExitVoid = 3;

/// Summed over all cores of a machine.
struct CpuTimes {
  double user_s = 0;
  double system_s = 0;
  double interrupt_s = 0;  ///< Mostly the network stack.
  double io_wait_s = 0;
  double steal_s = 0;
  double idle_s = 0;
};

struct HostPhase {
  std::string name;
  TimeSpan span;
  CpuTimes cpu_times;

  void transfer_members(auto& archive) { archive.transfer_values(name, span, cpu_times); }
};

struct HostDescription {
  std::string address;  ///< Empty without `--hosts`.
  std::optional<std::string> void_reason;
  std::map<std::string, double> lab_metrics;
  std::vector<HostPhase> phases;
};

/// What ran.
struct RunDescription {
  std::string mode;  ///< "run" or "simulate".
  std::size_t process_count = 0;
  std::optional<std::string> void_reason;  ///< Set if the lab itself was overloaded.
  /// Written under `lab` in report.json. For `simulate` they must depend on the seed alone.
  std::map<std::string, double> lab_metrics;
  std::vector<HostDescription> hosts;     ///< Of a live run that reached its end.
  std::vector<std::uint32_t> node_hosts;  ///< For each node, an index into `hosts`.
};

/// Writes report.json and report.html. Throws `std::system_error` if a file cannot be written.
void write_reports(const Scenario& scenario, const RunDescription& run, const CheckResult& result,
                   const std::filesystem::path& output_directory);

/// Returns one line with the promise, node, time and values.
[[nodiscard]] std::string format_failure(const Scenario& scenario, const Failure& failure);
/// Describes the first of the highest detectability verdicts on `promise`, if there is one.
[[nodiscard]] std::optional<std::string> format_detectability(const Scenario& scenario,
                                                              const CheckResult& result,
                                                              Promise promise);

/// Returns what the run left untested, which qualifies a pass.
[[nodiscard]] std::vector<std::string> list_warnings(const Scenario& scenario,
                                                     const CheckResult& result);

/// Returns a few lines: the verdict, the first violations and the main metrics.
[[nodiscard]] std::string format_summary(const Scenario& scenario, const RunDescription& run,
                                         const CheckResult& result);

/// Returns "void", "fail" or "pass".
[[nodiscard]] const char* get_verdict(const RunDescription& run, const CheckResult& result);

/// Returns `kExitVoid` for a void run, even if a promise was violated.
[[nodiscard]] int get_exit_status(const RunDescription& run, const CheckResult& result);

}  // namespace synctree::lab
