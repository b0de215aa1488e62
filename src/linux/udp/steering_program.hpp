// The classic BPF programs that select a worker's socket for each packet.
#pragma once

#include <linux/filter.h>

#include <span>
#include <vector>

#include "core/packet.hpp"

namespace synctree {

/// The program returns 0, the index of the node's worker, for `parent_addresses`, and otherwise a
/// hash of the source address below `worker_count`.
[[nodiscard]] std::vector<sock_filter> build_steering_program(
    std::uint32_t worker_count, std::span<const IpAddress> parent_addresses);

/// The largest UDP payload that a `RequestRing` takes.
inline constexpr std::uint32_t kMaxRawRequestSize = 376;

/// The filter passes the plain Delay_Req for `endpoint` that arrive on `interface_index`, and for
/// which `steering_program` returns `worker_index`.
[[nodiscard]] std::vector<sock_filter> build_ring_filter(
    const Endpoint& endpoint, std::uint32_t interface_index,
    std::span<const sock_filter> steering_program, std::uint32_t worker_index);
/// The filter passes the packets that no ring takes.
[[nodiscard]] std::vector<sock_filter> build_udp_filter(const Endpoint& endpoint);

}  // namespace synctree
