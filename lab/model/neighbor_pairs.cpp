#include "lab/model/neighbor_pairs.hpp"

#include <set>

#include "lab/model/random_stream.hpp"
#include "neighbor/neighbor_record.hpp"

namespace synctree::lab {
namespace {

/// The links of a scenario that do not end at a grandmaster.
class RelayGraph {
 public:
  RelayGraph(const Scenario& scenario, bool has_only_first_parents)
      : parents_(scenario.nodes.size()), children_(scenario.nodes.size()) {
    for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
      for (const ParentLink& parent : scenario.nodes[node].parents) {
        if (scenario.nodes[parent.node].role == Role::kRelay) {
          parents_[node].push_back(parent.node);
          children_[parent.node].push_back(node);
        }
        if (has_only_first_parents) break;
      }
    }
  }

  /// Returns the ends of the paths from `node` that go up and then down.
  [[nodiscard]] std::set<NodeIndex> list_reachable(NodeIndex node,
                                                   std::uint32_t max_link_count) const {
    std::set<NodeIndex> ancestors{node};
    std::set<NodeIndex> reached{node};
    std::vector<NodeIndex> new_ancestors{node};
    std::vector<NodeIndex> newly_reached;
    for (std::uint32_t link_count = 0; link_count < max_link_count; ++link_count) {
      newly_reached = add_successors(children_, newly_reached, reached);
      new_ancestors = add_successors(parents_, new_ancestors, ancestors);
      for (const NodeIndex ancestor : new_ancestors) {
        if (reached.insert(ancestor).second) newly_reached.push_back(ancestor);
      }
    }
    return reached;
  }

 private:
  using Edges = std::vector<std::vector<NodeIndex>>;

  /// Returns the successors of `nodes` that were not in `visited`.
  static std::vector<NodeIndex> add_successors(const Edges& edges,
                                               const std::vector<NodeIndex>& nodes,
                                               std::set<NodeIndex>& visited) {
    std::vector<NodeIndex> added;
    for (const NodeIndex node : nodes) {
      for (const NodeIndex successor : edges[node]) {
        if (visited.insert(successor).second) added.push_back(successor);
      }
    }
    return added;
  }

  Edges parents_;
  Edges children_;
};

bool accepts_neighbor(const ScenarioNode& node) {
  return node.is_synctree_radio() && node.neighbors.size() < kMaxNeighborCount;
}

void connect_pair(NodeIndex first, NodeIndex second, Scenario& scenario) {
  const auto link = static_cast<LinkIndex>(scenario.links.size());
  const ClassIndex link_class = scenario.links[scenario.nodes[first].parents[0].link].link_class;
  scenario.links.push_back({first, second, link_class, false, true});
  for (const auto& [node, peer] : {std::pair(first, second), std::pair(second, first)}) {
    std::vector<LinkIndex>& links = scenario.nodes[node].links;
    links.insert(links.begin() + scenario.count_peers_below(node, peer), link);
    scenario.nodes[node].neighbors.push_back(peer);
  }
}

/// Returns the number of pairs that it has added.
std::uint32_t draw_pairs(const RelayGraph& graph, std::uint32_t pair_count,
                         std::uint32_t max_link_count, RandomStream& random, Scenario& scenario) {
  std::vector<NodeIndex> radios;
  for (NodeIndex node = 0; node < scenario.nodes.size(); ++node) {
    if (accepts_neighbor(scenario.nodes[node])) radios.push_back(node);
  }
  std::uint32_t drawn_count = 0;
  while (drawn_count < pair_count && !radios.empty()) {
    NodeIndex& radio = radios[random.draw_bits() % radios.size()];
    std::vector<NodeIndex> peers;
    for (const NodeIndex peer : graph.list_reachable(radio, max_link_count)) {
      if (peer != radio && accepts_neighbor(scenario.nodes[peer]) &&
          !scenario.find_link(radio, peer))
        peers.push_back(peer);
    }
    if (peers.empty() || !accepts_neighbor(scenario.nodes[radio])) {
      radio = radios.back();
      radios.pop_back();
    } else {
      connect_pair(radio, peers[random.draw_bits() % peers.size()], scenario);
      ++drawn_count;
    }
  }
  return drawn_count;
}

}  // namespace

void draw_neighbor_pairs(std::uint32_t pair_count, std::uint32_t max_link_count,
                         Scenario& scenario) {
  if (pair_count == 0) return;
  RandomStream random(derive_seed(scenario.seed, "neighbor_pairs"));
  const RelayGraph tree(scenario, true);
  pair_count -= draw_pairs(tree, (pair_count + 1) / 2, 2, random, scenario);
  pair_count -= draw_pairs(tree, pair_count, max_link_count, random, scenario);
  if (pair_count > 0)
    draw_pairs(RelayGraph(scenario, false), pair_count, max_link_count, random, scenario);
}

}  // namespace synctree::lab
