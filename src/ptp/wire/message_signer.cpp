#include "ptp/wire/message_signer.hpp"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>
#include <stdexcept>
#include <string>

#include "ptp/wire/layout.hpp"

namespace synctree {
namespace {

/// The TLV value before the ICV: SPP, secParamIndicator and keyID.
constexpr std::size_t kFixedValueSize = 6;
constexpr std::size_t kShortIcvSize = 16;
constexpr std::size_t kLongIcvSize = 32;
static_assert(MessageSigner::kMaxTlvSize ==
              layout::kTlvHeaderSize + kFixedValueSize + kLongIcvSize);

void check_openssl_call(bool succeeded, std::uint32_t key_id) {
  if (succeeded) return;
  throw std::runtime_error(fmt::format("OpenSSL cannot compute a MAC with key {}", key_id));
}

}  // namespace

void check_openssl_version(std::uint64_t version_number) {
  // Before 3.0.3, EVP_MAC_init with a null key does not restart the computation.
  constexpr std::uint64_t kMinVersionNumber = 0x30000030;
  if (version_number >= kMinVersionNumber) return;
  throw std::runtime_error(fmt::format(
      "authentication requires OpenSSL 3.0.3 or later, got {}.{}.{}", version_number >> 28U,
      version_number >> 20U & 0xFFU, version_number >> 4U & 0xFFU));
}

MessageSigner::MessageSigner(const AuthenticationConfig& config)
    : spp_(config.association.spp),
      allow_mutable_(config.association.allow_mutable),
      active_key_id_(config.active_key_id) {
  check_openssl_version(OpenSSL_version_num());
  for (const SecurityKey& key : config.association.keys) keys_.push_back(load_key(key));
  if (const auto& links = config.association.link_keys) {
    for (const LinkKey& key : links->keys) {
      keys_.push_back({key.key_id, kShortIcvSize, {nullptr, EVP_MAC_CTX_free}});
      keys_.back().links = std::make_unique<LinkKeyTable>(links, key);
    }
  }
  if (find_key(active_key_id_) == nullptr) {
    throw std::runtime_error(
        fmt::format("active_key_id {} is not a key of spp {}", active_key_id_, spp_));
  }
}

std::size_t MessageSigner::get_tlv_size() {
  return layout::kTlvHeaderSize + kFixedValueSize + find_key(active_key_id_)->icv_size;
}

bool MessageSigner::sign_message(ByteWriter& writer, const IpAddress& peer) {
  Key& key = *find_key(active_key_id_);
  const HmacSha256* hmac = key.hmac ? &*key.hmac : nullptr;
  if (key.links) hmac = key.links->find_signing_key(peer);
  if (key.links && hmac == nullptr) return false;
  ByteWriter value =
      layout::append_tlv(writer, layout::kAuthenticationTlv, kFixedValueSize + key.icv_size);
  value.write(spp_);
  value.write<std::uint8_t>(0);  // secParamIndicator: no optional fields.
  value.write(key.key_id);
  const auto message = writer.get_written_bytes();
  layout::set_message_length(message);
  const Mac mac = compute_mac(key, hmac, message.first(message.size() - key.icv_size));
  value.write_bytes(std::span(mac).first(key.icv_size));
  return true;
}

std::optional<std::uint32_t> MessageSigner::verify_message(std::span<const std::uint8_t> payload,
                                                           std::span<const std::uint8_t> tlv_value,
                                                           const IpAddress& peer) {
  ByteReader value(tlv_value);
  value.require(value.read<std::uint8_t>() == spp_);
  value.require(value.read<std::uint8_t>() == 0);
  Key* key = find_key(value.read<std::uint32_t>());
  if (!value.is_valid() || key == nullptr || value.get_remaining_size() != key->icv_size) {
    return std::nullopt;
  }
  const auto icv = value.read_bytes(key->icv_size);
  const auto has_icv = [&](const HmacSha256* hmac) {
    const Mac mac = compute_mac(*key, hmac, {payload.data(), icv.data()});
    return CRYPTO_memcmp(mac.data(), icv.data(), icv.size()) == 0;
  };
  const bool is_valid =
      key->links
          ? key->links->matches_key(peer, [&](const HmacSha256& hmac) { return has_icv(&hmac); })
          : has_icv(key->hmac ? &*key->hmac : nullptr);
  return is_valid ? std::optional(key->key_id) : std::nullopt;
}

bool MessageSigner::is_link_key(std::uint32_t key_id) {
  const Key* key = find_key(key_id);
  return key != nullptr && key->links;
}

void MessageSigner::prefetch_keys(std::span<const Endpoint> sources) const {
  for (const Key& key : keys_) {
    if (key.links) key.links->prefetch_keys(sources);
  }
}

MessageSigner::Key MessageSigner::load_key(const SecurityKey& key) {
  Key loaded{key.key_id,
             key.algorithm == MacAlgorithm::kHmacSha256 ? kLongIcvSize : kShortIcvSize,
             {nullptr, EVP_MAC_CTX_free}};
  if (key.algorithm == MacAlgorithm::kHmacSha256Truncated ||
      key.algorithm == MacAlgorithm::kHmacSha256) {
    loaded.hmac.emplace(key.secret);
    return loaded;
  }
  std::string cipher = key.algorithm == MacAlgorithm::kCmacAes128 ? "AES-128-CBC" : "AES-256-CBC";
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_CIPHER, cipher.data(), 0),
      OSSL_PARAM_construct_end()};
  const std::unique_ptr<EVP_MAC, void (*)(EVP_MAC*)> algorithm(
      EVP_MAC_fetch(nullptr, "CMAC", nullptr), EVP_MAC_free);
  check_openssl_call(algorithm != nullptr, key.key_id);
  loaded.context.reset(EVP_MAC_CTX_new(algorithm.get()));
  check_openssl_call(loaded.context && EVP_MAC_init(loaded.context.get(), key.secret.data(),
                                                    key.secret.size(), parameters.data()) == 1,
                     key.key_id);
  return loaded;
}

MessageSigner::Key* MessageSigner::find_key(std::uint32_t key_id) {
  const auto key = std::ranges::find(keys_, key_id, &Key::key_id);
  return key == keys_.end() ? nullptr : &*key;
}

MessageSigner::Mac MessageSigner::compute_mac(Key& key, const HmacSha256* hmac,
                                              std::span<const std::uint8_t> covered_bytes) const {
  constexpr std::array<std::uint8_t, sizeof(std::int64_t)> kZeroCorrection{};
  const std::array<std::span<const std::uint8_t>, 3> mutable_parts{
      covered_bytes.first(layout::kCorrectionOffset), kZeroCorrection,
      covered_bytes.subspan(layout::kCorrectionOffset + kZeroCorrection.size())};
  const std::span parts(allow_mutable_ ? mutable_parts.data() : &covered_bytes,
                        allow_mutable_ ? mutable_parts.size() : 1);
  Mac mac{};
  if (hmac != nullptr) {
    hmac->compute_mac(parts, mac);
    return mac;
  }
  EVP_MAC_CTX* context = key.context.get();
  // A null key restarts the computation and keeps the key schedule.
  check_openssl_call(EVP_MAC_init(context, nullptr, 0, nullptr) == 1, key.key_id);
  for (const auto part : parts)
    check_openssl_call(EVP_MAC_update(context, part.data(), part.size()) == 1, key.key_id);
  std::size_t mac_size = 0;
  check_openssl_call(EVP_MAC_final(context, mac.data(), &mac_size, mac.size()) == 1, key.key_id);
  return mac;
}

}  // namespace synctree
