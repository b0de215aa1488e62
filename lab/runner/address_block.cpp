#include "lab/runner/address_block.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

namespace synctree::lab {

AddressBlock::AddressBlock(std::size_t node_count) {
  constexpr std::uint32_t kFirstNetwork = 0x7F100000;
  constexpr std::uint32_t kLastNetwork = 0x7F7F0000;
  constexpr std::uint32_t kNetworkSize = 0x10000;
  constexpr std::uint16_t kReservationPort = 25'999;
  for (std::uint32_t network = kFirstNetwork; network <= kLastNetwork; network += kNetworkSize) {
    const sockaddr_in address{AF_INET, htons(kReservationPort), {htonl(network)}};
    FileDescriptor socket(check_system_call(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0),
                                            "cannot create a UDP socket"));
    if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) {
      sockets_.clear();
      continue;
    }
    if (sockets_.empty()) plan_.first_address = network + 1;
    sockets_.push_back(std::move(socket));
    if (sockets_.size() * kNetworkSize > node_count) return;
  }
  check_system_call(-1, "cannot reserve loopback networks from 127.16.0.0 to 127.127.0.0");
}

}  // namespace synctree::lab
