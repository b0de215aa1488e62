#include "selection/first_lock.hpp"

#include <algorithm>

namespace synctree {
namespace {

/// The next burst would end a lock whose bound is near the budget. So the bound must have stayed
/// within the budget for a time that rises from 0, at half of the budget, to this. The full
/// delay also applies while the rate is too uncertain for the rest of the budget.
constexpr Duration kMarginalLockDelay = 50s;
/// A first lock waits this long at most for a second grandmaster.
constexpr Duration kFirstLockTimeout = 15s;

}  // namespace

bool is_ready_for_first_lock(MonotonicTime now, const SourceList& sources, const Source& active,
                             double phase_budget_ns) {
  if (active.get_condition() != SourceCondition::kUsable) return false;
  const double marginality = active.can_outlast_burst(phase_budget_ns)
                                 ? 2 * active.get_bound_ns() / phase_budget_ns - 1
                                 : 1;
  if (active.get_usable_duration(now) < marginality * kMarginalLockDelay) return false;
  if (active.get_usable_duration(now) >= kFirstLockTimeout) return true;
  // A wrong first lock cannot be slewed away, so every reachable grandmaster is measured first.
  // If two disagree, a relay may yet side with one.
  return std::ranges::none_of(sources, [&](const auto& source) {
    if (source->get_condition() == SourceCondition::kUsable) {
      return source->contradicts_time(active.get_time());
    }
    return source->get_condition() >= SourceCondition::kDisputed &&
           source->get_reply().is_grandmaster();
  });
}

}  // namespace synctree
