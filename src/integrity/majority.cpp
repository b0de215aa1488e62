#include "integrity/majority.hpp"

namespace synctree {
namespace {

bool has_majority(std::span<const Vote> votes, double time_ns) {
  constexpr double kRoundingMargin = 1e-9;
  double lead = 0;
  for (const Vote& vote : votes) {
    const auto share_count =
        vote.branch == 0 ? 1 : std::ranges::count(votes, vote.branch, &Vote::branch);
    lead += (vote.time_ns.contains(time_ns) ? 1.0 : -1.0) / static_cast<double>(share_count);
  }
  return lead > kRoundingMargin;
}

}  // namespace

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
