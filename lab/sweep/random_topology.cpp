#include "lab/sweep/random_topology.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace synctree::lab {
namespace {

enum class Shape : std::uint8_t { kChain, kTree, kLadder, kRing, kMesh };

/// A chain or a cut ring is as deep as it is long, and the product is specified for 8 relays.
constexpr std::size_t kMaxRelayCount = 8;

void add_parent(Schedule& schedule, std::size_t child, std::size_t parent) {
  std::vector<std::size_t>& parents = schedule.nodes[child].parents;
  if (parent != child && parent < schedule.server_count &&
      std::ranges::count(parents, parent) == 0) {
    parents.push_back(parent);
  }
}

/// The first parent has a lower index, so every relay has a route to a grandmaster.
std::vector<std::size_t> draw_relay_parents(RandomChoices& random, const Schedule& schedule,
                                            Shape shape, std::size_t relay) {
  const std::size_t last_grandmaster = schedule.grandmaster_count - 1;
  const std::size_t last_server = schedule.server_count - 1;
  const std::size_t position = relay - schedule.grandmaster_count;
  switch (shape) {
    case Shape::kChain:
      if (position == 0) return {0, last_grandmaster / 2, last_grandmaster};
      return {relay - 1};
    case Shape::kTree:
      return {random.draw_integer(0, relay - 1), random.draw_integer(0, relay - 1)};
    case Shape::kLadder: {
      const std::size_t sibling = schedule.grandmaster_count + (position ^ 1U);
      if (position < 2)
        return {random.draw_integer(0, last_grandmaster), last_grandmaster, sibling};
      return {relay - 2, sibling - 2, sibling};
    }
    case Shape::kRing:
      return {relay - 1, relay == last_server ? 0 : relay + 1};
    case Shape::kMesh:
      break;
  }
  return {random.draw_integer(0, relay - 1), random.draw_integer(0, last_server),
          random.draw_integer(schedule.grandmaster_count, last_server),
          random.draw_integer(schedule.grandmaster_count, last_server)};
}

void add_relays(RandomChoices& random, Schedule& schedule) {
  const Shape shape = random.draw_element(
      {Shape::kChain, Shape::kTree, Shape::kLadder, Shape::kRing, Shape::kMesh});
  const bool is_large = !schedule.profile.is_long && random.draw_bernoulli(0.06);
  schedule.server_count = schedule.grandmaster_count +
                          (is_large ? random.draw_integer(5, kMaxRelayCount)
                                    : random.draw_element({0U, 1U, 1U, 2U, 2U, 2U, 3U, 4U}));
  for (std::size_t relay = schedule.grandmaster_count; relay < schedule.server_count; ++relay) {
    schedule.nodes.push_back(
        {fmt::format("relay-{}", relay - schedule.grandmaster_count), Role::kRelay});
    for (const std::size_t parent : draw_relay_parents(random, schedule, shape, relay)) {
      add_parent(schedule, relay, parent);
    }
    // Preferences that point away from the grandmaster exercise the loop rule.
    if (random.draw_bernoulli(0.3)) std::ranges::reverse(schedule.nodes[relay].parents);
  }
}

void add_radios(RandomChoices& random, Schedule& schedule) {
  const std::size_t radio_count = random.draw_element({1, 1, 1, 2, 2, 3});
  const std::size_t last_server = schedule.server_count - 1;
  const bool has_relays = schedule.server_count > schedule.grandmaster_count;
  for (std::size_t index = 0; index < radio_count; ++index) {
    const std::size_t radio = schedule.nodes.size();
    schedule.nodes.push_back({fmt::format("radio-{}", index), Role::kRadio});
    if (index == 0) add_parent(schedule, radio, last_server);
    for (std::size_t count = random.draw_integer(index == 0 ? 0 : 1, 3); count > 0; --count) {
      const std::size_t first_server =
          has_relays && random.draw_bernoulli(0.9) ? schedule.grandmaster_count : 0;
      add_parent(schedule, radio, random.draw_integer(first_server, last_server));
    }
  }
}

/// Leaves room for the relays that list `server`, and for one radio. It may deny the others.
void limit_clients(Schedule& schedule, std::size_t server) {
  std::size_t relay_count = 0;
  std::vector<ScheduleNode*> radios;
  for (ScheduleNode& client : schedule.nodes) {
    if (std::ranges::count(client.parents, server) == 0) continue;
    if (client.role == Role::kRelay) {
      ++relay_count;
    } else {
      radios.push_back(&client);
    }
  }
  if (radios.size() > 1) {
    for (ScheduleNode* radio : radios) radio->keys += ", lock_required = false";
  }
  schedule.nodes[server].keys += fmt::format(", max_clients = {}", relay_count + 1);
}

/// Follows only the parents with a lower index.
std::size_t compute_max_depth(const Schedule& schedule) {
  std::vector<std::size_t> depths(schedule.nodes.size(), schedule.nodes.size());
  std::fill_n(depths.begin(), schedule.grandmaster_count, 0);
  for (std::size_t node = 0; node < depths.size(); ++node) {
    for (const std::size_t parent : schedule.nodes[node].parents) {
      depths[node] = std::min(depths[node], depths[parent] + 1);
    }
  }
  return std::ranges::max(depths);
}

}  // namespace

std::size_t draw_topology(RandomChoices& random, Schedule& schedule) {
  schedule.grandmaster_count = random.draw_element({1, 1, 2, 2, 2, 3});
  for (std::size_t index = 0; index < schedule.grandmaster_count; ++index) {
    schedule.nodes.push_back({fmt::format("gm-{}", index), Role::kGrandmaster});
  }
  add_relays(random, schedule);
  add_radios(random, schedule);
  if (random.draw_bernoulli(0.05)) limit_clients(schedule, schedule.server_count - 1);
  return compute_max_depth(schedule);
}

}  // namespace synctree::lab
