// Keys that only the two ends of a link have. See docs/security.md and journal/derived-keys.md.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "core/packet.hpp"

namespace synctree {

/// What one node holds under one key ID. Each MAC is HMAC-SHA-256, truncated to 128 bits.
struct LinkKey {
  std::uint32_t key_id = 0;
  /// Public, and equal on all nodes whose keys with this ID match. Eight hexadecimal digits.
  std::string fingerprint;
  std::vector<std::uint8_t> server_secret;  ///< Derives the clients' keys. Empty on a radio.
  std::map<IpAddress, std::vector<std::uint8_t>> peer_secrets;
};

struct LinkKeys {
  std::vector<LinkKey> keys;
  /// An input of the derivation, 0 by default. Raising it revokes the keys of that address.
  std::map<IpAddress, std::uint32_t> client_generations;
  /// Identifies the latest of those revocations to synctree-fleet. The daemon only exports it.
  std::uint32_t revocation_id = 0;
  std::uint32_t active_key_id = 0;  ///< A member of `keys`, or a shared key of the association.
  std::string text;                 ///< The section's tokens, for the configuration's digest.
};

}  // namespace synctree
