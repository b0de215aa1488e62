// One pair of sockets that sends and receives for many client addresses.
#pragma once

#include <functional>

#include "linux/udp/packet_buffers.hpp"
#include "linux/udp/port_sockets.hpp"
#include "linux/udp/socket_option.hpp"
#include "load_config.hpp"

namespace synctree::bench {

/// Serves the clients whose index modulo `thread_count` is `thread_index`. Their addresses must be
/// covered by a local route. Construct the instances in the order of `thread_index`.
class LoadSockets final : public PacketSink {
 public:
  using PacketCallback =
      std::function<void(std::uint32_t client_index, const IncomingPacket&, Duration receive_time)>;

  LoadSockets(const LoadConfig& config, std::uint32_t thread_index);

  /// Sets the source address of the following packets.
  void select_client(std::uint32_t client_index) { client_index_ = client_index; }
  void send_packet(const OutgoingPacket& packet) override;
  void flush_packets(Channel channel);
  void receive_packets(Channel channel, const PacketCallback& callback);

 private:
  std::uint32_t first_address_;
  std::uint32_t client_index_ = 0;
  PortSockets sockets_;
  ReceiveBatch receive_batch_;
  std::array<SendBatch, 2> send_batches_;
};

}  // namespace synctree::bench
