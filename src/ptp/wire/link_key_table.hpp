// Selects the key of a link by the peer's address, and derives the keys of a server's clients.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>
#include <vector>

#include "core/endpoint_hash.hpp"
#include "ptp/wire/hmac_sha256.hpp"
#include "ptp/wire/link_keys.hpp"
#include "ptp/wire/network_match.hpp"

namespace synctree {

using DerivedSecret = std::array<std::uint8_t, SHA256_DIGEST_LENGTH>;

/// The keys of one key ID, for one thread.
class LinkKeyTable {
 public:
  /// More entries clear the cache, whose keys are then derived again.
  static constexpr std::size_t kMaxCachedCount = 131'072;

  /// `key` is a member of `keys`. Throws std::runtime_error if OpenSSL lacks HKDF.
  LinkKeyTable(std::shared_ptr<const LinkKeys> keys, const LinkKey& key);

  /// Returns the key that signs messages to `peer`, or null. It is valid until the next call.
  [[nodiscard]] const HmacSha256* find_signing_key(const IpAddress& peer);

  /// Returns whether `is_valid` accepts a key of `peer`. Two relays that are each other's client
  /// have two. It derives at most one key, and caches that only if `is_valid` accepts it.
  [[nodiscard]] bool matches_key(const IpAddress& peer, const auto& is_valid) {
    if (const HmacSha256* key = find_peer_key(peer); key != nullptr && is_valid(*key)) return true;
    if (!can_derive_key(peer)) return false;
    if (const Entry& entry = find_slot(peer); entry.is_used()) return is_valid(entry.key);
    const HmacSha256 key(derive_client_secret(peer));
    if (!is_valid(key)) return false;
    cache_client_key(peer, key);
    return true;
  }

  /// Requires `LinkKey::server_secret`. It is HKDF-Expand with SHA-256 (RFC 5869), whose info is
  /// "synctree client", the 16 octets of `client`, and the 4 of its generation.
  [[nodiscard]] DerivedSecret derive_client_secret(const IpAddress& client);
  /// Loads the entries of `sources` in one loop, so that their cache misses overlap.
  void prefetch_keys(std::span<const Endpoint> sources) const;
  [[nodiscard]] std::uint64_t get_derivation_count() const { return derivation_count_; }

 private:
  struct Entry {
    IpAddress address{};  ///< Unspecified in an unused slot.
    HmacSha256 key;

    [[nodiscard]] bool is_used() const { return to_address_number(address) != 0; }
  };

  [[nodiscard]] bool can_derive_key(const IpAddress& client) const {
    return context_ && to_address_number(client) != 0;
  }
  [[nodiscard]] std::size_t compute_slot_index(const IpAddress& client) const {
    return hash_({client}) & (client_keys_.size() - 1);
  }
  /// Returns the entry of `client`, or the unused slot for it.
  [[nodiscard]] Entry& find_slot(const IpAddress& client);
  [[nodiscard]] const HmacSha256* find_peer_key(const IpAddress& peer) const;
  const HmacSha256& cache_client_key(const IpAddress& client, const HmacSha256& key);

  std::shared_ptr<const LinkKeys> keys_;
  std::vector<Entry> peer_keys_;
  std::unique_ptr<EVP_KDF_CTX, void (*)(EVP_KDF_CTX*)> context_;  ///< Null without a secret.
  EndpointHash hash_;
  /// Open addressing, so that a prefetch needs no earlier load. The size is a power of two, and at
  /// least twice `client_count_`. See journal/derived-keys.md.
  std::vector<Entry> client_keys_;
  std::size_t client_count_ = 0;
  std::uint64_t derivation_count_ = 0;
};

}  // namespace synctree
