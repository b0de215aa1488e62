// The `run`, `simulate` and `sweep` commands.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "lab/sweep/sweep.hpp"

namespace synctree::lab {

struct ScenarioArguments {
  std::filesystem::path scenario_path;
  std::filesystem::path output_directory;
  // The scenario reader validates these two, like the keys that they replace.
  std::optional<std::string> seed;
  std::optional<std::string> duration_s;
  std::vector<std::string> overrides;
  std::vector<std::string> trace_patterns;
  bool quiet = false;
};

struct RunArguments {
  std::optional<std::string> peer_file_path;
  std::optional<std::string> hosts;
  std::uint32_t host_index = 0;
  std::uint32_t host_share_percent = 100;
  std::optional<std::uint16_t> monitor_port;
  double host_timeout_s = 60;
  double clock_skew_ms = 0;
};

struct SimulateArguments {
  unsigned thread_count = 0;
  std::vector<std::string> log_patterns;
  double log_interval_s = 1;
};

// Each returns the exit status, and throws `InputError` for bad input.
[[nodiscard]] int execute_run(const ScenarioArguments& arguments,
                              const RunArguments& run_arguments);
[[nodiscard]] int execute_simulate(const ScenarioArguments& arguments,
                                   const SimulateArguments& simulate_arguments);
[[nodiscard]] int execute_sweep(SweepOptions options);

}  // namespace synctree::lab
