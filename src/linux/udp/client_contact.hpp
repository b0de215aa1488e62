// What a later process needs to reach a client.
#pragma once

#include <vector>

#include "core/packet.hpp"

namespace synctree {

struct ClientStatus;
class LocalAddressTable;

struct ClientContact {
  IpAddress address{};
  std::uint16_t event_port = 0;
  IpAddress local_address{};  ///< Zero if the sockets have only one.
  std::uint32_t interface_index = 0;
  bool is_standard = true;

  friend auto operator<=>(const ClientContact&, const ClientContact&) = default;
};

/// Appends `clients`, whose endpoints refer to `local_addresses`.
void append_contacts(const std::vector<ClientStatus>& clients,
                     const LocalAddressTable& local_addresses,
                     std::vector<ClientContact>& contacts);
/// Empty if the interface of `contact` is no longer configured.
[[nodiscard]] std::optional<Endpoint> resolve_contact(const ClientContact& contact,
                                                      LocalAddressTable& local_addresses);

}  // namespace synctree
