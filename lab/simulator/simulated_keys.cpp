#include "lab/simulator/simulated_keys.hpp"

#include <algorithm>

#include "ptp/wire/link_key_table.hpp"

namespace synctree::lab {
namespace {

/// The secrets only have to differ, so they consist of addresses.
std::vector<std::uint8_t> join_addresses(const IpAddress& first, const IpAddress& second) {
  std::vector<std::uint8_t> secret(first.size() + second.size());
  std::ranges::copy(second, std::ranges::copy(first, secret.begin()).out);
  return secret;
}

}  // namespace

void use_link_keys(const IpAddress& address, NodeConfig& config) {
  if (!config.port.authentication) return;
  AuthenticationConfig& authentication = *config.port.authentication;
  const auto links = std::make_shared<LinkKeys>();
  LinkKey key{.key_id = authentication.active_key_id};
  if (config.role != Role::kRadio) key.server_secret = join_addresses(address, address);
  for (const ParentConfig& parent : config.parents) {
    const IpAddress& server = parent.endpoint.address;
    const DerivedSecret secret =
        LinkKeyTable(links, {.server_secret = join_addresses(server, server)})
            .derive_client_secret(address);
    key.peer_secrets[server].assign(secret.begin(), secret.end());
  }
  for (const NeighborConfig& neighbor : config.neighbors) {
    const IpAddress& peer = neighbor.endpoint.address;
    key.peer_secrets[peer] = join_addresses(std::min(address, peer), std::max(address, peer));
  }
  links->keys = {key};
  authentication.association.keys.clear();
  authentication.association.link_keys = links;
}

}  // namespace synctree::lab
