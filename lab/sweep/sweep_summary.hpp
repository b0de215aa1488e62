// Counts the results of a sweep. docs/lab.md defines the keys.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "lab/checker/check_result.hpp"
#include "lab/sweep/generator.hpp"

namespace synctree::lab {

/// Each member is a number of schedules.
struct ScheduleCounts {
  std::uint64_t total = 0;
  std::uint64_t failed = 0;
  std::uint64_t unsafe = 0;  ///< Violated a safety promise.
  std::array<std::uint64_t, kPromiseCount> violations{};
  std::array<std::uint64_t, kPromiseCount> misses{};  ///< Avoidable or not.
  std::uint64_t avoidable_by_centering = 0;
  std::array<std::map<Detectability, std::uint64_t>, kPromiseCount> verdicts;

  void add_result(const CheckResult& result);
};

class SweepSummary {
 public:
  void add_result(const GeneratedScenario& scenario, const CheckResult& result);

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
