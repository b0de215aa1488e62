// Link keys for tests and benchmarks.
#pragma once

#include "ptp/wire/link_key_table.hpp"
#include "ptp/wire/security_association.hpp"

namespace synctree::samples {

inline std::vector<std::uint8_t> derive_client_secret(const LinkKey& key, const IpAddress& client) {
  const DerivedSecret secret =
      LinkKeyTable(std::make_shared<LinkKeys>(), key).derive_client_secret(client);
  return {secret.begin(), secret.end()};
}

/// The first key is active.
inline AuthenticationConfig make_link_authentication(const LinkKeys& keys) {
  return {{.link_keys = std::make_shared<LinkKeys>(keys)}, keys.keys.at(0).key_id};
}

}  // namespace synctree::samples
