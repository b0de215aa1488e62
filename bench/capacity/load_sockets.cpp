#include "load_sockets.hpp"

#include <linux/net_tstamp.h>

namespace synctree::bench {

LoadSockets::LoadSockets(const LoadConfig& config, std::uint32_t thread_index)
    : first_address_(config.first_address),
      sockets_({.bind_endpoint = {kIpv4AnyAddress, config.server.event_port},
                .worker_count = config.thread_count},
               Role::kRelay, thread_index) {
  const int receive_flags = SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE;
  for (const Channel channel : {Channel::kEvent, Channel::kGeneral}) {
    const int socket = sockets_.get_descriptor(channel);
    set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMPING, receive_flags, "SO_TIMESTAMPING");
    set_socket_option(socket, SOL_IP, IP_PKTINFO, 1, "IP_PKTINFO");
  }
  if (config.thread_count > 1 && thread_index == config.thread_count - 1) {
    constexpr auto kDestinationOffset = static_cast<std::uint32_t>(SKF_NET_OFF + 16);
    sockets_.attach_steering_program({BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kDestinationOffset),
                                      BPF_STMT(BPF_ALU | BPF_SUB | BPF_K, first_address_),
                                      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, config.thread_count),
                                      BPF_STMT(BPF_RET | BPF_A, 0)});
  }
}

void LoadSockets::send_packet(const OutgoingPacket& packet) {
  SendBatch& batch = send_batches_.at(static_cast<std::size_t>(packet.channel));
  if (batch.is_full()) flush_packets(packet.channel);
  const SocketAddress source{
      .ipv4 = {.sin_family = AF_INET, .sin_addr = {htonl(first_address_ + client_index_)}}};
  batch.append_message(SocketAddress::create(AF_INET, packet.destination, packet.channel),
                       packet.payload, 0, 0, LocalAddress{source.get_ip_address()});
}

void LoadSockets::flush_packets(Channel channel) {
  SendBatch& batch = send_batches_.at(static_cast<std::size_t>(channel));
  for (std::size_t index = 0; index < batch.size();) {
    index +=
        check_system_call(batch.send_messages(sockets_.get_descriptor(channel), index), "sendmmsg");
  }
  batch.clear();
}

void LoadSockets::receive_packets(Channel channel, const PacketCallback& callback) {
  for (std::size_t count = kBatchCapacity; count == kBatchCapacity;) {
    count = receive_batch_.receive_messages(sockets_.get_descriptor(channel));
    for (std::size_t index = 0; index < count; ++index) {
      const auto* destination =
          receive_batch_.find_control_message<in_pktinfo>(index, SOL_IP, IP_PKTINFO);
      const auto receive_time = receive_batch_.find_timestamp(index, TimestampMode::kSoftware);
      if (destination == nullptr || !receive_time) continue;
      callback(ntohl(destination->ipi_addr.s_addr) - first_address_,
               receive_batch_.get_packet(index, channel), *receive_time);
    }
  }
}

}  // namespace synctree::bench
