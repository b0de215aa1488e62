// The command-line options and the parallel loop that the link benchmarks share.
#pragma once

#include <tbb/global_control.h>
#include <tbb/parallel_for.h>

#include <CLI/CLI.hpp>

#include "bench/estimation/link_trial.hpp"

namespace synctree::bench {

struct TrialOptions {
  std::size_t trial_count = 0;
  std::size_t thread_count = 8;
  std::uint64_t first_seed = 1;
  bool print_trace = false;
};

inline void add_trial_options(CLI::App& app, TrialOptions& options) {
  app.add_option("--count", options.trial_count, "Trial count")->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count, "Thread count")->check(CLI::PositiveNumber);
  app.add_option("--seed", options.first_seed, "Seed of the first trial");
  app.add_flag("--trace", options.print_trace, "Run one trial and print every map");
}

/// Runs one trial for each seed, on the scenario that `get_scenario` returns for that seed.
template <typename GetScenario>
std::vector<TrialResult> run_trials(const TrialOptions& options, const GetScenario& get_scenario) {
  const tbb::global_control threads(tbb::global_control::max_allowed_parallelism,
                                    options.thread_count);
  std::vector<TrialResult> results(options.print_trace ? 1 : options.trial_count);
  tbb::parallel_for(std::size_t{0}, results.size(), [&](std::size_t index) {
    const std::uint64_t seed = options.first_seed + index;
    results[index] = run_trial(get_scenario(seed), seed, options.print_trace);
  });
  return results;
}

}  // namespace synctree::bench
