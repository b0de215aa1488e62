#include "linux/udp/packet_ring.hpp"

#include "linux/udp/socket_option.hpp"

namespace synctree {
namespace {

SharedMapping create_ring(int socket, unsigned slot_size, unsigned slot_count) {
  constexpr unsigned kBlockSize = 65'536;  // A multiple of every page size.
  const unsigned size = slot_size * slot_count;
  set_socket_option(socket, SOL_PACKET, PACKET_VERSION, TPACKET_V2, "PACKET_VERSION");
  set_socket_option(socket, SOL_PACKET, PACKET_TX_RING,
                    tpacket_req{kBlockSize, size / kBlockSize, slot_size, slot_count},
                    "cannot create an AF_PACKET ring");
  return {socket, size};
}

}  // namespace

FileDescriptor create_packet_socket() {
  return FileDescriptor(
      check_system_call(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                        "cannot create an AF_PACKET socket (needs CAP_NET_RAW)"));
}

PacketRing::PacketRing(int socket, unsigned slot_size, unsigned slot_count)
    : memory_(create_ring(socket, slot_size, slot_count)), slot_size_(slot_size) {}

}  // namespace synctree
