// Splits a scenario's nodes into shards. The assignment has no effect on any result.
#pragma once

#include <cstdint>
#include <vector>

#include "lab/model/scenario.hpp"

namespace synctree::lab {

struct ShardPlan {
  std::vector<std::vector<NodeIndex>> shards;
  /// The first shards have the grandmasters and relays, and the others the radios.
  std::size_t server_shard_count = 0;
};

/// Returns the estimated cost of one simulated second, in units of one client exchange.
[[nodiscard]] double estimate_total_load(const Scenario& scenario);

/// Returns, for each thread, at most one server shard and a few radio shards.
[[nodiscard]] ShardPlan plan_shards(const Scenario& scenario, std::size_t thread_count);

}  // namespace synctree::lab
