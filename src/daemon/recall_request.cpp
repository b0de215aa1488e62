#include "daemon/recall_request.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/text_format.hpp"
#include "daemon/control/control_client.hpp"
#include "linux/network_interface.hpp"
#include "ptp/wire/network_match.hpp"

namespace synctree {

std::vector<ClientContact> read_recalled_clients(const Json& request, const ServerConfig& server) {
  std::vector<ClientContact> clients;
  for (const Json& entry : request.at("clients")) {
    const auto [address_text, local_text, interface_name] = entry.get<std::array<std::string, 3>>();
    const auto address = parse_address(address_text);
    const auto local_address = local_text.empty() ? IpAddress{} : parse_address(local_text);
    if (!address || !local_address)
      throw ControlError("a client must have IP addresses, got " + serialize_json(entry));
    if (!contains_address(server.allowed_networks, *address))
      throw ControlError(fmt::format("client {} is not in server.allowed_networks", address_text));
    clients.push_back({*address, server.event_port, *local_address,
                       interface_name.empty() ? 0 : find_interface_index(interface_name)});
  }
  return clients;
}

}  // namespace synctree
