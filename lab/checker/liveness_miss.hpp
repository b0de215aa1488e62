// Counts failures, and withdraws the liveness misses that no node could have avoided.
#pragma once

#include <functional>
#include <vector>

#include "lab/checker/check_result.hpp"

namespace synctree::lab {

/// Adds `failure` to the counts and to the first violations of its promise.
void add_failure(const Failure& failure, CheckResult& result);

/// Returns the parts of `miss.wait` in which the oracle's bound for that node is over the budget.
using OverBudgetQuery = std::function<std::vector<TimeSpan>(const LivenessMiss& miss)>;

/// A miss remains a violation only if the oracle's bound is within the budget for longer than its
/// timeout, without interruption.
void judge_liveness_misses(CheckResult& result, const OverBudgetQuery& list_over_budget_spans);

}  // namespace synctree::lab
