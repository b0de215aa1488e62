// Counts the exceeded bounds and slow recoveries of LinkEstimator under random route changes.
#include <fmt/format.h>
#include <tbb/global_control.h>
#include <tbb/parallel_for.h>

#include <CLI/CLI.hpp>

#include "bench/estimation/link_trial.hpp"
#include "bench/estimation/random_routes.hpp"
#include "lab/scenario_file/scenario_file.hpp"

namespace synctree::bench {
namespace {

constexpr std::size_t kListedTrialCount = 10;

/// Prints the number of trials above each of `thresholds`, and the worst trials as VALUE#SEED.
template <typename Value>
void print_tail(std::string_view name, std::vector<TrialResult> results, Value TrialResult::*member,
                std::initializer_list<Value> thresholds) {
  std::ranges::stable_sort(results, std::greater{}, member);
  fmt::print("{:16}", name);
  for (const Value threshold : thresholds) {
    const auto is_above = [&](Value value) { return value > threshold; };
    fmt::print(" >{}: {}", threshold, std::ranges::count_if(results, is_above, member));
  }
  fmt::print("\n{:16}", "");
  results.resize(std::min(results.size(), kListedTrialCount));
  for (const TrialResult& result : results) {
    fmt::print(" {:.0f}#{}", 1.0 * result.*member, result.seed);
  }
  fmt::print("\n");
}

int run_benchmark(int argument_count, char** arguments) {
  CLI::App app("Runs LinkEstimator on single links with random route changes.");
  std::size_t trial_count = 10'000;
  std::size_t thread_count = 8;
  std::uint64_t first_seed = 1;
  bool print_trace = false;
  app.add_option("--count", trial_count, "Trial count")->check(CLI::PositiveNumber);
  app.add_option("--threads", thread_count, "Thread count")->check(CLI::PositiveNumber);
  app.add_option("--seed", first_seed, "Seed of the first trial");
  app.add_flag("--trace", print_trace, "Print the scenario and every map of one trial");
  CLI11_PARSE(app, argument_count, arguments);

  const tbb::global_control threads(tbb::global_control::max_allowed_parallelism, thread_count);
  std::vector<TrialResult> results(print_trace ? 1 : trial_count);
  tbb::parallel_for(std::size_t{0}, results.size(), [&](std::size_t index) {
    const std::string text = generate_route_scenario(first_seed + index);
    if (print_trace) fmt::print("{}\n", text);
    results[index] = run_trial(lab::parse_scenario(text), first_seed + index, print_trace);
  });
  print_tail("excess_ns", results, &TrialResult::max_excess_ns, {0.0, 100.0, 1000.0});
  print_tail("bound_excess_ns", results, &TrialResult::max_bound_excess_ns, {0.0, 100.0, 1000.0});
  print_tail("relock_s", results, &TrialResult::longest_relock_s,
             {0.0, 10.0, 20.0, 25.0, 30.0, 40.0});
  print_tail("faults", results, &TrialResult::oscillator_fault_count, {0U});
  return 0;
}

}  // namespace
}  // namespace synctree::bench

int main(int argument_count, char** arguments) {
  return synctree::bench::run_benchmark(argument_count, arguments);
}
