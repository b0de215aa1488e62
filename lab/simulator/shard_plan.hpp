// Splits a scenario's nodes into shards. The assignment has no effect on any result.
#pragma once

#include <cstdint>
#include <vector>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// A server is a grandmaster or a relay.
enum class ShardKind : std::uint8_t { kRadios, kServers };

struct ShardPlan {
  ShardKind kind = ShardKind::kRadios;
  std::vector<NodeIndex> nodes;
};

/// Returns the estimated cost of one simulated second, in units of one client exchange.
[[nodiscard]] double estimate_total_load(const Scenario& scenario);

/// Returns about `shard_count` shards of similar load, in the order in which a window runs them.
/// The servers are in the middle, so no shard depends on one that starts just before it; see
/// `WindowScheduler`.
[[nodiscard]] std::vector<ShardPlan> plan_shards(const Scenario& scenario, std::size_t shard_count);

}  // namespace synctree::lab
