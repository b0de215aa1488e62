#include "wire/message_port.hpp"

#include "wire/codec.hpp"

namespace synctree {

MessagePort::MessagePort(const PortConfig& config, PacketSink& sink)
    : config_(config), sink_(sink) {}

void MessagePort::reconfigure(const PortConfig& config) { config_ = config; }

bool MessagePort::receive_message(const IncomingPacket& packet, Message& message) {
  ++counters_.received_count;
  if (!decode_message(packet.payload, message) ||
      (get_channel(message.type) == Channel::kEvent && packet.channel != Channel::kEvent)) {
    ++counters_.malformed_count;
    return false;
  }
  if (message.domain != config_.domain) {
    ++counters_.wrong_domain_count;
    return false;
  }
  return true;
}

void MessagePort::send_message(const Endpoint& destination, const Message& message,
                               TimestampToken token) {
  MessageBuffer buffer;
  const auto encoded = encode_message(message, buffer);
  set_sender(encoded, get_identity(), config_.domain, config_.minor_version);
  ++counters_.sent_count;
  sink_.send_packet({destination, get_channel(message.type), encoded, token});
}

}  // namespace synctree
