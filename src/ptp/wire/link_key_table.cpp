#include "ptp/wire/link_key_table.hpp"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <algorithm>
#include <stdexcept>
#include <string_view>
#include <utility>

#include "core/prefetch.hpp"
#include "ptp/wire/byte_stream.hpp"

namespace synctree {
namespace {

constexpr std::string_view kClientLabel = "synctree client";

void check_kdf_call(bool succeeded) {
  if (!succeeded) throw std::runtime_error("OpenSSL cannot derive a key with HKDF and SHA-256");
}

}  // namespace

LinkKeyTable::LinkKeyTable(std::shared_ptr<const LinkKeys> keys, const LinkKey& key)
    : keys_(std::move(keys)), context_(nullptr, EVP_KDF_CTX_free) {
  for (const auto& [address, secret] : key.peer_secrets)
    peer_keys_.push_back({address, HmacSha256(secret)});
  if (key.server_secret.empty()) return;
  const std::unique_ptr<EVP_KDF, void (*)(EVP_KDF*)> algorithm(
      EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_HKDF, nullptr), EVP_KDF_free);
  check_kdf_call(algorithm != nullptr);
  context_.reset(EVP_KDF_CTX_new(algorithm.get()));
  std::string digest = OSSL_DIGEST_NAME_SHA2_256;
  std::vector<std::uint8_t> secret = key.server_secret;
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_end()};
  check_kdf_call(context_ && EVP_KDF_CTX_set_params(context_.get(), parameters.data()) == 1);
  // No client knows the key of the unspecified address, so none can select colliding addresses.
  const auto words = std::bit_cast<std::array<std::uint64_t, 4>>(derive_client_secret({}));
  hash_.seed = words[0];
  client_keys_.resize(1);
  derivation_count_ = 0;
}

const HmacSha256* LinkKeyTable::find_signing_key(const IpAddress& peer) {
  if (const HmacSha256* key = find_peer_key(peer)) return key;
  if (!can_derive_key(peer)) return nullptr;
  if (const Entry& entry = find_slot(peer); entry.is_used()) return &entry.key;
  return &cache_client_key(peer, HmacSha256(derive_client_secret(peer)));
}

DerivedSecret LinkKeyTable::derive_client_secret(const IpAddress& client) {
  ++derivation_count_;
  const auto generation = keys_->client_generations.find(client);
  std::array<std::uint8_t, kClientLabel.size() + sizeof(IpAddress) + sizeof(std::uint32_t)> info{};
  std::ranges::copy(kClientLabel, info.begin());
  ByteWriter writer{std::span(info).subspan(kClientLabel.size())};
  writer.write_bytes(client);
  writer.write(generation == keys_->client_generations.end() ? 0U : generation->second);
  const std::array parameters{
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_INFO, info.data(), info.size()),
      OSSL_PARAM_construct_end()};
  DerivedSecret secret{};
  check_kdf_call(EVP_KDF_derive(context_.get(), secret.data(), secret.size(), parameters.data()) ==
                 1);
  return secret;
}

void LinkKeyTable::prefetch_keys(std::span<const Endpoint> sources) const {
  if (client_keys_.empty()) return;
  for (const Endpoint& source : sources)
    prefetch_object(client_keys_[compute_slot_index(source.address)]);
}

LinkKeyTable::Entry& LinkKeyTable::find_slot(const IpAddress& client) {
  std::size_t index = compute_slot_index(client);
  while (client_keys_[index].is_used() &&
         to_address_number(client_keys_[index].address) != to_address_number(client)) {
    index = (index + 1) & (client_keys_.size() - 1);
  }
  return client_keys_[index];
}

const HmacSha256* LinkKeyTable::find_peer_key(const IpAddress& peer) const {
  for (const auto& [address, key] : peer_keys_) {
    if (to_address_number(address) == to_address_number(peer)) return &key;
  }
  return nullptr;
}

const HmacSha256& LinkKeyTable::cache_client_key(const IpAddress& client, const HmacSha256& key) {
  if (client_count_ == kMaxCachedCount) {
    std::ranges::fill(client_keys_, Entry{});
    client_count_ = 0;
  }
  if (2 * ++client_count_ > client_keys_.size()) {
    const auto entries = std::exchange(client_keys_, std::vector<Entry>(2 * client_keys_.size()));
    for (const Entry& entry : entries) {
      if (entry.is_used()) find_slot(entry.address) = entry;
    }
  }
  return (find_slot(client) = {client, key}).key;
}

}  // namespace synctree
