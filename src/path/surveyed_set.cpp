#include "path/surveyed_set.hpp"

#include <utility>

#include "path/floor_survey.hpp"

namespace synctree {
namespace {

constexpr std::size_t kMaxPendingCount = 256;

}  // namespace

bool SurveyedSet::add_constraints(const LinkConstraint& proven, const LinkConstraint& surveyed) {
  if (!set_.apply_constraint(proven, Assurance::kProven)) return false;
  if (snapshots_.empty() || proven.anchor - snapshots_.back().get_anchor() >= snapshot_period_) {
    snapshots_.push_back(set_.compute_box(proven.anchor));
  }
  if (set_.compute_slack_ns(surveyed).low > kNearFloorNs) return true;
  std::vector<LinkConstraint>& pending = pending_[surveyed.direction];
  if (pending.size() == kMaxPendingCount) pending.erase(pending.begin());
  pending.push_back(surveyed);
  is_confirmed_[get_opposite(surveyed.direction)] = true;
  return true;
}

bool SurveyedSet::commit_exchange() {
  bool is_consistent = true;
  for (const Direction direction : {kUpstream, kDownstream}) {
    if (!std::exchange(is_confirmed_[direction], false)) continue;
    for (const LinkConstraint& constraint : pending_[direction])
      is_consistent &= apply_constraint(constraint);
    pending_[direction].clear();
  }
  return is_consistent;
}

void SurveyedSet::cover_jump(OscillatorTime time, double max_jump_ns) {
  set_ = PhaseSet{set_.compute_box(time).cover_jump(max_jump_ns)};
  pending_ = {};
  for (LinkSet& snapshot : snapshots_) snapshot = snapshot.cover_jump(max_jump_ns);
}

}  // namespace synctree
