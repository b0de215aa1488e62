// Only this interface has a digest state that can be copied without allocation.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "ptp/wire/hmac_sha256.hpp"

#include <openssl/crypto.h>

#include <algorithm>
#include <array>

namespace synctree {

HmacSha256::State HmacSha256::hash_key_block(std::span<const std::uint8_t> secret,
                                             std::uint8_t pad) {
  std::array<std::uint8_t, SHA256_CBLOCK> block{};
  if (secret.size() > block.size()) {
    SHA256(secret.data(), secret.size(), block.data());
  } else {
    std::ranges::copy(secret, block.begin());
  }
  for (std::uint8_t& octet : block) octet ^= pad;
  SHA256_CTX state;
  SHA256_Init(&state);
  SHA256_Update(&state, block.data(), block.size());
  OPENSSL_cleanse(block.data(), block.size());
  return std::to_array(state.h);
}

void HmacSha256::restore_state(const State& state, SHA256_CTX& context) {
  std::ranges::copy(state, std::begin(context.h));
  context.Nl = 8 * SHA256_CBLOCK;
  context.Nh = context.num = 0;
  context.md_len = SHA256_DIGEST_LENGTH;
}

HmacSha256::HmacSha256(std::span<const std::uint8_t> secret)
    : inner_(hash_key_block(secret, 0x36)), outer_(hash_key_block(secret, 0x5C)) {}

void HmacSha256::compute_mac(std::span<const std::span<const std::uint8_t>> parts,
                             std::span<std::uint8_t, SHA256_DIGEST_LENGTH> mac) const {
  SHA256_CTX state;
  restore_state(inner_, state);
  for (const auto part : parts) SHA256_Update(&state, part.data(), part.size());
  SHA256_Final(mac.data(), &state);
  restore_state(outer_, state);
  SHA256_Update(&state, mac.data(), mac.size());
  SHA256_Final(mac.data(), &state);
}

}  // namespace synctree
