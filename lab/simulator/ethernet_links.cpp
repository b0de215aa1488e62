#include "lab/simulator/ethernet_links.hpp"

#include <algorithm>

#include "core/clock_accuracy.hpp"
#include "lab/checker/wire_observation.hpp"
#include "lab/simulator/simulation_context.hpp"

namespace synctree::lab {
namespace {

/// A synctree port announces its bound at the receipt timeout, and a third party its declared
/// error.
void announce_declared_accuracy(const Scenario& scenario, NodeIndex grandmaster,
                                std::span<std::uint8_t> message) {
  constexpr std::size_t kClockAccuracyOffset = 49;
  if (ptp_layout::read_message_type(message) != ptp_layout::kAnnounce) return;
  message[kClockAccuracyOffset] = encode_clock_accuracy(
      scenario.oscillator_classes[scenario.nodes[grandmaster].oscillator_class]
          .declared_max_error_ns.value_or(NodeConfig{}.max_reference_error_ns));
}

}  // namespace

void EthernetLinks::add_ports(NodeConfig& config) {
  first_port_index_ = config.ethernet_ports.size();
  peers_.clear();
  const auto add_port = [&](NodeIndex peer, EthernetRole role) {
    has_links_ = true;
    peers_.push_back(peer);
    config.ethernet_ports.push_back({.interface_name = scenario_.nodes[peer].name, .role = role});
  };
  if (scenario_.nodes[node_].ethernet) {
    for (const LinkIndex link : scenario_.nodes[node_].links)
      add_port(scenario_.links[link].get_peer(node_), EthernetRole::kServer);
  }
  for (ParentConfig& parent : config.parents) {
    const NodeIndex peer = kSimulatedAddresses.to_node_index(parent.endpoint.address);
    if (!scenario_.nodes[peer].ethernet) continue;
    add_port(peer, EthernetRole::kClient);
    parent.endpoint = {};
    parent.interface_name = config.ethernet_ports.back().interface_name;
    parent.ethernet = {kDefaultEthernetDomain};
    parent.third_party.no_synctree_ancestor = true;
  }
}

std::optional<OutgoingPacket> EthernetLinks::convert_frame(const OutgoingFrame& frame) const {
  if (frame.port_index < first_port_index_) return std::nullopt;
  const bool is_event = ptp_layout::read_message_type(frame.payload) <= ptp_layout::kDelayReq;
  return OutgoingPacket{.destination = kSimulatedAddresses.make_endpoint(
                            peers_[frame.port_index - first_port_index_]),
                        .channel = is_event ? Channel::kEvent : Channel::kGeneral,
                        .payload = frame.payload,
                        .token = frame.token};
}

std::optional<std::size_t> EthernetLinks::find_port_index(NodeIndex peer) const {
  const auto match = std::ranges::find(peers_, peer);
  if (match == peers_.end()) return std::nullopt;
  return first_port_index_ + static_cast<std::size_t>(match - peers_.begin());
}

bool EthernetLinks::deliver_packet(Instant now, NodeIndex peer, const IncomingPacket& packet,
                                   Node& node) const {
  if (!carries_frames(peer)) return false;
  std::vector<std::uint8_t> payload(packet.payload.begin(), packet.payload.end());
  if (scenario_.nodes[peer].ethernet) announce_declared_accuracy(scenario_, peer, payload);
  if (const std::optional<std::size_t> index = find_port_index(peer)) {
    node.handle_frame(
        now, {.port_index = *index, .payload = payload, .receive_time = packet.receive_time});
  }
  return true;
}

bool EthernetLinks::deliver_timestamp(NodeIndex peer, TimestampToken token,
                                      OscillatorTime transmit_time, Node& node) const {
  if (!carries_frames(peer)) return false;
  if (const std::optional<std::size_t> index = find_port_index(peer))
    node.handle_frame_timestamp(*index, token, transmit_time);
  return true;
}

}  // namespace synctree::lab
