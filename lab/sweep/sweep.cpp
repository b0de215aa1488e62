#include "lab/sweep/sweep.hpp"

#include <fmt/format.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <mutex>

#include "lab/oracle/liveness_oracle.hpp"
#include "lab/report/report.hpp"
#include "lab/scenario_file/scenario_file.hpp"
#include "lab/sweep/sweep_summary.hpp"
#include "util/file_writer.hpp"

namespace synctree::lab {
namespace {

constexpr std::uint64_t kProgressInterval = 500;

class Sweep {
 public:
  explicit Sweep(const SweepOptions& options) : options_(options) {}

  /// Thread-safe.
  void run_schedule(std::uint64_t index) {
    const GeneratedScenario generated = generate_scenario(options_.seed, index, options_.generator);
    const Scenario scenario = parse_scenario(generated.text);
    const CheckResult result =
        simulate_with_oracle(scenario, {.process_factory = options_.process_factory});
    const std::scoped_lock lock(mutex_);
    summary_.add_result(generated, result);
    if (result.has_violations() || options_.save_all) {
      save_scenario(index, generated.text, scenario, result);
    }
    const ScheduleCounts& counts = summary_.get_totals();
    if (counts.total % kProgressInterval == 0 && counts.total < options_.count) {
      save_summary();
      options_.print_line(fmt::format("{} of {} schedules, {} failed", counts.total, options_.count,
                                      counts.failed));
    }
  }

  void report_totals() const {
    save_summary();
    std::ranges::for_each(summary_.format_lines(), options_.print_line);
    const ScheduleCounts& counts = summary_.get_totals();
    options_.print_line(fmt::format("{}: {} of {} schedules with seed {} violated a promise",
                                    counts.failed == 0 ? "PASS" : "FAIL", counts.failed,
                                    counts.total, options_.seed));
  }

  [[nodiscard]] std::uint64_t get_failure_count() const { return summary_.get_totals().failed; }

 private:
  void save_summary() const {
    write_file(options_.output_directory /
                   fmt::format("summary-{}-{}.json", options_.seed, options_.first_index),
               summary_.format_json());
  }

  void save_scenario(std::uint64_t index, const std::string& text, const Scenario& scenario,
                     const CheckResult& result) const {
    const std::filesystem::path path =
        options_.output_directory / fmt::format("sweep-{}-{}.toml", options_.seed, index);
    std::string comments;
    const auto add_comment = [&](const std::string& description) {
      comments += fmt::format("# {}\n", description);
      options_.print_line(fmt::format("{}: {}", path.string(), description));
    };
    for (const PromiseResult& promise : result.promises) {
      if (promise.first_violations.empty()) continue;
      const Failure& failure = promise.first_violations.front();
      add_comment(format_failure(scenario, failure));
      if (const auto verdict = format_detectability(scenario, result, failure.promise)) {
        add_comment(*verdict);
      }
    }
    write_file(path, comments + text);
  }

  const SweepOptions& options_;
  std::mutex mutex_;
  SweepSummary summary_;
};

}  // namespace

std::uint64_t run_sweep(const SweepOptions& options) {
  Sweep sweep(options);
  tbb::task_arena arena(options.thread_count == 0 ? tbb::task_arena::automatic
                                                  : static_cast<int>(options.thread_count));
  arena.execute([&] {
    tbb::parallel_for(
        options.first_index, options.first_index + options.count,
        [&](std::uint64_t index) { sweep.run_schedule(index); }, tbb::simple_partitioner());
  });
  sweep.report_totals();
  return sweep.get_failure_count();
}

}  // namespace synctree::lab
