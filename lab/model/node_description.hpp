// The models of one node in a form that another process loads without the scenario.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "lab/model/oscillator.hpp"
#include "lab/model/path.hpp"

namespace synctree::lab {

struct NodeDescription {
  NodeIndex node = 0;
  OscillatorDescription oscillator;
  std::vector<PathDescription> incoming_paths;  ///< Ordered by sender.
};

[[nodiscard]] NodeDescription describe_node(const Scenario& scenario, NodeIndex node);

/// The bytes use the host's layout and start with a format version. About 400 bytes for each path.
[[nodiscard]] std::vector<std::uint8_t> serialize_node(const NodeDescription& description);
/// Returns nothing if `bytes` is truncated, too long or of another version. The paths of the result
/// refer to `trace_delays_ns`, which all nodes share.
[[nodiscard]] std::optional<NodeDescription> deserialize_node(
    std::span<const std::uint8_t> bytes, std::span<const double> trace_delays_ns = {});

}  // namespace synctree::lab
