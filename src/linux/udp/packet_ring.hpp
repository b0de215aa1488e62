// AF_PACKET sockets, and the rings of frames that they share with the kernel.
#pragma once

#include <linux/if_packet.h>

#include <atomic>
#include <span>

#include "linux/udp/shared_mapping.hpp"

namespace synctree {

/// Throws std::system_error without CAP_NET_RAW.
[[nodiscard]] FileDescriptor create_packet_socket();

/// A TPACKET_V2 transmit ring. Each `index` counts from the first slot that `advance` has not
/// passed.
class PacketRing {
 public:
  /// Both sizes are powers of two.
  PacketRing(int socket, unsigned slot_size, unsigned slot_count);

  [[nodiscard]] std::span<std::uint8_t> get_slot(std::size_t index) const {
    const auto bytes = memory_.get_bytes();
    return bytes.subspan((first_index_ + index) * slot_size_ & (bytes.size() - 1), slot_size_);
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
  SharedMapping memory_;
  std::size_t slot_size_;
  std::size_t first_index_ = 0;
};

}  // namespace synctree
