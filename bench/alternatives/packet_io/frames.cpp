#include "frames.hpp"

#include <sys/mman.h>

#include "linux/udp/frame_header.hpp"
#include "linux/udp/socket_address.hpp"
#include "util/file_descriptor.hpp"

namespace synctree::bench {

std::span<std::uint8_t> build_frame(const Endpoint& source, const OutgoingPacket& packet,
                                    std::span<std::uint8_t> buffer) {
  const FrameHeader header{.destination_mac = {2, 0, 0, 0, 0, 1},
                           .source_mac = {2, 0, 0, 0, 0, 2},
                           .source_address = source.address,
                           .destination_address = packet.destination.address,
                           .source_port = get_port(source, packet.channel),
                           .destination_port = get_port(packet.destination, packet.channel)};
  ByteWriter writer(buffer);
  write_frame_header(writer, header, packet.payload.size());
  std::ranges::fill(writer.get_written_bytes().last<sizeof(std::uint16_t)>(), 0);  // UDP checksum.
  writer.write_bytes(packet.payload);
  return writer.get_written_bytes();
}

std::uint8_t* map_ring(int socket, std::size_t size, off_t offset) {
  void* const ring = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, socket, offset);
  if (ring == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  return static_cast<std::uint8_t*>(ring);
}

}  // namespace synctree::bench
