// Prints the radios' error and bound for one estimation method and one way to combine links.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "bench/alternatives/estimation/tree_model.hpp"
#include "daemon/config/command_line.hpp"
#include "lab/scenario_file/scenario_file.hpp"
#include "util/quantile.hpp"

namespace synctree::bench {
namespace {

void print_worst_of_seeds(lab::Scenario scenario, const Variant& variant, int seed_count) {
  double max_error_ns = 0;
  double mean_square = 0;
  double bound_p99_ns = 0;
  double cpu_ns = 0;
  for (int index = 0; index < seed_count; ++index, ++scenario.seed) {
    const TreeResult result = evaluate_tree(scenario, variant);
    for (const double error_ns : result.errors_ns) {
      max_error_ns = std::max(max_error_ns, std::abs(error_ns));
      mean_square +=
          error_ns * error_ns / static_cast<double>(result.errors_ns.size()) / seed_count;
    }
    bound_p99_ns = std::max(bound_p99_ns, compute_quantile(result.bounds_ns, 0.99));
    cpu_ns = index == 0 ? result.cpu_ns : std::min(cpu_ns, result.cpu_ns);
  }
  fmt::print("max_error_ns {:.0f} rms_ns {:.0f} bound_p99_ns {:.0f} cpu_ns {:.0f}\n", max_error_ns,
             std::sqrt(mean_square), bound_p99_ns, cpu_ns);
}

int run_comparison(int argument_count, char** arguments) {
  const std::map<std::string, Method> methods{{"asymmetry-only", Method::kAsymmetryOnly},
                                              {"minimum-filter", Method::kMinimumFilter},
                                              {"gated-kalman", Method::kGatedKalman},
                                              {"polygon-midpoint", Method::kPolygonMidpoint},
                                              {"one-sided", Method::kOneSided}};
  const std::map<std::string, Topology> topologies{{"composed", Topology::kComposed},
                                                   {"cascaded", Topology::kCascaded},
                                                   {"fused", Topology::kFused},
                                                   {"lowest-bound", Topology::kLowestBound}};
  CLI::App app(
      "Compares estimation methods on a scenario that lists parents before their children.");
  std::string path;
  std::string method = "one-sided";
  std::string topology = "composed";
  std::vector<std::string> overrides;
  int seed_count = 10;
  Variant variant;
  app.add_option("scenario", path, "Scenario file")->required()->check(CLI::ExistingFile);
  app.add_option("--set", overrides, "KEY=VALUE that replaces a top-level scenario key");
  app.add_option("--count", seed_count, "Number of consecutive seeds")->check(CLI::PositiveNumber);
  app.add_option("--method", method)->check(CLI::IsMember(methods));
  app.add_option("--topology", topology)->check(CLI::IsMember(topologies));
  app.add_option("--window-s", variant.window_s, "Window of the minimum filter");
  app.add_option("--gain", variant.gain, "Proportional gain of the minimum filter's servo");
  app.add_option("--gate-ns", variant.gate_ns, "Largest excess round trip for the Kalman filter");
  app.add_option("--random-walk-ratio", variant.random_walk_ratio,
                 "Process noise of the Kalman filter");
  app.callback([&] {
    variant.method = methods.at(method);
    variant.topology = topologies.at(topology);
    print_worst_of_seeds(lab::load_scenario(path, overrides), variant, seed_count);
  });
  return run_command_line(app, argument_count, arguments);
}

}  // namespace
}  // namespace synctree::bench

int main(int argument_count, char** arguments) {
  return synctree::bench::run_comparison(argument_count, arguments);
}
