#include "ptp/wire/replay_guard.hpp"

#include <boost/container_hash/hash.hpp>
#include <tuple>

namespace synctree {
namespace {

constexpr std::uint64_t kWindowSize = 64;
constexpr std::size_t kChallengeCacheSize = 4093;

bool has_precise_timestamp(const Message& message) {
  return message.type == MessageType::kFollowUp || message.type == MessageType::kDelayResp ||
         (message.type == MessageType::kSync && !message.two_step);
}

}  // namespace

ReplayGuard::ReplayGuard(std::uint64_t random_seed) : random_seed_(random_seed) {}

std::uint64_t ReplayGuard::compute_nonce(const Endpoint& endpoint) const {
  return EndpointHash{random_seed_}(endpoint) + endpoint.get_scope_id();
}

bool ReplayGuard::has_own_nonce(const Endpoint& source, const Message& message) const {
  return message.freshness && (message.freshness->nonce == compute_nonce(source) ||
                               peers_.has_value(message.freshness->nonce));
}

void ReplayGuard::prefetch_peers(std::span<const Endpoint> sources) const {
  for (const Endpoint& source : sources) peers_.prefetch_value(compute_nonce(source));
}

FreshnessTlv ReplayGuard::make_tlv(const Endpoint& destination) {
  ++send_counter_;
  const std::uint64_t nonce = compute_nonce(destination);
  Peer* const entry = peers_.find_value(nonce);
  if (entry == nullptr) return {nonce, send_counter_};
  Peer& peer = *entry;
  auto echo = std::ranges::find(peer.nonces, destination.local_address_index,
                                &PeerNonce::local_address_index);
  if (echo == peer.nonces.end()) echo = peer.nonces.begin();
  return {nonce, ++peer.send_counter, echo->nonce, echo->receive_counter};
}

std::optional<FreshnessTlv> ReplayGuard::make_challenge(const Endpoint& destination,
                                                        const Message& unproven) {
  const FreshnessTlv& freshness = unproven.freshness.value();
  const std::uint64_t hash = boost::hash_value(
      std::tuple{unproven.source_port.clock_identity, freshness.nonce, freshness.counter});
  challenged_hashes_.resize(kChallengeCacheSize);
  if (std::exchange(challenged_hashes_[hash % kChallengeCacheSize], hash) == hash) {
    return std::nullopt;
  }
  FreshnessTlv challenge = make_tlv(destination);
  challenge.echoed_nonce = freshness.nonce;
  challenge.echoed_counter = freshness.counter;
  return challenge;
}

ReplayVerdict ReplayGuard::check_message(const Endpoint& source, const Message& message) {
  return message.freshness ? check_freshness(source, *message.freshness, message.is_challenge())
                           : check_third_party(source, message);
}

ReplayVerdict ReplayGuard::check_freshness(const Endpoint& source, const FreshnessTlv& freshness,
                                           bool is_challenge) {
  Peer* peer = peers_.find_value(freshness.echoed_nonce);
  const auto accept_nonce = [&](PeerNonce& nonce) {
    nonce.recently_used = true;
    if (is_challenge) std::swap(nonce, peer->nonces.front());
    return ReplayVerdict::kFresh;
  };
  if (peer != nullptr && peer->address == source.address &&
      peer->scope_id == source.get_scope_id()) {
    const auto nonce = std::ranges::find(peer->nonces, freshness.nonce, &PeerNonce::nonce);
    if (nonce != peer->nonces.end()) {
      return nonce->record_counter(freshness.counter) ? accept_nonce(*nonce)
                                                      : ReplayVerdict::kReplayed;
    }
  }
  if (freshness.echoed_nonce != compute_nonce(source) ||
      freshness.echoed_counter <= (peer != nullptr ? peer->adoption_counter : eviction_counter_) ||
      (peer == nullptr && peers_.get_size() >= kMaxEntryCount)) {
    return ReplayVerdict::kUnproven;
  }
  if (peer == nullptr) peer = &peers_.add_value(freshness.echoed_nonce);
  peer->address = source.address;
  peer->scope_id = source.get_scope_id();
  peer->send_counter = peer->adoption_counter = send_counter_;
  auto nonce =
      std::ranges::find(peer->nonces, source.local_address_index, &PeerNonce::local_address_index);
  if (nonce == peer->nonces.end()) nonce = peer->nonces.emplace(nonce);
  *nonce = {.nonce = freshness.nonce,
            .receive_counter = freshness.counter,
            .receive_window = ~std::uint64_t{0},
            .local_address_index = source.local_address_index};
  return accept_nonce(*nonce);
}

// A restarted client may repeat a CANCEL exactly. Its grant then becomes idle instead.
ReplayVerdict ReplayGuard::check_cancel(const Message& message) {
  if (cancel_hashes_.size() == kMaxEntryCount)
    previous_cancel_hashes_ = std::exchange(cancel_hashes_, {});
  const std::size_t hash =
      boost::hash_range(message.authentication.begin(), message.authentication.end());
  return cancel_hashes_.insert(hash).second && !previous_cancel_hashes_.contains(hash)
             ? ReplayVerdict::kFresh
             : ReplayVerdict::kReplayed;
}

// A third party sends no counter, and its sequenceId wraps and restarts. Its timestamps do neither.
ReplayVerdict ReplayGuard::check_third_party(const Endpoint& source, const Message& message) {
  if (has_peer(source)) return ReplayVerdict::kReplayed;
  if (message.has_action(NegotiationAction::kCancel)) return check_cancel(message);
  const bool is_announce = message.type == MessageType::kAnnounce;
  if (!is_announce && !has_precise_timestamp(message)) return ReplayVerdict::kFresh;
  const std::tuple key{source.address, message.source_port, message.type};
  if (third_party_streams_.size() >= kMaxEntryCount && !third_party_streams_.contains(key)) {
    return ReplayVerdict::kReplayed;
  }
  const auto [entry, is_new] = third_party_streams_.try_emplace(key);
  const ThirdPartyStream previous = entry->second;
  // The timestamp of an Announce may be coarse or zero.
  const bool is_later = message.timestamp > previous.timestamp ||
                        (is_announce && message.timestamp == previous.timestamp &&
                         static_cast<std::int16_t>(message.sequence_id - previous.sequence_id) > 0);
  if (!is_new && !is_later) return ReplayVerdict::kReplayed;
  entry->second = {message.timestamp, message.sequence_id};
  if (is_announce || message.type == MessageType::kDelayResp) return ReplayVerdict::kFresh;

  // Only a fresh Sync or Follow_Up can prove that the sender's counters have restarted.
  const auto announce =
      third_party_streams_.find({source.address, message.source_port, MessageType::kAnnounce});
  if (announce != third_party_streams_.end()) {
    announce->second.recently_used = true;
    if (message.sequence_id < previous.sequence_id) third_party_streams_.erase(announce);
  }
  return ReplayVerdict::kFresh;
}

void ReplayGuard::evict_idle_entries(MonotonicTime now) {
  if (!eviction_limiter_.try_acquire(now, kEvictionInterval, 1)) return;
  const std::size_t erased_count = peers_.erase_values([](Peer& peer) {
    const auto unused = std::remove_if(peer.nonces.begin(), peer.nonces.end(),
                                       [](const PeerNonce& nonce) { return !nonce.recently_used; });
    if (unused != peer.nonces.end()) peer.adoption_counter = peer.send_counter;
    peer.nonces.erase(unused, peer.nonces.end());
    for (PeerNonce& nonce : peer.nonces) nonce.recently_used = false;
    return peer.nonces.empty();
  });
  if (erased_count > 0) eviction_counter_ = send_counter_;
  std::erase_if(third_party_streams_,
                [](const auto& entry) { return !entry.second.recently_used; });
  for (auto& entry : third_party_streams_) entry.second.recently_used = false;
}

bool ReplayGuard::PeerNonce::record_counter(std::uint64_t counter) {
  if (counter > receive_counter) {
    const std::uint64_t advance = counter - receive_counter;
    receive_window = advance < kWindowSize ? receive_window << advance : 0;
    receive_counter = counter;
  }
  const std::uint64_t lag = receive_counter - counter;
  if (lag >= kWindowSize || (receive_window >> lag & 1U) != 0) return false;
  receive_window |= std::uint64_t{1} << lag;
  return true;
}

}  // namespace synctree
