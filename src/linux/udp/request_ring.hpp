// Receives a server's Delay_Req from an AF_PACKET ring, with no system call.
#pragma once

#include <linux/filter.h>

#include "linux/udp/packet_buffers.hpp"
#include "linux/udp/packet_ring.hpp"

namespace synctree {

/// Takes each Delay_Req for the event port that fits a slot and has no IP option or extension
/// header, before the input firewall, except one in `kFilteredRequestPeriod`. It has the accessors
/// of `ReceiveBatch`.
class RequestRing {
 public:
  /// Makes the UDP socket `event_socket` drop its copies of those requests.
  RequestRing(const RuntimeConfig& config, std::uint32_t worker_index, int event_socket);

  /// Takes only the requests for which `program` returns this worker's index.
  void attach_steering_program(std::span<const sock_filter> program);
  /// Call periodically. The kernel unbinds the socket when its interface leaves the namespace.
  void restore_binding();
  /// Releases the previous batch, and returns the size of the next.
  std::size_t receive_requests();

  /// The payload is empty if a length or a checksum is wrong.
  [[nodiscard]] IncomingPacket get_packet(std::size_t index, Channel /*channel*/) const {
    return packets_[index];
  }
  [[nodiscard]] std::optional<Duration> find_timestamp(std::size_t index, TimestampMode mode) const;
  [[nodiscard]] static std::optional<LocalAddress> find_local_address(std::size_t /*index*/) {
    return std::nullopt;
  }

 private:
  [[nodiscard]] IncomingPacket parse_slot(std::size_t index) const;

  Endpoint endpoint_;
  std::uint32_t interface_index_;
  std::uint32_t worker_index_;
  FileDescriptor socket_;
  PacketRing ring_;
  sockaddr_ll link_{};
  std::size_t size_ = 0;
  std::array<IncomingPacket, kBatchCapacity> packets_;
};

}  // namespace synctree
