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

/// Erases the entries that were not used since the last call, and returns their count.
template <typename Map>
std::size_t erase_unused(Map& entries) {
  const std::size_t erased_count =
      std::erase_if(entries, [](const auto& entry) { return !entry.second.recently_used; });
  for (auto& entry : entries) entry.second.recently_used = false;
  return erased_count;
}

}  // namespace

ReplayGuard::ReplayGuard(std::uint64_t random_seed) : compute_nonce_{random_seed} {}

FreshnessTlv ReplayGuard::make_tlv(const Endpoint& destination) {
  ++send_counter_;
  const std::uint64_t nonce = compute_nonce_(destination);
  const auto entry = peers_.find(nonce);
  if (entry == peers_.end()) return {nonce, send_counter_};
  Peer& peer = entry->second;
  return {nonce, ++peer.send_counter, peer.nonce, peer.receive_counter};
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
  return message.freshness ? check_freshness(source, *message.freshness)
                           : check_third_party(source, message);
}

ReplayVerdict ReplayGuard::check_freshness(const Endpoint& source, const FreshnessTlv& freshness) {
  const auto entry = peers_.find(freshness.echoed_nonce);
  Peer* peer = entry == peers_.end() ? nullptr : &entry->second;
  if (peer != nullptr && peer->address == source.address && peer->nonce == freshness.nonce) {
    if (!peer->record_counter(freshness.counter)) return ReplayVerdict::kReplayed;
    peer->recently_used = true;
    return ReplayVerdict::kFresh;
  }
  if (freshness.echoed_nonce != compute_nonce_(source) ||
      freshness.echoed_counter <= (peer != nullptr ? peer->adoption_counter : eviction_counter_) ||
      (peer == nullptr && peers_.size() >= kMaxEntryCount)) {
    return ReplayVerdict::kUnproven;
  }
  peers_[freshness.echoed_nonce] = {.address = source.address,
                                    .send_counter = send_counter_,
                                    .adoption_counter = send_counter_,
                                    .nonce = freshness.nonce,
                                    .receive_counter = freshness.counter,
                                    .receive_window = ~std::uint64_t{0}};
  return ReplayVerdict::kFresh;
}

// A third party sends no counter, and its sequenceId wraps and restarts. Its timestamps do neither.
ReplayVerdict ReplayGuard::check_third_party(const Endpoint& source, const Message& message) {
  if (has_peer(source)) return ReplayVerdict::kReplayed;
  const bool is_announce = message.type == MessageType::kAnnounce;
  if (!is_announce && !has_precise_timestamp(message)) return ReplayVerdict::kFresh;
  const std::pair key{message.source_port, message.type};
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
  const auto announce = third_party_streams_.find({message.source_port, MessageType::kAnnounce});
  if (announce != third_party_streams_.end()) {
    announce->second.recently_used = true;
    if (message.sequence_id < previous.sequence_id) third_party_streams_.erase(announce);
  }
  return ReplayVerdict::kFresh;
}

void ReplayGuard::evict_idle_entries(MonotonicTime now) {
  if (!eviction_limiter_.try_acquire(now, kEvictionInterval, 1)) return;
  if (erase_unused(peers_) > 0) eviction_counter_ = send_counter_;
  erase_unused(third_party_streams_);
}

bool ReplayGuard::Peer::record_counter(std::uint64_t counter) {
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
