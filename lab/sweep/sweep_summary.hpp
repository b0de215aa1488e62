// Counts the results of a sweep. docs/lab.md defines the keys.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "lab/checker/check_result.hpp"
#include "lab/sweep/disaster_result.hpp"
#include "lab/sweep/generator.hpp"

namespace synctree::lab {

/// What only a lifecycle sweep checks.
struct LifecycleFailures {
  bool has_late_lock = false;  ///< A node with a working path is not locked at the end.
  bool has_needless_revocation = false;

  [[nodiscard]] bool has_failure() const { return has_late_lock || has_needless_revocation; }
};

/// Each member is a number of schedules.
struct ScheduleCounts {
  std::uint64_t total = 0;
  std::uint64_t failed = 0;
  std::uint64_t unsafe = 0;  ///< Violated a safety promise.
  std::array<std::uint64_t, kPromiseCount> violations{};
  std::array<std::uint64_t, kPromiseCount> misses{};  ///< Avoidable or not.
  std::uint64_t avoidable_by_centering = 0;
  std::uint64_t late_locks = 0;
  std::uint64_t needless_revocations = 0;
  std::array<std::map<Detectability, std::uint64_t>, kPromiseCount> verdicts;
  DisasterTotals disasters;

  void add_result(const CheckResult& result, LifecycleFailures lifecycle = {});
};

class SweepSummary {
 public:
  void add_result(const GeneratedScenario& scenario, const CheckResult& result,
                  LifecycleFailures lifecycle = {});
  void add_disaster(const GeneratedScenario& scenario, const DisasterResult& result);

  [[nodiscard]] const ScheduleCounts& get_totals() const { return totals_; }
  [[nodiscard]] std::vector<std::string> format_lines() const;
  /// Every value is a count, so the summaries of several shards add up key by key.
  [[nodiscard]] std::string format_json() const;

 private:
  ScheduleCounts totals_;
  std::map<std::string, ScheduleCounts> counts_by_links_;
  std::map<std::string, ScheduleCounts> counts_by_fault_;
};

}  // namespace synctree::lab
