#include "daemon/config/config_digest.hpp"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <map>
#include <nlohmann/json.hpp>

#include "daemon/config/config_reload.hpp"
#include "ptp/wire/link_keys.hpp"
#include "util/toml/toml_reader.hpp"

namespace synctree {
namespace {

constexpr std::size_t kDigestSize = 8;
constexpr std::size_t kFingerprintSize = 4;

/// The text of each scalar, by its dotted path. An array index is a component of the path.
using Entries = std::map<std::string, std::string>;

std::string format_hash(const std::string& text, std::size_t size) {
  const std::vector<unsigned char> bytes(text.begin(), text.end());
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(bytes.data(), bytes.size(), hash.data());
  return fmt::format("{:02x}", fmt::join(hash.begin(), hash.begin() + size, ""));
}

Entries flatten_table(const TomlTable& root) {
  Entries entries;
  for (auto stack = root.list_entries(); !stack.empty();) {
    const auto [path, value] = std::move(stack.back());
    stack.pop_back();
    if (value.is_table()) {
      for (const auto& [key, member] : value.to_table().list_entries())
        stack.emplace_back(fmt::format("{}.{}", path, key), member);
    } else if (value.is_array()) {
      for (std::size_t index = 0; const TomlValue& element : value.to_array())
        stack.emplace_back(fmt::format("{}.{}", path, index++), element);
    } else if (value.is_string()) {
      entries[path] = '"' + value.to_string() + '"';
    } else {
      entries[path] = value.is_boolean() ? fmt::to_string(value.to_boolean())
                                         : fmt::format("{:.17g}", value.to_number());
    }
  }
  return entries;
}

bool is_within(std::string_view path, std::string_view key) {
  return path.starts_with(key) && (path.size() == key.size() || path[key.size()] == '.');
}

std::string hash_entries(const Entries& entries, const auto& includes_path) {
  std::string text;
  for (const auto& [path, value] : entries) {
    if (includes_path(path)) text += fmt::format("{}={}\n", path, value);
  }
  return format_hash(text, kDigestSize);
}

std::string format_key_fingerprints(const SecurityAssociation& association) {
  std::map<std::uint32_t, std::string> fingerprints;
  for (const SecurityKey& key : association.keys) {
    const std::string text = fmt::format("synctree key fingerprint {} {:02x}",
                                         fmt::underlying(key.algorithm), fmt::join(key.secret, ""));
    fingerprints[key.key_id] = format_hash(text, kFingerprintSize);
  }
  if (association.link_keys) {
    for (const LinkKey& key : association.link_keys->keys)
      fingerprints[key.key_id] = key.fingerprint;
  }
  std::vector<std::string> items;
  items.reserve(fingerprints.size());
  for (const auto& [key_id, fingerprint] : fingerprints)
    items.push_back(fmt::format("{}:{}", key_id, fingerprint));
  return fmt::to_string(fmt::join(items, " "));
}

}  // namespace

ConfigDigest compute_config_digest(const TomlTable& root, const NodeConfig& node) {
  Entries entries = flatten_table(root);
  const auto is_file_path = [](std::string_view path) { return is_within(path, "paths"); };
  ConfigDigest result{.paths_digest = hash_entries(entries, is_file_path),
                      .limits_edit_time_ms = node.limits_edit_time_ms};
  std::erase_if(entries, [&](const auto& entry) { return is_file_path(entry.first); });
  entries.erase("limits_edit_time_ms");
  if (const auto& authentication = node.port.authentication) {
    result.keys = format_key_fingerprints(authentication->association);
    entries["authentication.keys"] = '"' + result.keys + '"';
    entries["authentication.allow_mutable"] =
        fmt::to_string(authentication->association.allow_mutable);
    if (const auto& links = authentication->association.link_keys)
      entries["authentication.link_keys"] = '"' + format_hash(links->text, kDigestSize) + '"';
  }
  auto add_keys = [&, index = 0](const std::optional<AuthenticationConfig>& keys) mutable {
    const auto& own_keys = node.port.authentication;
    if (!keys || (own_keys && keys->association == own_keys->association)) return;
    entries[fmt::format("authentication.other_keys.{}", index++)] = fmt::format(
        R"("{} {}")", format_key_fingerprints(keys->association), keys->association.allow_mutable);
  };
  for (const auto& entry : node.port.network_authentication) add_keys(entry.authentication);
  for (const EthernetPortConfig& port : node.ethernet_ports) add_keys(port.authentication);
  static const std::vector<std::string> restart_keys = list_restart_keys();
  result.digest = hash_entries(entries, [](std::string_view /*path*/) { return true; });
  result.restart_digest = hash_entries(entries, [](std::string_view path) {
    return std::ranges::any_of(restart_keys, [&](const auto& key) { return is_within(path, key); });
  });
  result.clients_digest = hash_entries(
      entries, [](std::string_view path) { return is_within(path, "server.allowed_networks"); });
  return result;
}

Json encode_config_digest(const ConfigDigest& digest) {
  return {{"digest", digest.digest},
          {"restart_digest", digest.restart_digest},
          {"clients_digest", digest.clients_digest},
          {"paths_digest", digest.paths_digest},
          {"keys", digest.keys},
          {"limits_edit_time_ms", digest.limits_edit_time_ms}};
}

}  // namespace synctree
