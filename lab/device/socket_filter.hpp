// The classic BPF program of a simulated packet socket.
#pragma once

#include <linux/filter.h>
#include <linux/if_packet.h>

#include <cstdint>
#include <span>

namespace synctree::lab {

/// Returns whether `program` has only loads, masks, comparisons and returns of constants.
[[nodiscard]] bool is_supported_filter(std::span<const sock_filter> program);

/// Returns whether `program`, which must be supported, passes `packet`. An empty one passes all.
/// `source` has the values of the ancillary loads.
[[nodiscard]] bool passes_filter(std::span<const sock_filter> program,
                                 std::span<const std::uint8_t> packet, const sockaddr_ll& source);

}  // namespace synctree::lab
