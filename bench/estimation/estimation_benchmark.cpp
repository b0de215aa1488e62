// Prints the accuracy, bound, lock time and cost of LinkEstimator on each link of the catalogue.
#include <fmt/format.h>

#include <numeric>
#include <regex>

#include "bench/estimation/link_cases.hpp"
#include "bench/estimation/trial_options.hpp"

namespace synctree::bench {
namespace {

/// Prints one row, and returns the number of trials in which the truth left the interval.
std::ptrdiff_t print_summary(std::string_view name, const std::vector<TrialResult>& results) {
  const auto find_worst = [&](auto member) { return std::ranges::max(results, {}, member); };
  const auto compute_mean = [&](auto member) {
    return std::transform_reduce(results.begin(), results.end(), 0.0, std::plus{},
                                 [&](const TrialResult& result) { return 1.0 * result.*member; }) /
           static_cast<double>(results.size());
  };
  const auto format_worst = [&](auto member) {
    return fmt::format("{:.0f}#{}", 1.0 * find_worst(member).*member, find_worst(member).seed);
  };
  const auto format_both = [&](auto member) {
    return fmt::format("{:.1f}/{}", compute_mean(member), format_worst(member));
  };
  const auto failure_count = std::ranges::count_if(
      results, [](const TrialResult& result) { return result.max_excess_ns > 0; });
  fmt::print(
      "{:24} {:4} {:>11} {:6.1f} {:>16} {:6.0f} {:6.0f} {:5.1f}/{:<5.1f} {:>11} {:>10} {:>10} "
      "{:6.1f} {:4.0f}\n",
      name, failure_count, format_worst(&TrialResult::max_excess_ns),
      compute_mean(&TrialResult::rms_error_ns), format_both(&TrialResult::max_error_ns),
      compute_mean(&TrialResult::bound_p50_ns), compute_mean(&TrialResult::bound_p99_ns),
      compute_mean(&TrialResult::lock_s), find_worst(&TrialResult::lock_s).lock_s,
      format_both(&TrialResult::longest_relock_s),
      format_both(&TrialResult::oscillator_fault_count),
      format_both(&TrialResult::route_change_count), compute_mean(&TrialResult::detection_s),
      compute_mean(&TrialResult::cpu_ns));
  return failure_count;
}

int run_benchmark(int argument_count, char** arguments) {
  CLI::App app("Runs LinkEstimator on single links. Columns are means, or MEAN/WORST#SEED.");
  std::string pattern = ".";
  TrialOptions options{.trial_count = 100};
  app.add_option("--case", pattern, "Regular expression that selects cases by name");
  add_trial_options(app, options);
  CLI11_PARSE(app, argument_count, arguments);

  const std::regex selection(pattern);
  fmt::print("sizeof(LinkEstimator) = {}\n", sizeof(LinkEstimator));
  fmt::print(
      "{:24} fail   excess_ns rms_ns     max_error_ns p50_ns p99_ns   lock_s       relock_s"
      "     faults     routes detect cpu_ns\n",
      "case");
  std::ptrdiff_t failure_count = 0;
  for (const LinkCase& link_case : get_link_cases()) {
    if (!std::regex_search(link_case.name.begin(), link_case.name.end(), selection)) continue;
    const lab::Scenario scenario = make_scenario(link_case);
    failure_count += print_summary(
        link_case.name,
        run_trials(options, [&](std::uint64_t) -> const lab::Scenario& { return scenario; }));
  }
  return failure_count > 0 ? 1 : 0;
}

}  // namespace
}  // namespace synctree::bench

int main(int argument_count, char** arguments) {
  return synctree::bench::run_benchmark(argument_count, arguments);
}
