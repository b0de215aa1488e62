// Finds the first instant at which no history within the declared limits fits a node's packets.
#pragma once

#include "lab/oracle/packet_limits.hpp"

namespace synctree::lab {

inline constexpr Duration kMaxBracketWidth = 1s;

/// What the solver has proved about the packets that are reported by each time.
struct FeasibilityBracket {
  ScenarioTime feasible_until{};
  ScenarioTime infeasible_from = kNever;
};

/// `packets` must be in the order of their reports. The result is within `kMaxBracketWidth`, unless
/// the solver fails or needs more than `max_work`, which is the sum of the row counts of its
/// pivots.
[[nodiscard]] FeasibilityBracket find_contradiction(const Scenario& scenario,
                                                    std::span<const PacketLimit> packets,
                                                    double max_work);

}  // namespace synctree::lab
