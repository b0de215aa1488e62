// Answers IEEE 1588 management messages, as linuxptp's pmc sends them. All data sets are read-only.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "node/node_config.hpp"
#include "node/node_status.hpp"

namespace synctree {

/// Returns the encoded response to `payload`. It is empty if `payload` is malformed, is not a
/// management request, or is for another domain or port.
[[nodiscard]] std::vector<std::uint8_t> answer_management_request(
    std::span<const std::uint8_t> payload, const NodeConfig& config, const NodeStatus& status);

}  // namespace synctree
