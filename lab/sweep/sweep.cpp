#include "lab/sweep/sweep.hpp"

#include <fmt/format.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <atomic>
#include <mutex>

#include "lab/oracle/liveness_oracle.hpp"
#include "lab/report/report.hpp"
#include "lab/scenario_file/scenario_file.hpp"
#include "lab/sweep/sweep_summary.hpp"
#include "util/file_writer.hpp"

namespace synctree::lab {
namespace {

constexpr std::uint64_t kProgressInterval = 500;

bool has_void_bound(const CheckResult& result) {
  return std::ranges::any_of(result.buckets, [](const TimeBucket& bucket) {
    return bucket.max_bound_ns > std::uint64_t{1'000'000'000};
  });
}

/// Notes whether its node has revoked anything. A revocation count never returns to 0.
class RevocationObserver : public NodeProcess {
 public:
  RevocationObserver(const NodeConfig& config, const NodeStartup& startup, NodeOutput& output,
                     std::atomic<bool>& has_revoked)
      : NodeProcess(config, startup, output), start_(startup.now), has_revoked_(has_revoked) {}
  RevocationObserver(const RevocationObserver&) = delete;
  RevocationObserver& operator=(const RevocationObserver&) = delete;
  ~RevocationObserver() override {
    if (get_node().get_status(start_).premises.revocation_count != 0) has_revoked_ = true;
  }

 private:
  Instant start_;
  std::atomic<bool>& has_revoked_;
};

class Sweep {
 public:
  explicit Sweep(const SweepOptions& options) : options_(options) {}

  /// Thread-safe.
  void run_schedule(std::uint64_t index) {
    const GeneratedScenario generated = generate_scenario(options_.seed, index, options_.generator);
    const Scenario scenario = parse_scenario(generated.text);
    std::atomic<bool> has_revoked = false;
    ProcessFactory factory = options_.process_factory;
    if (options_.generator.lifecycle == LifecycleEdits::kNone && !factory) {
      factory = [&](NodeIndex /*node*/, const NodeConfig& config, const NodeStartup& startup,
                    NodeOutput& output) {
        return std::make_unique<RevocationObserver>(config, startup, output, has_revoked);
      };
    }
    const CheckResult result = simulate_with_oracle(scenario, {.process_factory = factory});
    const LifecycleFailures lifecycle{
        .has_late_lock = options_.generator.lifecycle && !result.final_unlocked_nodes.empty(),
        .has_needless_revocation =
            has_revoked ||
            (options_.generator.lifecycle == LifecycleEdits::kNone && has_void_bound(result))};
    const std::scoped_lock lock(mutex_);
    summary_.add_result(generated, result, lifecycle);
    std::string text = generated.text;
    if (options_.generator.has_disasters) {
      const DisasterResult disaster = DisasterResult::from_run(scenario, result);
      summary_.add_disaster(generated, disaster);
      text = fmt::format("# {}\n{}", disaster.format_line(), text);
    }
    if (result.has_violations() || lifecycle.has_failure() || options_.save_all) {
      save_scenario(index, text, scenario, result, lifecycle);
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
                     const CheckResult& result, LifecycleFailures lifecycle) const {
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
    if (lifecycle.has_late_lock) {
      add_comment(fmt::format("late lock: {} is not locked at the end",
                              get_node_name(scenario, result.final_unlocked_nodes.front())));
    }
    if (lifecycle.has_needless_revocation) add_comment("a node revoked its time without an edit");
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
