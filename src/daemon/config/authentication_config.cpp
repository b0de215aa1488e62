#include "daemon/config/authentication_config.hpp"

#include <fmt/format.h>

#include <map>

#include "core/text_format.hpp"
#include "daemon/config/address_values.hpp"
#include "daemon/config/sa_file.hpp"
#include "ptp/wire/link_keys.hpp"
#include "util/toml/toml_reader.hpp"

namespace synctree {
namespace {

constexpr std::size_t kMaxKeyFileSize = std::size_t{4} << 20;
/// Each packet is compared with all of them.
constexpr std::size_t kMaxNetworkTableCount = 16;

class KeyFile {
 public:
  explicit KeyFile(std::string path) : path_(std::move(path)) {
    if (path_.empty()) return;
    reject_special_file(path_);
    associations_ = parse_sa_file(read_input_file(path_, kMaxKeyFileSize), path_);
    check_sa_file_mode(path_);
    if (associations_.empty())
      throw InputError(path_ + ": the file has no [security_association] line");
  }

  [[nodiscard]] AuthenticationConfig select_keys(const TomlTable& table) const {
    const auto spp = table.get_value("spp").to_integer<std::uint8_t>();
    const auto key_id = table.get_value("active_key_id").to_integer<std::uint32_t>();
    if (path_.empty()) table.throw_error("spp", "requires authentication.sa_file");
    const auto association = std::ranges::find_if(associations_, [&](const auto& candidate) {
      return candidate.spp == spp && !candidate.link_keys;
    });
    if (association == associations_.end()) {
      table.throw_error("spp", fmt::format("must name an association in {}, got {}", path_, spp));
    }
    if (std::ranges::count(association->keys, key_id, &SecurityKey::key_id) == 0) {
      table.throw_error("active_key_id",
                        fmt::format("must name a key of spp {} in {}, got {}", spp, path_, key_id));
    }
    return {.association = *association,
            .active_key_id = key_id,
            .enforce = table.get_boolean("enforce", true)};
  }

  /// The file's [link_association] replaces the shared key that `table` selects.
  [[nodiscard]] AuthenticationConfig select_node_keys(const TomlTable& table) const {
    const auto association = std::ranges::find_if(
        associations_, [](const auto& candidate) { return candidate.link_keys != nullptr; });
    if (association == associations_.end()) return select_keys(table);
    std::ignore = table.get_integer("spp", std::uint8_t{0});
    std::ignore = table.get_integer("active_key_id", std::uint32_t{0});
    return {.association = *association,
            .active_key_id = association->link_keys->active_key_id,
            .enforce = table.get_boolean("enforce", true)};
  }

  /// `value` is false, or a table that selects keys.
  [[nodiscard]] std::optional<AuthenticationConfig> read_choice(const TomlValue& value) const {
    if (value.is_table()) return select_keys(value.to_table());
    if (!value.is_boolean() || value.to_boolean())
      value.throw_error("must be false, or a table with spp and active_key_id");
    return std::nullopt;
  }

 private:
  std::string path_;
  std::vector<SecurityAssociation> associations_;
};

void read_port_keys(const TomlTable& root, const KeyFile& keys, NodeConfig& node) {
  const auto values = root.get_array("ethernet_port");
  for (std::size_t index = 0; index < values.size(); ++index) {
    EthernetPortConfig& port = node.ethernet_ports[index];
    const TomlTable table = values[index].to_table();
    if (const auto value = table.find_value("authentication")) {
      port.authentication = keys.read_choice(*value);
    } else if (node.port.authentication && port.role == EthernetRole::kClient) {
      table.throw_error("authentication",
                        "is required on a client port of a node with [authentication]: a table "
                        "with spp and active_key_id, or false to accept unsigned time");
    }
  }
}

/// A parent precedes the networks, so a table for clients never changes how it is authenticated.
void read_peer_keys(const TomlTable& root, const KeyFile& keys, NodeConfig& node) {
  std::vector<NetworkAuthentication>& entries = node.port.network_authentication;
  std::vector<IpNetwork> default_parents;
  std::map<IpAddress, std::optional<AuthenticationConfig>> parent_keys;
  for (std::size_t index = 0; const TomlValue& parent : root.get_array("parent")) {
    const IpAddress& address = node.parents[index++].endpoint.address;
    const auto value = parent.to_table().find_value("authentication");
    const auto choice = value ? keys.read_choice(*value) : node.port.authentication;
    // A packet's address alone selects its keys.
    if (parent_keys.try_emplace(address, choice).first->second != choice) {
      parent.to_table().throw_error("authentication",
                                    "must be the same on all parents with this address");
    }
    if (value) {
      entries.push_back({.networks = {{address}}, .authentication = choice});
    } else {
      default_parents.push_back({address});
    }
  }
  const TomlTable table = root.get_table("authentication");
  const auto network_values = table.get_array("network");
  if (network_values.size() > kMaxNetworkTableCount) {
    table.throw_error("network", fmt::format("must have at most {} tables, got {}",
                                             kMaxNetworkTableCount, network_values.size()));
  }
  for (const TomlValue& value : network_values) {
    NetworkAuthentication& entry = entries.emplace_back();
    for (const TomlValue& network : value.to_table().get_value("clients").to_array())
      entry.networks.push_back(to_network(network));
    entry.excluded_networks = default_parents;
    entry.authentication = keys.read_choice(value.to_table().get_value("authentication"));
  }
}

/// Rejects the key file of another node, with which this one could sign nothing.
void check_link_keys(const TomlTable& table, const NodeConfig& node) {
  if (!node.port.authentication || !node.port.authentication->association.link_keys) return;
  const LinkKeys& links = *node.port.authentication->association.link_keys;
  std::vector<IpAddress> addresses;
  for (const ParentConfig& parent : node.parents) {
    if (!parent.ethernet) addresses.push_back(parent.endpoint.address);
  }
  for (const NeighborConfig& neighbor : node.neighbors)
    addresses.push_back(neighbor.endpoint.address);
  for (const LinkKey& key : links.keys) {
    if (node.role != Role::kRadio && key.server_secret.empty()) {
      table.throw_error("sa_file",
                        fmt::format("must have a server line for link_key {}", key.key_id));
    }
    for (const IpAddress& address : addresses) {
      if (key.peer_secrets.contains(address) ||
          &node.port.select_authentication(address) != &node.port.authentication) {
        continue;
      }
      table.throw_error("sa_file", fmt::format("must have a peer line for {} in link_key {}",
                                               format_address(address), key.key_id));
    }
  }
}

}  // namespace

void read_authentication(const TomlTable& root, const std::string& key_path, NodeConfig& node) {
  const TomlTable table = root.get_table("authentication");
  const bool has_table = root.find_value("authentication").has_value();
  if (has_table && key_path.empty()) table.throw_error("sa_file", "is required");
  const KeyFile keys(key_path);
  if (has_table) node.port.authentication = keys.select_node_keys(table);
  read_port_keys(root, keys, node);
  read_peer_keys(root, keys, node);
  check_link_keys(table, node);

  std::vector<IpNetwork> peer_networks = node.server.allowed_networks;
  for (const ParentConfig& parent : node.parents) {
    if (!parent.ethernet) peer_networks.push_back({parent.endpoint.address});
  }
  for (const NeighborConfig& neighbor : node.neighbors)
    peer_networks.push_back({neighbor.endpoint.address});
  if (node.port.authentication) node.port.authentication->peer_networks = peer_networks;
  for (NetworkAuthentication& entry : node.port.network_authentication) {
    if (entry.authentication) entry.authentication->peer_networks = peer_networks;
  }
}

}  // namespace synctree
