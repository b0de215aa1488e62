// What the paths that bypass the kernel's IP stack share.
#pragma once

#include <sys/types.h>

#include <span>

#include "core/packet.hpp"

namespace synctree::bench {

/// Writes the frame for `packet` into `buffer`, and returns the used prefix. The frame has the
/// fixed MAC addresses of bench/capacity/testbed.py, and no UDP checksum.
std::span<std::uint8_t> build_frame(const Endpoint& source, const OutgoingPacket& packet,
                                    std::span<std::uint8_t> buffer);

/// Maps a ring of `socket` for the life of the process.
[[nodiscard]] std::uint8_t* map_ring(int socket, std::size_t size, off_t offset);

}  // namespace synctree::bench
