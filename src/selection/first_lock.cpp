#include "selection/first_lock.hpp"

#include <algorithm>

namespace synctree {
namespace {

/// A bound within this share of the budget needs no further measurement.
constexpr double kImmediateBudgetRatio = 0.3;
/// The next burst would end a lock whose bound is near the budget. So the bound must have stayed
/// within the budget for a time that rises from 0, at half of the budget, to this. The full
/// delay also applies while the rate is too uncertain for the rest of the budget.
constexpr Duration kMarginalLockDelay = 50s;
/// A link that gave no lock within a re-lock's 30 s rarely reaches its floor, and its bound and its
/// rate still improve with age. So it is measured for most of the 90 s that a first lock may take.
/// A suspected queue gets the same time to end. See journal/chain-bound.md.
constexpr Duration kSlowLinkAge = 30s;
constexpr Duration kMatureLinkAge = 75s;
/// A first lock waits this long at most for a second grandmaster.
constexpr Duration kFirstLockTimeout = 15s;

bool is_lock_sustainable(MonotonicTime now, const Source& source, double phase_budget_ns) {
  const LinkMaturity& maturity = source.get_maturity();
  const Duration age = maturity.get_age(now);
  if (maturity.is_queue_suspected() && age < kMatureLinkAge) return false;
  const double budget_ratio = source.get_bound_ns() / phase_budget_ns;
  if (budget_ratio <= kImmediateBudgetRatio) return true;
  if (age > kSlowLinkAge && age < kMatureLinkAge) return false;
  // The published clock can center an interval that exceeds the budget at one end only.
  if (maturity.get_narrow_duration(now) >= kMarginalLockDelay) return true;
  const double marginality = source.can_outlast_burst(phase_budget_ns) ? 2 * budget_ratio - 1 : 1;
  return source.get_usable_duration(now) >= marginality * kMarginalLockDelay;
}

}  // namespace

bool is_ready_for_first_lock(MonotonicTime now, const SourceList& sources, const Source& active,
                             double phase_budget_ns) {
  if (active.get_condition() < SourceCondition::kBoundOverBudget) return false;
  if (!is_lock_sustainable(now, active, phase_budget_ns)) return false;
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
