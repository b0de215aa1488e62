// Counts the exceeded bounds, slow recoveries and wrong diagnoses of LinkEstimator on random links.
#include <fmt/format.h>

#include "bench/estimation/random_routes.hpp"
#include "bench/estimation/trial_options.hpp"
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
  TrialOptions options{.trial_count = 10'000};
  RouteOptions route_options;
  add_trial_options(app, options);
  app.add_flag("--faults", route_options.has_oscillator_fault,
               "Draw an oscillator fault instead of route changes");
  app.add_flag("--standby", route_options.is_standby, "Use the rates of a radio's standby links");
  app.add_flag("--start-up", route_options.is_start_up_only,
               "Run only the first 15 to 55 s of each link, with bursts in both directions");
  app.add_option("--first-event-s", route_options.first_event_s,
                 "Time of the first event; links start within the first 40 s")
      ->check(CLI::Range(40, 120));
  CLI11_PARSE(app, argument_count, arguments);

  const std::vector<TrialResult> results = run_trials(options, [&](std::uint64_t seed) {
    const std::string text = generate_route_scenario(seed, route_options);
    if (options.print_trace) fmt::print("{}\n", text);
    return lab::parse_scenario(text);
  });
  print_tail("excess_ns", results, &TrialResult::max_excess_ns, {0.0, 100.0, 1000.0});
  print_tail("bound_excess_ns", results, &TrialResult::max_bound_excess_ns, {0.0, 100.0, 1000.0});
  print_tail("excess_s", results, &TrialResult::excess_duration_s, {1.0, 5.0, 20.0});
  print_tail("first_lock_s", results, &TrialResult::lock_s, {10.0, 20.0, 30.0});
  print_tail("relock_s", results, &TrialResult::longest_relock_s,
             {0.0, 10.0, 20.0, 25.0, 30.0, 40.0});
  if (route_options.has_oscillator_fault) {
    print_tail("missed_faults", results, &TrialResult::missed_fault_count, {0U});
    print_tail("false_routes", results, &TrialResult::route_change_count, {0U});
  } else {
    print_tail("holdover_ns", results, &TrialResult::holdover_excess_ns, {0.0, 100.0, 1000.0});
    print_tail("false_asymmetry", results, &TrialResult::max_asymmetry_ns, {0.0, 300.0, 1000.0});
    print_tail("false_faults", results, &TrialResult::oscillator_fault_count, {0U});
  }
  return 0;
}

}  // namespace
}  // namespace synctree::bench

int main(int argument_count, char** arguments) {
  return synctree::bench::run_benchmark(argument_count, arguments);
}
