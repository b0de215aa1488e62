#include "linux/udp/packet_ring.hpp"

#include <netinet/in.h>
#include <sys/mman.h>

#include "linux/network_interface.hpp"
#include "linux/udp/socket_option.hpp"

namespace synctree {

FileDescriptor create_packet_socket() {
  return FileDescriptor(check_system_call(
      ::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
      "cannot create an AF_PACKET socket for raw_frames or raw_requests (needs CAP_NET_RAW)"));
}

sockaddr_ll bind_packet_socket(int socket, const std::string& interface_name,
                               std::uint16_t ether_type) {
  sockaddr_ll link{AF_PACKET, htons(ether_type),
                   static_cast<int>(find_interface_index(interface_name))};
  auto* const address = reinterpret_cast<sockaddr*>(&link);
  socklen_t address_size = sizeof(link);
  check_system_call(::bind(socket, address, address_size), "cannot bind AF_PACKET");
  check_system_call(::getsockname(socket, address, &address_size), "getsockname");
  return link;
}

PacketRing::PacketRing(int socket, int option, unsigned slot_size, unsigned slot_count)
    : slot_size_(slot_size) {
  constexpr unsigned kBlockSize = 65'536;  // A multiple of every page size.
  const unsigned size = slot_size * slot_count;
  set_socket_option(socket, SOL_PACKET, PACKET_VERSION, TPACKET_V2, "PACKET_VERSION");
  set_socket_option(socket, SOL_PACKET, option,
                    tpacket_req{kBlockSize, size / kBlockSize, slot_size, slot_count},
                    "cannot create an AF_PACKET ring");
  void* const memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, socket, 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "cannot map an AF_PACKET ring");
  memory_ = {static_cast<std::uint8_t*>(memory), size};
}

PacketRing::~PacketRing() { ::munmap(memory_.data(), memory_.size()); }

}  // namespace synctree
