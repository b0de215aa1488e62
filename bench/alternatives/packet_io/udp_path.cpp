#include "udp_path.hpp"

#include <linux/errqueue.h>
#include <linux/if_packet.h>

#include "linux/loop/event_loop.hpp"

namespace synctree::bench {

UdpPath::UdpPath(const RuntimeConfig& config)
    : oscillator(config, Role::kRelay), sockets(config, Role::kRelay) {}

void UdpPath::send_packet(const OutgoingPacket& packet) {
  SendBatch& batch = get_batch(packet.channel);
  if (batch.is_full()) flush_packets(packet.channel);
  batch.append_message(SocketAddress::create(AF_INET, packet.destination, packet.channel),
                       packet.payload, packet.token);
}

void UdpPath::flush_packets(Channel channel) {
  SendBatch& batch = get_batch(channel);
  if (batch.size() == 0) return;
  send_batch(channel, batch);
  const MonotonicTime now = read_monotonic_time();
  for (std::size_t index = 0; channel == Channel::kEvent && index < batch.size(); ++index) {
    timestamp_table_.record_send(batch.get_token(index), now);
  }
  batch.clear();
}

void UdpPath::send_batch(Channel channel, SendBatch& batch) {
  for (std::size_t index = 0; index < batch.size();) {
    index += check_system_call(batch.send_messages(get_send_socket(channel), index), "sendmmsg");
  }
}

std::size_t UdpPath::receive_packets(Channel channel, Node& node) {
  ReceiveBatch& batch = buffers.receive_batch;
  const std::size_t count = batch.receive_messages(sockets.get_descriptor(channel));
  oscillator.prepare_conversion();
  const Instant now = oscillator.read_instant();
  for (std::size_t index = 0; index < count; ++index) {
    IncomingPacket packet = batch.get_packet(index, channel);
    if (const auto timestamp = batch.find_timestamp(index, TimestampMode::kSoftware)) {
      packet.receive_time = oscillator.convert_timestamp(*timestamp, PacketDirection::kReceive);
    }
    node.handle_packet(now, packet);
  }
  return count;
}

void UdpPath::receive_timestamps(Node& node) {
  ReceiveBatch& batch = buffers.receive_batch;
  while (const auto count =
             batch.receive_messages(get_send_socket(Channel::kEvent), MSG_ERRQUEUE)) {
    oscillator.prepare_conversion();
    for (std::size_t index = 0; index < count; ++index) {
      const auto* frame_report =
          batch.find_control_message<sock_extended_err>(index, SOL_PACKET, PACKET_TX_TIMESTAMP);
      const auto token = timestamp_table_.take_token(
          frame_report != nullptr
              ? frame_report->ee_data
              : batch.parse_transmit_report(index, TimestampMode::kSoftware).id);
      const auto time = oscillator.convert_timestamp(
          batch.find_timestamp(index, TimestampMode::kSoftware).value(),
          PacketDirection::kTransmit);
      if (token != 0 && time) node.handle_timestamp(token, *time);
    }
  }
}

}  // namespace synctree::bench
