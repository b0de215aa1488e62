// Rejects authentic messages that were recorded and sent again. See docs/security.md.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <map>
#include <tuple>
#include <unordered_set>
#include <utility>
#include <vector>

#include "core/endpoint_hash.hpp"
#include "core/rate_limiter.hpp"
#include "ptp/wire/message.hpp"
#include "ptp/wire/nonce_table.hpp"

namespace synctree {

enum class ReplayVerdict : std::uint8_t {
  kFresh,
  kReplayed,
  /// The sender is new, one side has restarted, or this is a replay. A challenge decides which.
  kUnproven,
};

/// Each side names its end of an association with a nonce, and numbers its messages. A peer's new
/// nonce is adopted only from a message that echoes a counter sent after the last adoption. This
/// needs no clock and no disk, and any number of messages may be lost.
class ReplayGuard {
 public:
  /// An entry is erased after one to two of these intervals without a fresh message.
  static constexpr Duration kEvictionInterval = 32s;
  /// Of each kind. Only a message that passes the check adds an entry.
  static constexpr std::size_t kMaxEntryCount = 65'536;

  /// `random_seed` must differ between starts.
  explicit ReplayGuard(std::uint64_t random_seed);

  /// Returns the TLV for the next message to `destination`.
  [[nodiscard]] FreshnessTlv make_tlv(const Endpoint& destination);
  /// Returns a TLV whose echo lets the sender of `unproven` prove its next message fresh. Empty if
  /// a copy of `unproven` was challenged recently.
  [[nodiscard]] std::optional<FreshnessTlv> make_challenge(const Endpoint& destination,
                                                           const Message& unproven);
  /// `message` must be authentic.
  [[nodiscard]] ReplayVerdict check_message(const Endpoint& source, const Message& message);
  /// Returns whether `endpoint` has sent a fresh message with a `FreshnessTlv`.
  [[nodiscard]] bool has_peer(const Endpoint& endpoint) const {
    return peers_.has_value(compute_nonce(endpoint));
  }
  /// Returns whether `message` has this side's nonce for `source` or for a current peer.
  [[nodiscard]] bool has_own_nonce(const Endpoint& source, const Message& message) const;
  /// Loads the entries of `sources` in one loop, so that their cache misses overlap.
  void prefetch_peers(std::span<const Endpoint> sources) const;
  void evict_idle_entries(MonotonicTime now);

 private:
  /// A peer has one nonce for each address of this host that it uses.
  struct PeerNonce {
    std::uint64_t nonce = 0;
    std::uint64_t receive_counter = 0;
    std::uint64_t receive_window = 0;  ///< Bit n is set if `receive_counter` - n was received.
    std::uint16_t local_address_index = 0;
    bool recently_used = true;

    /// Returns false if `counter` was already received or is behind the window.
    bool record_counter(std::uint64_t counter);
  };

  struct Peer {
    IpAddress address{};
    std::uint32_t scope_id = 0;
    std::uint64_t send_counter = 0;
    std::uint64_t adoption_counter = 0;  ///< `send_counter` when `nonces` last changed.
    /// Never empty. The first is that of the peer's last challenge, so it belongs to the source
    /// address that the kernel selects.
    boost::container::small_vector<PeerNonce, 1> nonces;
  };

  struct ThirdPartyStream {
    ReferenceTime timestamp;
    std::uint16_t sequence_id = 0;
    bool recently_used = true;
  };

  [[nodiscard]] std::uint64_t compute_nonce(const Endpoint& endpoint) const;
  ReplayVerdict check_freshness(const Endpoint& source, const FreshnessTlv& freshness,
                                bool is_challenge);
  ReplayVerdict check_cancel(const Message& message);
  ReplayVerdict check_third_party(const Endpoint& source, const Message& message);

  std::uint64_t random_seed_;
  /// At least every `Peer::send_counter`. Numbers the messages to endpoints that have no entry.
  std::uint64_t send_counter_ = 0;
  /// `send_counter_` at the last eviction: the `adoption_counter` of endpoints that have no entry.
  std::uint64_t eviction_counter_ = 0;
  RateLimiter eviction_limiter_;
  /// By this side's nonce, which a peer echoes from both of its ports, even if a NAT changes them.
  NonceTable<Peer> peers_;
  std::vector<std::uint64_t> challenged_hashes_;  ///< A direct-mapped cache.
  /// The identity is the sender's choice, so the address keeps it from blocking another's stream.
  std::map<std::tuple<IpAddress, PortIdentity, MessageType>, ThirdPartyStream> third_party_streams_;
  /// Two generations of the signatures of third parties' CANCEL messages.
  std::unordered_set<std::size_t> cancel_hashes_;
  std::unordered_set<std::size_t> previous_cancel_hashes_;
};

}  // namespace synctree
