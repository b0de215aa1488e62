// HMAC-SHA256 (RFC 2104) with the key's two blocks hashed once.
#pragma once

#include <openssl/sha.h>

#include <array>
#include <cstdint>
#include <span>

namespace synctree {

/// OpenSSL 3.0's EVP_MAC allocates two digest contexts for each message, which takes as long as
/// hashing an event message. See journal/fast-path.md.
class HmacSha256 {
 public:
  HmacSha256() = default;
  explicit HmacSha256(std::span<const std::uint8_t> secret);

  /// Computes the MAC of the concatenation of `parts`.
  void compute_mac(std::span<const std::span<const std::uint8_t>> parts,
                   std::span<std::uint8_t, SHA256_DIGEST_LENGTH> mac) const;

 private:
  /// The hash after one block. A server has two for each client, so they share a cache line.
  using State = std::array<SHA_LONG, SHA256_DIGEST_LENGTH / sizeof(SHA_LONG)>;

  [[nodiscard]] static State hash_key_block(std::span<const std::uint8_t> secret, std::uint8_t pad);
  static void restore_state(const State& state, SHA256_CTX& context);

  State inner_{};
  State outer_{};
};

}  // namespace synctree
