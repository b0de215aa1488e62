#include "integrity/majority.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace synctree {
namespace {

/// Returns the hull of the times with a majority. Votes with an equal, nonzero `group` share one.
template <typename Group>
std::optional<Interval> find_majority_by(std::span<const Vote> votes, Interval Vote::*time_ns,
                                         Group Vote::*group) {
  const auto has_majority = [&](double point_ns) {
    constexpr double kRoundingMargin = 1e-9;
    double lead = 0;
    for (const Vote& vote : votes) {
      const auto share_count = vote.*group == 0 ? 1 : std::ranges::count(votes, vote.*group, group);
      const bool is_support = !vote.is_void && (vote.*time_ns).contains(point_ns);
      lead += (is_support ? 1.0 : -1.0) / static_cast<double>(share_count);
    }
    return lead > kRoundingMargin;
  };
  std::optional<Interval> majority;
  for (const Vote& vote : votes) {
    for (const double end_ns : {(vote.*time_ns).low, (vote.*time_ns).high}) {
      const Interval point{end_ns, end_ns};
      if (has_majority(end_ns)) majority = point.compute_hull(majority.value_or(point));
    }
  }
  return majority;
}

/// Returns whether two disjoint votes are both part of `majority_ns`.
bool is_tied(std::span<const Vote> votes, Interval majority_ns) {
  std::optional<Interval> common_ns = majority_ns;
  for (const Vote& vote : votes) {
    if (common_ns && vote.supports(majority_ns)) common_ns = common_ns->intersect(vote.time_ns);
  }
  return !common_ns;
}

/// The sources of one branch repeat one time. So each votes only for the times that it shares with
/// the narrowest of them, if the two agree. What it covers beyond that, it has from another branch.
std::vector<Vote> narrow_branches(std::span<const Vote> votes) {
  std::vector<Vote> narrowed(votes.begin(), votes.end());
  for (Vote& vote : narrowed) {
    if (vote.branch == 0) continue;
    const Vote& narrowest = *std::ranges::min_element(votes, {}, [&](const Vote& other) {
      return other.branch == vote.branch ? other.time_ns.get_width() : HUGE_VAL;
    });
    if (vote.followed_time_ns.overlaps(narrowest.time_ns))
      vote.time_ns = vote.time_ns.intersect(narrowest.time_ns).value_or(vote.time_ns);
  }
  return narrowed;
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
  const std::optional<Interval> majority_ns =
      find_majority_by(narrow_branches(votes), &Vote::time_ns, &Vote::branch);
  if (!majority_ns || !is_tied(votes, *majority_ns)) return majority_ns;
  return find_majority_by(votes, &Vote::followed_time_ns, &Vote::grandmaster)
      .value_or(*majority_ns);
}

bool is_single_vote(std::span<const Vote> votes) {
  return votes.size() == 1 || std::ranges::all_of(votes, [&](const Vote& vote) {
           return vote.branch != 0 && vote.branch == votes.front().branch;
         });
}

}  // namespace synctree
