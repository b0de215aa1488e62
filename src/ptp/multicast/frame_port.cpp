#include "ptp/multicast/frame_port.hpp"

namespace synctree {

FramePort::FramePort(std::uint16_t port_number, FrameSink& sink, std::uint64_t random_seed)
    : sink_(sink), port_number_(port_number), message_port_(*this, random_seed) {}

void FramePort::reconfigure(std::size_t port_index, const EthernetPortConfig& config,
                            const PortConfig& node_port) {
  port_index_ = port_index;
  config_ = config;
  message_port_.reconfigure({.identity = node_port.identity,
                             .domain = config.domain,
                             .minor_version = node_port.minor_version,
                             .authentication = config.authentication,
                             .port_number = port_number_,
                             .is_multicast = true});
}

bool FramePort::receive_message(IncomingFrame& frame, Message& message) {
  if (!message_port_.receive_message(
          {make_frame_endpoint(frame.source), Channel::kEvent, frame.payload}, message)) {
    return false;
  }
  ++received_counts_.at(static_cast<std::size_t>(message.type));
  if (frame.receive_time) *frame.receive_time -= config_.ingress_latency;
  return true;
}

void FramePort::send_message(Message message, TimestampToken token) {
  transmit_message(config_.multicast_address, std::move(message), token);
}

void FramePort::send_unicast(const Endpoint& destination, Message message, TimestampToken token) {
  message.is_unicast = true;
  transmit_message(get_mac_address(destination), std::move(message), token);
}

void FramePort::transmit_message(const MacAddress& destination, Message message,
                                 TimestampToken token) {
  if (!has_link_) return;
  ++sent_counts_.at(static_cast<std::size_t>(message.type));
  message.event_format = EventFormat::kThirdParty;
  message_port_.send_message(make_frame_endpoint(destination), message, token);
}

void FramePort::send_packet(const OutgoingPacket& packet) {
  sink_.send_frame(
      {port_index_, get_mac_address(packet.destination), packet.payload, packet.token});
}

EthernetPortStatus FramePort::get_status() const {
  return {config_.interface_name,       config_.role,     port_number_, has_link_,
          message_port_.get_counters(), received_counts_, sent_counts_};
}

}  // namespace synctree
