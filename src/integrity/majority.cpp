#include "integrity/majority.hpp"

#include <algorithm>
#include <utility>

namespace synctree {
namespace {

bool has_majority(std::span<const Vote> votes, double time_ns) {
  constexpr double kRoundingMargin = 1e-9;
  double lead = 0;
  for (const Vote& vote : votes) {
    const auto share_count =
        vote.branch == 0 ? 1 : std::ranges::count(votes, vote.branch, &Vote::branch);
    lead += (vote.supports({time_ns, time_ns}) ? 1.0 : -1.0) / static_cast<double>(share_count);
  }
  return lead > kRoundingMargin;
}

}  // namespace

void ConflictLog::review_votes(std::span<Vote> votes) {
  const std::vector<Conflict> earlier_conflicts = std::exchange(conflicts_, {});
  for (Vote& vote : votes) {
    for (const Vote& other : votes) {
      const Conflict present{{vote.set_id, other.set_id}, vote.time_ns + other.time_ns.scale(-1)};
      const auto earlier =
          std::ranges::find(earlier_conflicts, present.set_ids, &Conflict::set_ids);
      const bool persists = earlier != earlier_conflicts.end() &&
                            present.offset_ns.contains(earlier->offset_ns.get_midpoint());
      if (!present.offset_ns.contains(0)) {
        const bool is_wider =
            persists && present.offset_ns.get_width() > earlier->offset_ns.get_width();
        conflicts_.push_back(is_wider ? *earlier : present);
      } else if (persists) {
        conflicts_.push_back(*earlier);
        vote.is_void |= vote.is_refused;
      }
    }
  }
}

std::optional<Interval> find_majority(std::span<const Vote> votes) {
  std::optional<Interval> majority;
  for (const Vote& vote : votes) {
    for (const double end_ns : {vote.time_ns.low, vote.time_ns.high}) {
      const Interval point{end_ns, end_ns};
      if (has_majority(votes, end_ns)) majority = point.compute_hull(majority.value_or(point));
    }
  }
  return majority;
}

bool is_single_vote(std::span<const Vote> votes) {
  return votes.size() == 1 || std::ranges::all_of(votes, [&](const Vote& vote) {
           return vote.branch != 0 && vote.branch == votes.front().branch;
         });
}

}  // namespace synctree
