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

/// Each vector is by host index.
struct ConnectedHosts {
  std::vector<Connection> connections;  ///< This host's own is closed.
  std::vector<std::uint32_t> capacities;
};

/// Listens on `hosts[own_index]` until it returns, and tells the others its `capacity`. Throws
/// `InputError` if it cannot listen or a host's identity differs, and `std::runtime_error` if a
/// host is still missing after `timeout`.
[[nodiscard]] ConnectedHosts connect_hosts(const std::vector<HostAddress>& hosts,
                                           HostIndex own_index, const RunIdentity& identity,
                                           std::uint32_t capacity, Duration timeout);

}  // namespace synctree::lab
