#include "linux/udp/client_contact.hpp"

#include "linux/udp/local_address_table.hpp"
#include "ptp/responder/server.hpp"

namespace synctree {

void append_contacts(const std::vector<ClientStatus>& clients,
                     const LocalAddressTable& local_addresses,
                     std::vector<ClientContact>& contacts) {
  for (const ClientStatus& client : clients) {
    const Endpoint& endpoint = client.endpoint;
    contacts.push_back({endpoint.address, endpoint.event_port,
                        local_addresses.find_origin(endpoint).value_or(LocalAddress{}).address,
                        endpoint.interface_index, !client.session});
  }
}

std::optional<Endpoint> resolve_contact(const ClientContact& contact,
                                        LocalAddressTable& local_addresses) {
  Endpoint endpoint{.address = contact.address,
                    .event_port = contact.event_port,
                    .interface_index = contact.interface_index};
  if (contact.local_address != IpAddress{} &&
      !local_addresses.record_arrival({contact.local_address, contact.interface_index}, endpoint)) {
    return std::nullopt;
  }
  return endpoint;
}

}  // namespace synctree
