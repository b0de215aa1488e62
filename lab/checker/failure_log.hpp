// The failed checks of one node's reads, in bounded memory.
#pragma once

#include <fmt/core.h>

#include <vector>

#include "lab/checker/promise.hpp"

namespace synctree::lab {

/// Merges the failures of a promise unless an excuse may start or end between them.
class FailureLog {
 public:
  FailureLog(const Scenario& scenario, NodeIndex node) : scenario_(&scenario), node_(node) {}

  template <typename... Arguments>
  void record_failure(Promise promise, ScenarioTime time, fmt::format_string<Arguments...> format,
                      Arguments... arguments) {
    merge_failure(promise, time, format, fmt::make_format_args(arguments...));
  }

  [[nodiscard]] const std::vector<Failure>& get_failures() const { return failures_; }
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }

  void transfer_members(auto& archive) { archive.transfer_values(failure_count_, failures_); }

 private:
  void merge_failure(Promise promise, ScenarioTime time, fmt::string_view format,
                     fmt::format_args arguments);

  const Scenario* scenario_;
  NodeIndex node_;
  std::uint64_t failure_count_ = 0;
  std::vector<Failure> failures_;
};

}  // namespace synctree::lab
