// HMAC-SHA256 (RFC 2104) with the key's two blocks hashed once.
#pragma once

#include <openssl/sha.h>

#include <cstdint>
#include <span>

namespace synctree {

/// OpenSSL 3.0's EVP_MAC allocates two digest contexts for each message, which takes as long as
/// hashing an event message. See journal/fast-path.md.
class HmacSha256 {
 public:
  explicit HmacSha256(std::span<const std::uint8_t> secret);

  /// Computes the MAC of the concatenation of `parts`.
  void compute_mac(std::span<const std::span<const std::uint8_t>> parts,
                   std::span<std::uint8_t, SHA256_DIGEST_LENGTH> mac) const;

 private:
  SHA256_CTX inner_{};
  SHA256_CTX outer_{};
};

}  // namespace synctree
