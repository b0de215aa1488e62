#include "lab/sweep/sweep.hpp"

#include <fmt/format.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <map>
#include <mutex>

#include "lab/model/declared_limits.hpp"
#include "lab/report/report.hpp"
#include "lab/scenario_file/scenario_file.hpp"
#include "lab/simulator/simulator.hpp"
#include "lab/sweep/random_classes.hpp"
#include "lab/sweep/random_events.hpp"
#include "util/file_writer.hpp"

namespace synctree::lab {
namespace {

constexpr std::uint64_t kProgressInterval = 500;

class Sweep {
 public:
  explicit Sweep(const SweepOptions& options) : options_(options) {}

  /// Thread-safe.
  void run_schedule(std::uint64_t index) {
    const std::string text = generate_scenario(options_.seed, index);
    const Scenario scenario = parse_scenario(text);
    const CheckResult result =
        simulate_scenario(scenario, {.process_factory = options_.process_factory});
    const std::scoped_lock lock(mutex_);
    if (result.has_violations()) ++failure_count_;
    if (result.has_violations() || options_.save_all) save_scenario(index, text, scenario, result);
    if (++finished_count_ % kProgressInterval == 0 && finished_count_ < options_.count) {
      options_.print_line(fmt::format("{} of {} schedules, {} failed", finished_count_,
                                      options_.count, failure_count_));
    }
  }

  void print_totals() const {
    for (const auto& [promise, count] : failure_counts_) {
      options_.print_line(
          fmt::format("{}: {} schedules", kPromiseNames.at(to_index(promise)), count));
    }
    options_.print_line(fmt::format("{}: {} of {} schedules with seed {} violated a promise",
                                    failure_count_ == 0 ? "PASS" : "FAIL", failure_count_,
                                    finished_count_, options_.seed));
  }

  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }

 private:
  void save_scenario(std::uint64_t index, const std::string& text, const Scenario& scenario,
                     const CheckResult& result) {
    const std::filesystem::path path =
        options_.output_directory / fmt::format("sweep-{}-{}.toml", options_.seed, index);
    std::string comments;
    for (const PromiseResult& promise : result.promises) {
      if (promise.first_violations.empty()) continue;
      const Failure& failure = promise.first_violations.front();
      ++failure_counts_[failure.promise];
      const std::string description = format_failure(scenario, failure);
      comments += fmt::format("# {}\n", description);
      options_.print_line(fmt::format("{}: {}", path.string(), description));
    }
    write_file(path, comments + text);
  }

  const SweepOptions& options_;
  std::mutex mutex_;
  std::uint64_t finished_count_ = 0;
  std::uint64_t failure_count_ = 0;
  std::map<Promise, std::uint64_t> failure_counts_;
};

/// Returns true if a node needs a first lock on a route that stays longer than its declared
/// `min_round_trip_ns`. Its packets equal those of a one-way standing queue, where a lock is wrong.
bool has_unverifiable_route(const Scenario& scenario) {
  // A smaller shift fits into the phase budget at any depth.
  constexpr double kMinShiftNs = 2000;
  // Up to the first lock, from time 0 or from a power cycle.
  constexpr Duration kColdStartDuration = 60s;
  return std::ranges::any_of(scenario.nodes, [&](const ScenarioNode& node) {
    ScenarioTime power_on_time = 0s;
    ScenarioTime shift_time = kNever;
    for (const std::uint32_t index : node.events) {
      const ScenarioEvent& event = scenario.events[index];
      if (event.span.end == kNever) {
        if (event.down_ns > kMinShiftNs) shift_time = std::min(shift_time, event.span.start);
      } else if (event.power_cycle) {
        power_on_time = std::max(power_on_time, event.span.end);
      }
    }
    return shift_time < power_on_time + kColdStartDuration &&
           std::ranges::any_of(node.parents, [&](const auto& parent) {
             return scenario.link_classes[scenario.links[parent.link].link_class]
                 .declared.min_round_trip_ns.has_value();
           });
  });
}

}  // namespace

std::string generate_scenario(std::uint64_t seed, std::uint64_t index) {
  RandomChoices random(derive_seed(seed, index));
  const std::string settings =
      fmt::format("duration_s = {}\nwarmup_s = {}\nseed = {}\n", kSweepDurationS, kSweepWarmupS,
                  random.draw_integer(1, 1'000'000'000));
  const char* variant = random.draw_element(
      {"", "", "", "", "", "relay_rate_hz = 16\n", "radio_rate_hz = 32\nrelay_rate_hz = 64\n",
       "short_exchange = false\n", "initial_offset_ns = [-4e10, 4e10]\n",
       "timestamp_quantum_ns = 16\ntimestamp_noise_ns = 8\n"});
  const std::string classes = draw_classes(random);
  const Topology base_topology = draw_topology(random);
  // Route changes and overlapping temperature ramps may break a declared limit. Those are redrawn.
  while (true) {
    Topology topology = base_topology;
    const std::string events = draw_events(random, topology);
    std::string text =
        fmt::format("{}{}\n{}\n{}{}", settings, variant, topology.format_nodes(), events, classes);
    const Scenario scenario = parse_scenario(text);
    if (find_broken_limits(scenario).empty() && !has_unverifiable_route(scenario)) return text;
  }
}

std::uint64_t run_sweep(const SweepOptions& options) {
  Sweep sweep(options);
  tbb::task_arena arena(options.thread_count == 0 ? tbb::task_arena::automatic
                                                  : static_cast<int>(options.thread_count));
  arena.execute([&] {
    tbb::parallel_for(
        options.first_index, options.first_index + options.count,
        [&](std::uint64_t index) { sweep.run_schedule(index); }, tbb::simple_partitioner());
  });
  sweep.print_totals();
  return sweep.get_failure_count();
}

}  // namespace synctree::lab
