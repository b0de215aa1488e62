// Connects every pair of hosts, and checks that all run the same thing.
#pragma once

#include <array>
#include <string_view>

#include "core/time.hpp"
#include "lab/hosts/connection.hpp"
#include "lab/hosts/host_list.hpp"

namespace synctree::lab {

using Digest = std::array<std::uint8_t, 32>;

/// Returns SHA-256.
[[nodiscard]] Digest compute_digest(std::string_view bytes);

/// What must be equal on all hosts.
struct RunIdentity {
  Digest build;
  Digest scenario;
  Digest options;
};

/// Listens on `hosts[own_index]` until it returns the connections, by host index. Its own is
/// closed. Throws `InputError` if it cannot listen or a host's identity differs, and
/// `std::runtime_error` if a host is still missing after `timeout`.
[[nodiscard]] std::vector<Connection> connect_hosts(const std::vector<HostAddress>& hosts,
                                                    HostIndex own_index,
                                                    const RunIdentity& identity, Duration timeout);

}  // namespace synctree::lab
