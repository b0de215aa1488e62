// Simulates random networks with random faults.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "lab/simulator/node_process.hpp"

namespace synctree::lab {

/// Returns the text of a scenario that keeps its own declared limits. It depends only on the
/// arguments, so a longer sweep repeats a shorter one with the same seed.
[[nodiscard]] std::string generate_scenario(std::uint64_t seed, std::uint64_t index);

struct SweepOptions {
  std::uint64_t count = 100;
  std::uint64_t seed = 1;
  std::uint64_t first_index = 0;
  bool save_all = false;      ///< Also saves the scenarios that keep every promise.
  unsigned thread_count = 0;  ///< 0 means all cores.
  std::filesystem::path output_directory = "sweep-failures";  ///< Must exist.
  ProcessFactory process_factory;                             ///< Optional.
  /// Receives a line for each failure, for progress and for the totals, one call at a time.
  std::function<void(const std::string&)> print_line;
};

/// Saves each scenario that violates a promise, and returns their number.
[[nodiscard]] std::uint64_t run_sweep(const SweepOptions& options);

}  // namespace synctree::lab
