#include "lab/checker/liveness_miss.hpp"

#include "lab/checker/span_set.hpp"

namespace synctree::lab {

void add_failure(const Failure& failure, CheckResult& result) {
  constexpr std::size_t kMaxListedViolations = 5;
  PromiseResult& promise = result.promises.at(to_index(failure.promise));
  if (failure.excused) {
    promise.excused_count += failure.count;
    if (failure.is_below_ramp) result.reads_below_ramps.push_back(failure);
    if (failure.follows_false_edit) result.reads_after_false_edits.push_back(failure);
    return;
  }
  promise.violation_count += failure.count;
  if (failure.promise == Promise::kBound || failure.promise == Promise::kAccuracy) {
    result.wrong_reads.push_back(failure);
  }
  std::vector<Failure>& listed = promise.first_violations;
  listed.insert(std::ranges::upper_bound(listed, failure.time, {}, &Failure::time), failure);
  if (listed.size() > kMaxListedViolations) listed.pop_back();
}

bool is_avoidable(const LivenessMiss& miss, const std::vector<TimeSpan>& over_budget_spans) {
  return std::ranges::any_of(to_span_set({miss.wait}) - to_span_set(over_budget_spans),
                             [&](const Span& span) { return get_length(span) > miss.timeout; });
}

void count_avoidable_misses(CheckResult& result) {
  for (const LivenessMiss& miss : result.liveness_misses) {
    PromiseResult& promise = result.promises.at(to_index(miss.failure.promise));
    promise = {.excused_count = promise.excused_count};
  }
  for (const LivenessMiss& miss : result.liveness_misses) {
    if (miss.is_avoidable) add_failure(miss.failure, result);
  }
}

}  // namespace synctree::lab
