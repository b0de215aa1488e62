// AF_PACKET sockets, and the rings of frames that they share with the kernel.
#pragma once

#include <linux/if_packet.h>

#include <atomic>
#include <span>
#include <string>

#include "util/file_descriptor.hpp"

namespace synctree {

/// Throws std::system_error without CAP_NET_RAW.
[[nodiscard]] FileDescriptor create_packet_socket();
/// `socket` then receives the frames of `ether_type`, or none if that is 0. Returns its address.
sockaddr_ll bind_packet_socket(int socket, const std::string& interface_name,
                               std::uint16_t ether_type);

/// A TPACKET_V2 ring. Each `index` counts from the first slot that `advance` has not passed.
class PacketRing {
 public:
  /// `option` is PACKET_RX_RING or PACKET_TX_RING. Both sizes are powers of two.
  PacketRing(int socket, int option, unsigned slot_size, unsigned slot_count);
  PacketRing(const PacketRing&) = delete;
  PacketRing& operator=(const PacketRing&) = delete;
  ~PacketRing();

  [[nodiscard]] std::span<std::uint8_t> get_slot(std::size_t index) const {
    return memory_.subspan((first_index_ + index) * slot_size_ & (memory_.size() - 1), slot_size_);
  }
  [[nodiscard]] tpacket2_hdr& get_header(std::size_t index) const {
    return *reinterpret_cast<tpacket2_hdr*>(get_slot(index).data());
  }
  [[nodiscard]] std::uint32_t load_status(std::size_t index) const {
    return std::atomic_ref(get_header(index).tp_status).load(std::memory_order_acquire);
  }
  void store_status(std::size_t index, std::uint32_t status) const {
    std::atomic_ref(get_header(index).tp_status).store(status, std::memory_order_release);
  }
  void advance(std::size_t count) { first_index_ += count; }

 private:
  std::span<std::uint8_t> memory_;
  std::size_t slot_size_;
  std::size_t first_index_ = 0;
};

}  // namespace synctree
