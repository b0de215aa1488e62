#include "lab/model/node_description.hpp"

#include <cstring>
#include <type_traits>

namespace synctree::lab {
namespace {

constexpr std::uint32_t kFormatVersion = 2;

template <typename Value>
concept TriviallyCopyable = std::is_trivially_copyable_v<Value>;

class ByteWriter {
 public:
  template <TriviallyCopyable Value>
  void transfer_value(const Value& value) {
    bytes_.resize(bytes_.size() + sizeof(value));
    std::memcpy(&bytes_[bytes_.size() - sizeof(value)], &value, sizeof(value));
  }
  void transfer_size(const auto& values) { transfer_value(values.size()); }
  [[nodiscard]] std::vector<std::uint8_t> take_bytes() { return std::move(bytes_); }

 private:
  std::vector<std::uint8_t> bytes_;
};

class ByteReader {
 public:
  explicit ByteReader(std::span<const std::uint8_t> bytes) : bytes_(bytes) {}

  template <TriviallyCopyable Value>
  void transfer_value(Value& value) {
    is_truncated_ |= bytes_.size() < sizeof(value);
    if (is_truncated_) return;
    std::memcpy(&value, bytes_.data(), sizeof(value));
    bytes_ = bytes_.subspan(sizeof(value));
  }
  void transfer_size(auto& values) {
    std::size_t size = 0;
    transfer_value(size);
    is_truncated_ |= size > bytes_.size();
    if (!is_truncated_) values.resize(size);
  }
  [[nodiscard]] bool is_complete() const { return !is_truncated_ && bytes_.empty(); }

 private:
  std::span<const std::uint8_t> bytes_;
  bool is_truncated_ = false;
};

void transfer_vector(auto& archive, auto& values) {
  archive.transfer_size(values);
  for (auto& value : values) archive.transfer_value(value);
}

/// Defines the layout for both `ByteWriter` and `ByteReader`.
void transfer_node(auto& archive, auto& description) {
  archive.transfer_value(description.node);
  archive.transfer_value(description.oscillator.parameters);
  transfer_vector(archive, description.oscillator.event_terms);
  archive.transfer_size(description.incoming_paths);
  for (auto& path : description.incoming_paths) {
    archive.transfer_value(path.sender);
    archive.transfer_value(path.receiver);
    archive.transfer_value(path.seed);
    archive.transfer_value(path.floor_ns);
    archive.transfer_value(path.ns_per_byte);
    archive.transfer_value(path.ecmp);
    archive.transfer_value(path.correction_scale);
    archive.transfer_value(path.impairments);
    transfer_vector(archive, path.overrides);
    transfer_vector(archive, path.shifts);
    transfer_vector(archive, path.bursts);
    transfer_vector(archive, path.partitions);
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
  writer.transfer_value(kFormatVersion);
  transfer_node(writer, description);
  return writer.take_bytes();
}

std::optional<NodeDescription> deserialize_node(std::span<const std::uint8_t> bytes,
                                                std::span<const double> trace_delays_ns) {
  ByteReader reader(bytes);
  std::uint32_t version = 0;
  reader.transfer_value(version);
  if (version != kFormatVersion) return std::nullopt;
  NodeDescription description;
  transfer_node(reader, description);
  if (!reader.is_complete()) return std::nullopt;
  for (PathDescription& path : description.incoming_paths) path.trace_delays_ns = trace_delays_ns;
  return description;
}

}  // namespace synctree::lab
