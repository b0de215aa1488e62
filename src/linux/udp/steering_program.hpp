// The classic BPF program that selects a worker's socket for each packet.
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

}  // namespace synctree
