#include "daemon/identity_check.hpp"

#include <fmt/format.h>

#include <tuple>

#include "core/text_format.hpp"

namespace synctree {
namespace {

const std::string& format_peer_address(const ParentStatus& parent) { return parent.address; }
std::string format_peer_address(const ClientStatus& client) {
  return format_endpoint(client.endpoint);
}

template <typename Peer>
std::optional<std::string> find_duplicate(ClockIdentity own_identity,
                                          const std::vector<Peer>& peers, std::string_view kind) {
  std::vector<std::tuple<ClockIdentity, std::uint16_t, const Peer*>> ports;
  for (const Peer& peer : peers) {
    if (peer.identity.clock_identity == 0) continue;
    ports.emplace_back(peer.identity.clock_identity, peer.identity.port_number, &peer);
  }
  std::ranges::sort(ports);
  const auto format_peer = [&](std::size_t index) {
    return fmt::format("{} {}", kind, format_peer_address(*std::get<const Peer*>(ports[index])));
  };
  for (std::size_t index = 0; index < ports.size(); ++index) {
    const auto& [identity, port_number, peer] = ports[index];
    // The ports of one boundary clock differ in their numbers.
    const bool is_repeated = index > 0 && std::get<0>(ports[index - 1]) == identity &&
                             std::get<1>(ports[index - 1]) == port_number;
    if (!is_repeated && identity != own_identity) continue;
    return fmt::format(
        "{} and {} both have the clock identity {}; if they are two nodes, set clock_identity",
        is_repeated ? format_peer(index - 1) : "this node", format_peer(index),
        format_identity(identity));
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_duplicate_identity(ClockIdentity own_identity,
                                                   const std::vector<ParentStatus>& parents) {
  return find_duplicate(own_identity, parents, "parent");
}

std::optional<std::string> find_duplicate_identity(ClockIdentity own_identity,
                                                   const std::vector<ClientStatus>& clients) {
  return find_duplicate(own_identity, clients, "client");
}

std::optional<std::string> find_duplicate_identity(ClockIdentity own_identity,
                                                   const PortCounters& counters) {
  if (!counters.duplicate_identity_source) return std::nullopt;
  const ClientStatus peer{*counters.duplicate_identity_source, {own_identity}};
  return find_duplicate(own_identity, std::vector{peer}, "peer");
}

}  // namespace synctree
