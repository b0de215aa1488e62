// Keys for the AUTHENTICATION TLV (IEEE 1588-2019 16.14).
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "ptp/wire/network_match.hpp"

namespace synctree {

struct LinkKeys;

enum class MacAlgorithm : std::uint8_t {
  kHmacSha256Truncated,  ///< The first 128 bits of HMAC-SHA-256.
  kHmacSha256,
  kCmacAes128,
  kCmacAes256,
};

struct SecurityKey {
  std::uint32_t key_id = 0;
  MacAlgorithm algorithm = MacAlgorithm::kHmacSha256Truncated;
  std::vector<std::uint8_t> secret;

  friend bool operator==(const SecurityKey&, const SecurityKey&) = default;
};

struct SecurityAssociation {
  std::uint8_t spp = 0;  ///< The security parameters pointer, which names the association.
  /// Leaves correctionField unprotected, so that transparent clocks without keys can update it.
  bool allow_mutable = false;
  std::vector<SecurityKey> keys;              ///< A message signed with any of them is accepted.
  std::shared_ptr<const LinkKeys> link_keys;  ///< Null if all keys are shared.

  friend bool operator==(const SecurityAssociation&, const SecurityAssociation&) = default;
};

struct AuthenticationConfig {
  SecurityAssociation association;
  std::uint32_t active_key_id = 0;  ///< The key of `association` that signs sent messages.
  /// The parents and the allowed clients. A message from elsewhere is dropped before its check.
  std::vector<IpNetwork> peer_networks{{.prefix_length = 0}};
  /// False accepts messages that fail authentication, so that a running tree can get its keys node
  /// by node. It gives no protection. See journal/authentication.md.
  bool enforce = true;

  friend bool operator==(const AuthenticationConfig&, const AuthenticationConfig&) = default;
};

/// Replaces the authentication of a port for some of its peers.
struct NetworkAuthentication {
  std::vector<IpNetwork> networks;
  std::vector<IpNetwork> excluded_networks;
  std::optional<AuthenticationConfig> authentication;  ///< Empty: messages are unsigned.

  [[nodiscard]] bool has_peer(const IpAddress& address) const {
    return contains_address(networks, address) && !contains_address(excluded_networks, address);
  }
};

}  // namespace synctree
