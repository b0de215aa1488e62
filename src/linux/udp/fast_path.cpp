#include "linux/udp/fast_path.hpp"

#include <fmt/format.h>
#include <net/if_arp.h>

#include "linux/network_interface.hpp"

namespace synctree {
namespace {

bool is_loopback_address(const IpAddress& address) {
  return get_address_family(address) == AF_INET
             ? address[kIpv4MappedPrefix.size()] == IN_LOOPBACKNET
             : address == std::bit_cast<IpAddress>(in6addr_loopback);
}

}  // namespace

FastPath::FastPath(const RuntimeConfig& config) : filter_(config) {
  for (std::uint32_t index = 0; index < config.worker_count; ++index)
    workers_.emplace_back(config, filter_, index);
}

std::optional<std::string> find_fast_path_obstacle(const RuntimeConfig& config) {
  if (config.interface_name.empty()) return "network.interface is not set";
  if (!config.extra_interface_names.empty()) return "network.extra_interfaces is set";
  const bool allows_loopback = config.fast_path == FastPathMode::kRequired;
  if (!allows_loopback && is_loopback_address(config.bind_endpoint.address))
    return "network.address is a loopback address";
  const int link_type = find_link_type(config.interface_name);
  if (link_type == ARPHRD_ETHER || (allows_loopback && link_type == ARPHRD_LOOPBACK))
    return std::nullopt;
  return fmt::format("{:?} is not an Ethernet interface", config.interface_name);
}

}  // namespace synctree
