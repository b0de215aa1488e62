#include "lab/sweep/random_topology.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "lab/sweep/random_classes.hpp"

namespace synctree::lab {
namespace {

enum class Shape : std::uint8_t { kChain, kTree, kLadder, kRing, kMesh };

/// A chain or a cut ring is as deep as it is long, and the product is specified for 8 relays.
constexpr std::size_t kMaxSerialRelayCount = 8;
constexpr std::size_t kMaxRelayCount = 12;

void add_parent(Topology& topology, std::size_t child, std::size_t parent) {
  std::vector<std::size_t>& parents = topology.entries[child].parents;
  if (parent != child && parent < topology.server_count &&
      std::ranges::count(parents, parent) == 0) {
    parents.push_back(parent);
  }
}

/// The first parent has a lower index, so every relay has a route to a grandmaster.
std::vector<std::size_t> draw_relay_parents(RandomChoices& random, const Topology& topology,
                                            Shape shape, std::size_t relay) {
  const std::size_t last_grandmaster = topology.grandmaster_count - 1;
  const std::size_t last_server = topology.server_count - 1;
  const std::size_t position = relay - topology.grandmaster_count;
  switch (shape) {
    case Shape::kChain:
      if (position == 0) return {0, last_grandmaster / 2, last_grandmaster};
      return {relay - 1};
    case Shape::kTree:
      return {random.draw_integer(0, relay - 1), random.draw_integer(0, relay - 1)};
    case Shape::kLadder: {
      const std::size_t sibling = topology.grandmaster_count + (position ^ 1U);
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
          random.draw_integer(topology.grandmaster_count, last_server),
          random.draw_integer(topology.grandmaster_count, last_server)};
}

void add_relays(RandomChoices& random, Topology& topology) {
  const Shape shape = random.draw_element(
      {Shape::kChain, Shape::kTree, Shape::kLadder, Shape::kRing, Shape::kMesh});
  const bool is_serial = shape == Shape::kChain || shape == Shape::kRing;
  topology.server_count = topology.grandmaster_count +
                          random.draw_integer(2, is_serial ? kMaxSerialRelayCount : kMaxRelayCount);
  for (std::size_t relay = topology.grandmaster_count; relay < topology.server_count; ++relay) {
    topology.entries.push_back({.name = fmt::format("relay-{}", relay - topology.grandmaster_count),
                                .role = Role::kRelay,
                                .oscillator = random.draw_bernoulli(0.85) ? "ocxo" : "tcxo",
                                .link = random.draw_element({"core", "core", "core", "metro",
                                                             "metro", "lossy", "direct"})});
    for (const std::size_t parent : draw_relay_parents(random, topology, shape, relay)) {
      add_parent(topology, relay, parent);
    }
    // Preferences that point away from the grandmaster exercise the loop rule.
    if (random.draw_bernoulli(0.3)) std::ranges::reverse(topology.entries[relay].parents);
  }
}

void add_radios(RandomChoices& random, Topology& topology) {
  const std::size_t group_count = random.draw_integer(2, 5);
  for (std::size_t group = 0; group < group_count; ++group) {
    const bool is_busy = random.draw_bernoulli(0.12);
    topology.entries.push_back(
        {.name = fmt::format("radio-{}", group),
         .oscillator = random.draw_element({"tcxo", "tcxo", "tcxo", "xo", "ocxo"}),
         .link = random.draw_element({"access", "access", "access", "metro", "lossy", "direct"}),
         .radio_count = is_busy ? random.draw_integer(8, 30) : random.draw_integer(1, 2)});
    const std::size_t entry = topology.entries.size() - 1;
    if (group == 0) add_parent(topology, entry, topology.server_count - 1);
    for (std::size_t count = random.draw_integer(group == 0 ? 0 : 1, 3); count > 0; --count) {
      const std::size_t first_server = random.draw_bernoulli(0.1) ? 0 : topology.grandmaster_count;
      add_parent(topology, entry, random.draw_integer(first_server, topology.server_count - 1));
    }
  }
}

/// Leaves room for the relays that list `relay`, but not for all radios. A denied radio still
/// has a server with room whenever it has a working path.
void limit_clients(RandomChoices& random, Topology& topology, std::size_t relay) {
  std::size_t relay_count = 0;
  std::size_t radio_count = 0;
  for (std::size_t index = 0; index < topology.entries.size(); ++index) {
    TopologyEntry& client = topology.entries[index];
    if (std::ranges::count(client.parents, relay) == 0) continue;
    if (client.role == Role::kRelay) {
      ++relay_count;
      continue;
    }
    radio_count += client.radio_count;
    client.needs_overflow_parents = true;
    for (std::size_t grandmaster = 0; grandmaster < topology.grandmaster_count; ++grandmaster) {
      add_parent(topology, index, grandmaster);
    }
  }
  topology.entries[relay].max_clients = relay_count + random.draw_integer(1, 1 + radio_count / 2);
}

void add_impairments(RandomChoices& random, Topology& topology) {
  const double latest_start_s = random.draw_element({0, 0, 5, 30});
  for (std::size_t index = 0; index < topology.entries.size(); ++index) {
    TopologyEntry& entry = topology.entries[index];
    entry.latest_start_s = latest_start_s;
    if (topology.has_bursts && entry.role != Role::kRadio) {
      entry.burst_down = random.draw_element({"exponential", "pareto", ""});
      entry.burst_up = random.draw_element({"exponential", "pareto", "", "", ""});
    }
    if (topology.has_poor_links && entry.role != Role::kGrandmaster &&
        random.draw_bernoulli(0.15)) {
      entry.link = random.draw_element({"congested", "congested", "undeclared"});
      topology.make_lock_optional(EntrySet().set(index));
    }
  }
}

std::string format_entry(const Topology& topology, const TopologyEntry& entry) {
  std::string text = fmt::format(R"(name = "{}", role = "{}")", entry.name, to_string(entry.role));
  for (const auto& [key, value] :
       {std::pair{"oscillator", entry.oscillator}, std::pair{"link", entry.link},
        std::pair{"burst_down", entry.burst_down}, std::pair{"burst_up", entry.burst_up}}) {
    if (!value.empty()) text += fmt::format(R"(, {} = "{}")", key, value);
  }
  std::vector<std::string> parent_names;
  parent_names.reserve(entry.parents.size());
  for (const std::size_t parent : entry.parents)
    parent_names.push_back(topology.entries[parent].name);
  if (!parent_names.empty()) text += fmt::format(", parents = {}", parent_names);
  if (entry.role == Role::kRadio) text += fmt::format(", count = {}", entry.radio_count);
  if (entry.max_clients) text += fmt::format(", max_clients = {}", *entry.max_clients);
  if (entry.latest_start_s > 0) text += fmt::format(", start_s = [0, {}]", entry.latest_start_s);
  if (!entry.lock_required) text += ", lock_required = false";
  return text;
}

}  // namespace

EntrySet Topology::collect_descendants(EntrySet roots) const {
  for (EntrySet previous; previous != roots;) {
    previous = roots;
    for (std::size_t index = 0; index < entries.size(); ++index) {
      for (const std::size_t parent : entries[index].parents) {
        if (roots[parent]) roots.set(index);
      }
    }
  }
  return roots;
}

void Topology::make_lock_optional(EntrySet roots) {
  const EntrySet descendants = collect_descendants(roots);
  for (std::size_t index = grandmaster_count; index < entries.size(); ++index) {
    if (descendants[index]) entries[index].lock_required = false;
  }
}

std::string Topology::format_nodes() const {
  std::string text = "node = [\n";
  for (const TopologyEntry& entry : entries) {
    text += fmt::format("  {{ {} }},\n", format_entry(*this, entry));
  }
  return text + "]\n";
}

Topology draw_topology(RandomChoices& random) {
  Topology topology{
      .grandmaster_count = random.draw_element<std::size_t>({1, 2, 2, kMaxGrandmasterCount}),
      .has_bursts = random.draw_bernoulli(0.7),
      .has_poor_links = random.draw_bernoulli(0.15)};
  for (std::size_t index = 0; index < topology.grandmaster_count; ++index) {
    topology.entries.push_back({.name = fmt::format("gm-{}", index),
                                .role = Role::kGrandmaster,
                                .oscillator = fmt::format("reference-{}", index)});
  }
  add_relays(random, topology);
  add_radios(random, topology);
  if (random.draw_bernoulli(0.25)) {
    const auto busiest =
        std::ranges::max_element(topology.entries, {}, &TopologyEntry::radio_count);
    const std::size_t server = busiest->parents.front();
    if (server >= topology.grandmaster_count) limit_clients(random, topology, server);
  }
  add_impairments(random, topology);
  return topology;
}

}  // namespace synctree::lab
