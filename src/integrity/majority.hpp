// The vote before a first lock. Rule 7 of integrity/README.md.
#pragma once

#include <cstdint>
#include <span>

#include "core/interval.hpp"

namespace synctree {

struct Vote {
  Interval time_ns;
  std::uint32_t branch = 0;  ///< As in `ServedTime`.
};

/// Returns the hull of the times that have more than half of the votes. The sources of one branch
/// can inherit one error, so they share one vote.
[[nodiscard]] std::optional<Interval> find_majority(std::span<const Vote> votes);

/// Returns whether all of `votes` share one vote.
[[nodiscard]] bool is_single_vote(std::span<const Vote> votes);

}  // namespace synctree
