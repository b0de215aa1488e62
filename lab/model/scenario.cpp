#include "lab/model/scenario.hpp"

#include <fnmatch.h>

#include <algorithm>
#include <array>

#include "lab/model/random_stream.hpp"

namespace synctree::lab {

const char* to_string(EventAction action) {
  constexpr std::array kNames{"crash",
                              "pause",
                              "partition",
                              "link_flap",
                              "set_link",
                              "set_burst",
                              "shift_delay",
                              "phase_step",
                              "frequency_step",
                              "frequency_ramp",
                              "temperature_ramp",
                              "reference_loss",
                              "frequency_reference_loss",
                              "reconfigure",
                              "delete_files",
                              "restore_files"};
  return kNames.at(static_cast<std::size_t>(action));
}

const char* to_string(DiskState disk) {
  constexpr std::array kNames{"kept", "stale", "corrupt", "empty"};
  return kNames.at(static_cast<std::size_t>(disk));
}

const char* to_string(NodeFile file) {
  constexpr std::array kNames{"state", "checkpoint", "page"};
  return kNames.at(static_cast<std::size_t>(file));
}

const char* to_string(PartitionDirection direction) {
  constexpr std::array kNames{"both", "in", "out"};
  return kNames.at(static_cast<std::size_t>(direction));
}

const char* to_string(Timestamping timestamping) {
  return timestamping == Timestamping::kHardware ? "hardware" : "kernel";
}

std::uint32_t Scenario::count_nodes(Role role) const {
  return static_cast<std::uint32_t>(std::ranges::count_if(nodes, [role](const ScenarioNode& node) {
    return node.role == role && !node.is_vendor_radio;
  }));
}

std::uint32_t Scenario::count_vendor_radios() const {
  return static_cast<std::uint32_t>(std::ranges::count_if(nodes, &ScenarioNode::is_vendor_radio));
}

std::vector<NodeIndex> Scenario::match_nodes(const std::vector<std::string>& patterns) const {
  std::vector<NodeIndex> matches;
  for (NodeIndex node = 0; node < nodes.size(); ++node) {
    const auto matches_name = [&](const std::string& pattern) {
      return fnmatch(pattern.c_str(), nodes[node].name.c_str(), 0) == 0;
    };
    if (std::ranges::any_of(patterns, matches_name)) matches.push_back(node);
  }
  return matches;
}

std::uint32_t Scenario::count_peers_below(NodeIndex node, NodeIndex peer) const {
  const auto get_peer = [&](LinkIndex link) { return links[link].get_peer(node); };
  const auto& candidates = nodes[node].links;
  return static_cast<std::uint32_t>(std::ranges::lower_bound(candidates, peer, {}, get_peer) -
                                    candidates.begin());
}

std::optional<LinkIndex> Scenario::find_link(NodeIndex node, NodeIndex peer) const {
  const auto& candidates = nodes[node].links;
  const std::uint32_t index = count_peers_below(node, peer);
  if (index == candidates.size() || links[candidates[index]].get_peer(node) != peer) {
    return std::nullopt;
  }
  return candidates[index];
}

std::uint64_t Scenario::derive_node_seed(NodeIndex node, std::string_view stream_name) const {
  return derive_seed(derive_seed(seed, stream_name), nodes[node].name);
}

}  // namespace synctree::lab
