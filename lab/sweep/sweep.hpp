// Simulates random networks with random faults.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "lab/simulator/node_process.hpp"
#include "lab/sweep/generator.hpp"

namespace synctree::lab {

struct SweepOptions {
  std::uint64_t count = 100;
  std::uint64_t seed = 1;
  std::uint64_t first_index = 0;
  GeneratorOptions generator;
  bool save_all = false;      ///< Also saves the scenarios that keep every promise.
  unsigned thread_count = 0;  ///< 0 means all cores.
  std::filesystem::path output_directory = "sweep-failures";  ///< Must exist.
  ProcessFactory process_factory;                             ///< Optional.
  /// Receives a line for each failure, for progress and for the totals, one call at a time.
  std::function<void(const std::string&)> print_line;
};

/// Saves the summary and each scenario that violates a promise, and returns the number of those.
[[nodiscard]] std::uint64_t run_sweep(const SweepOptions& options);

}  // namespace synctree::lab
