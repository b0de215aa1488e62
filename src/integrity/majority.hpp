// The vote before a first lock. Rule 7 of integrity/README.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/interval.hpp"
#include "core/time.hpp"

namespace synctree {

struct Vote {
  Interval time_ns;
  std::uint32_t branch = 0;  ///< As in `ServedTime`.
  /// The source's key and the start of its set. An edit, a step and a new floor restart the set.
  std::pair<std::uint64_t, MonotonicTime> set_id;
  bool is_refused = false;
  /// The time that the source follows. `time_ns` also covers the other side of its disputes.
  Interval followed_time_ns = time_ns;
  std::uint64_t grandmaster = 0;
  bool is_void = false;  ///< It counts against every time.

  [[nodiscard]] bool supports(Interval range_ns) const {
    return !is_void && time_ns.overlaps(range_ns);
  }
};

/// A queue widens two disjoint sets until they overlap, which is no evidence of agreement.
class ConflictLog {
 public:
  /// Voids each refused vote whose set overlaps another one, but still allows the offset that the
  /// two had while they were disjoint.
  void review_votes(std::span<Vote> votes);

 private:
  struct Conflict {
    std::pair<decltype(Vote::set_id), decltype(Vote::set_id)> set_ids;
    Interval offset_ns;  ///< The narrowest of the first set minus the second.
  };

  std::vector<Conflict> conflicts_;
};

/// Returns the hull of the times that have more than half of the votes. The sources of one branch
/// can inherit one error, so they share one vote. A source that covers a dispute votes for both of
/// its sides, so a tie goes to the time that most grandmasters' sources follow.
[[nodiscard]] std::optional<Interval> find_majority(std::span<const Vote> votes);

/// Returns whether all of `votes` share one vote.
[[nodiscard]] bool is_single_vote(std::span<const Vote> votes);

}  // namespace synctree
