#include "bound/surveyed_set.hpp"

#include "bound/floor_survey.hpp"

namespace synctree {
namespace {

constexpr int kConfirmationCount = 5;
/// A link with a longer period would grow too much while it waits, so one packet confirms.
constexpr Duration kMaxFullRatePeriod = 200ms;
constexpr std::size_t kMaxPendingCount = 256;

}  // namespace

bool SurveyedSet::add_constraints(const LinkConstraint& proven, const LinkConstraint& surveyed,
                                  Duration period) {
  if (!set_.apply_constraint(proven, Assurance::kProven)) return false;
  if (snapshots_.empty() || proven.anchor - snapshots_.back().get_anchor() >= snapshot_period_) {
    snapshots_.push_back(set_.compute_box(proven.anchor));
  }
  const double distance_ns = set_.compute_slack_ns(surveyed).low;
  if (distance_ns > kNearFloorNs) return true;
  if (distance_ns < 0) {
    std::vector<PendingConstraint>& pending = pending_[surveyed.direction];
    if (pending.size() == kMaxPendingCount) pending.erase(pending.begin());
    pending.push_back({surveyed});
  }
  const int required_count = period > kMaxFullRatePeriod ? 1 : kConfirmationCount;
  bool is_consistent = true;
  std::vector<PendingConstraint>& earlier = pending_[get_opposite(surveyed.direction)];
  for (auto& [constraint, confirmation_count] : earlier) {
    if (constraint.anchor < surveyed.anchor) ++confirmation_count;
    if (confirmation_count < required_count) continue;
    is_consistent &= set_.apply_constraint(constraint, Assurance::kSurveyed);
  }
  std::erase_if(earlier,
                [&](const auto& entry) { return entry.confirmation_count >= required_count; });
  return is_consistent;
}

}  // namespace synctree
