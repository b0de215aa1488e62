// Identifies a configuration by its keys and values, whatever its comments, order and layout.
// synctree-fleet computes the same digests from a plan, see fleet/synctree_fleet/config_digest.py.
#pragma once

#include <cstdint>
#include <string>

#include "util/json.hpp"

namespace synctree {

class TomlTable;
struct NodeConfig;

/// Each digest is 16 hexadecimal digits.
struct ConfigDigest {
  /// Covers the key file and every key except `[paths]` and `limits_edit_time_ms`.
  std::string digest;
  std::string restart_digest;  ///< The part of it that a reload cannot change.
  std::string clients_digest;  ///< `server.allowed_networks`.
  std::string paths_digest;
  std::string keys;  ///< "ID:FINGERPRINT" of each accepted key, by ID, separated by spaces.
  std::int64_t limits_edit_time_ms = 0;
};

/// `node` is the result of parsing `root`. Call it after `reject_unknown_keys`.
[[nodiscard]] ConfigDigest compute_config_digest(const TomlTable& root, const NodeConfig& node);
[[nodiscard]] Json encode_config_digest(const ConfigDigest& digest);

}  // namespace synctree
