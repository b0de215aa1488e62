// Appends and verifies the AUTHENTICATION TLV, in the layout that linuxptp uses.
#pragma once

#include <openssl/types.h>

#include <array>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "ptp/wire/byte_stream.hpp"
#include "ptp/wire/hmac_sha256.hpp"
#include "ptp/wire/link_key_table.hpp"
#include "ptp/wire/security_association.hpp"

namespace synctree {

/// Throws std::runtime_error if the OpenSSL release `version_number` computes wrong MACs.
void check_openssl_version(std::uint64_t version_number);

/// Not thread-safe: each thread needs its own signer.
class MessageSigner {
 public:
  /// The size of an AUTHENTICATION TLV with the longest integrity check value (ICV).
  static constexpr std::size_t kMaxTlvSize = 42;

  /// Throws std::runtime_error if the active key is missing or OpenSSL rejects a key.
  explicit MessageSigner(const AuthenticationConfig& config);

  /// Returns the size of the TLV that `sign_message` appends.
  [[nodiscard]] std::size_t get_tlv_size();
  /// Appends the TLV to the message in `writer`, and updates its messageLength. Returns false if
  /// the active key is a link key that `peer` cannot have.
  bool sign_message(ByteWriter& writer, const IpAddress& peer = {});
  /// `tlv_value` is `Message::authentication` of the message decoded from `payload`. Returns the ID
  /// of the key that signed it, if the signature is valid.
  [[nodiscard]] std::optional<std::uint32_t> verify_message(std::span<const std::uint8_t> payload,
                                                            std::span<const std::uint8_t> tlv_value,
                                                            const IpAddress& peer = {});
  /// Returns whether only one address can sign with `key_id`.
  [[nodiscard]] bool is_link_key(std::uint32_t key_id);
  void prefetch_keys(std::span<const Endpoint> sources) const;

 private:
  using Mac = std::array<std::uint8_t, 32>;

  struct Key {
    std::uint32_t key_id = 0;
    std::size_t icv_size = 0;
    std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> context;  ///< For CMAC.
    std::optional<HmacSha256> hmac;
    std::unique_ptr<LinkKeyTable> links;  ///< Replaces both.
  };

  [[nodiscard]] static Key load_key(const SecurityKey& key);
  [[nodiscard]] Key* find_key(std::uint32_t key_id);
  /// `hmac` is null for CMAC.
  [[nodiscard]] Mac compute_mac(Key& key, const HmacSha256* hmac,
                                std::span<const std::uint8_t> covered_bytes) const;

  std::uint8_t spp_;
  bool allow_mutable_;
  std::uint32_t active_key_id_;
  std::vector<Key> keys_;
};

}  // namespace synctree
