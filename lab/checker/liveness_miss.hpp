// Counts failures, and withdraws the liveness misses that no node could have avoided.
#pragma once

#include <vector>

#include "lab/checker/check_result.hpp"

namespace synctree::lab {

/// Adds `failure` to the counts and to the first violations of its promise.
void add_failure(const Failure& failure, CheckResult& result);

/// A miss remains a violation only if the oracle's bound is within the budget for longer than its
/// timeout, without interruption.
[[nodiscard]] bool is_avoidable(const LivenessMiss& miss,
                                const std::vector<TimeSpan>& over_budget_spans);

/// Replaces the violations of the misses' promises with the misses that have `is_avoidable`.
void count_avoidable_misses(CheckResult& result);

}  // namespace synctree::lab
