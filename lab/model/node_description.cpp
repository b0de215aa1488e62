#include "lab/model/node_description.hpp"

#include "lab/model/byte_archive.hpp"

namespace synctree::lab {
namespace {

constexpr std::uint32_t kFormatVersion = 3;

/// Defines the layout for both `ByteWriter` and `ByteReader`.
void transfer_node(auto& archive, auto& description) {
  archive.transfer_values(description.node, description.oscillator.parameters,
                          description.oscillator.event_terms, description.oscillator.segments,
                          description.oscillator.reference_parameters,
                          description.oscillator.thermal_terms);
  archive.transfer_size(description.incoming_paths);
  for (auto& path : description.incoming_paths) {
    archive.transfer_values(path.sender, path.receiver, path.seed, path.floor_ns, path.ns_per_byte,
                            path.ecmp, path.correction_scale, path.impairments, path.overrides,
                            path.shifts, path.bursts, path.partitions);
  }
}

}  // namespace

NodeDescription describe_node(const Scenario& scenario, NodeIndex node) {
  NodeDescription description{node, describe_oscillator(scenario, node)};
  for (const LinkIndex link : scenario.nodes[node].links) {
    description.incoming_paths.push_back(
        describe_path(scenario, link, scenario.links[link].get_peer(node)));
  }
  return description;
}

std::vector<std::uint8_t> serialize_node(const NodeDescription& description) {
  ByteWriter writer;
  writer.transfer_values(kFormatVersion);
  transfer_node(writer, description);
  return writer.take_bytes();
}

std::optional<NodeDescription> deserialize_node(std::span<const std::uint8_t> bytes,
                                                std::span<const double> trace_delays_ns) {
  ByteReader reader(bytes);
  std::uint32_t version = 0;
  reader.transfer_values(version);
  if (version != kFormatVersion) return std::nullopt;
  NodeDescription description;
  transfer_node(reader, description);
  if (!reader.is_complete()) return std::nullopt;
  for (PathDescription& path : description.incoming_paths) path.trace_delays_ns = trace_delays_ns;
  return description;
}

}  // namespace synctree::lab
