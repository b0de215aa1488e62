// Finds nodes that share a clock identity.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "node/node_status.hpp"

namespace synctree {

/// Each returns a message that names an identity and two of its holders: peers, or a peer and the
/// node itself. A parent that is also a client is no duplicate, so the lists are checked apart.
[[nodiscard]] std::optional<std::string> find_duplicate_identity(
    ClockIdentity own_identity, const std::vector<ParentStatus>& parents);
[[nodiscard]] std::optional<std::string> find_duplicate_identity(
    ClockIdentity own_identity, const std::vector<ClientStatus>& clients);
[[nodiscard]] std::optional<std::string> find_duplicate_identity(ClockIdentity own_identity,
                                                                 const PortCounters& counters);

}  // namespace synctree
