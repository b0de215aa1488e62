// Converts between packets and messages for one PTP port.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "core/packet.hpp"
#include "ptp/wire/message.hpp"
#include "ptp/wire/network_set.hpp"
#include "ptp/wire/reply_template.hpp"
#include "ptp/wire/security_association.hpp"

namespace synctree {

class MessageSigner;
class ReplayGuard;
class ReportOutbox;

struct PortConfig {
  ClockIdentity identity = 0;
  std::uint8_t domain = kDefaultDomain;
  std::uint8_t minor_version = 0;
  /// Signs every sent message, and drops every message that is unsigned or replayed. It is off by
  /// default because it needs keys; set it wherever an untrusted host can reach the PTP ports.
  /// See journal/authentication.md.
  std::optional<AuthenticationConfig> authentication;
  std::uint16_t port_number = 1;
  bool is_multicast = false;  ///< Clears the unicastFlag of sent messages.
  /// Supplies the report in each Delay_Req to a synctree server. It must outlive the port.
  ReportOutbox* report_outbox = nullptr;
  /// The first entry that has a peer replaces `authentication` for it.
  std::vector<NetworkAuthentication> network_authentication;

  [[nodiscard]] const std::optional<AuthenticationConfig>& select_authentication(
      const IpAddress& peer) const;
};

struct PortCounters {
  std::uint64_t received_count = 0;
  std::uint64_t sent_count = 0;
  std::uint64_t malformed_count = 0;
  std::uint64_t wrong_domain_count = 0;
  std::uint64_t authentication_failure_count = 0;
  std::uint64_t unsigned_count = 0;  ///< Accepted only because `enforce` is false.
  std::uint64_t replay_count = 0;    ///< Authentic messages that were duplicated or replayed.
  /// Has recently sent authentic messages with this port's identity, which are dropped.
  std::optional<Endpoint> duplicate_identity_source;

  PortCounters& operator+=(const PortCounters& other) {
    received_count += other.received_count;
    sent_count += other.sent_count;
    malformed_count += other.malformed_count;
    wrong_domain_count += other.wrong_domain_count;
    authentication_failure_count += other.authentication_failure_count;
    unsigned_count += other.unsigned_count;
    replay_count += other.replay_count;
    if (!duplicate_identity_source) duplicate_identity_source = other.duplicate_identity_source;
    return *this;
  }
};

class MessagePort {
 public:
  /// With authentication, `random_seed` must differ between starts.
  MessagePort(const PortConfig& config, PacketSink& sink, std::uint64_t random_seed = 0);
  /// Call `reconfigure` before any other method.
  MessagePort(PacketSink& sink, std::uint64_t random_seed);
  ~MessagePort();

  /// Keeps the replay state, so a change of keys loses no message.
  void reconfigure(const PortConfig& config);

  /// Decodes `packet` into the default-constructed `message`. Counts the cause and returns false
  /// if the packet must be dropped. Spans in `message` are valid until the thread's next call.
  [[nodiscard]] bool receive_message(const IncomingPacket& packet, Message& message);

  /// Encodes `message` with this port's identity, domain and version, on its type's channel.
  /// A nonzero `event_port` replaces that of `destination`, for a peer behind a NAT.
  void send_message(const Endpoint& destination, const Message& message, TimestampToken token = 0,
                    std::uint16_t event_port = 0);

  /// Encodes the short-exchange Sync `message` once, for many calls of `send_reply`.
  [[nodiscard]] ReplyTemplate encode_template(Message message) const;
  [[nodiscard]] bool is_current(const ReplyTemplate& encoded) const {
    return encoded.config_version == config_version_;
  }
  /// Sends what `send_message` would for the message of `encoded` with `sequence_id` and `reply`.
  void send_reply(const Endpoint& destination, ReplyTemplate& encoded, std::uint16_t sequence_id,
                  const ReplyTlv& reply, TimestampToken token, std::uint16_t event_port);

  /// Starts to load the state for messages from and to `sources`.
  void prefetch_peers(std::span<const Endpoint> sources) const;
  /// Discards the replay state of silent peers. Call at least once a second.
  void expire_peers(MonotonicTime now);

  [[nodiscard]] PortIdentity get_identity() const { return {identity_, port_number_}; }
  [[nodiscard]] bool has_keys() const { return signer_ != nullptr; }
  /// Returns whether a message with `Message::key_id` proves its source address.
  [[nodiscard]] bool is_link_key(std::uint32_t key_id) const;
  [[nodiscard]] PortCounters get_counters() const;

 private:
  struct NetworkPort;

  void configure_network_ports(const PortConfig& config);
  /// Returns the port that has the keys and the replay state of `peer`.
  [[nodiscard]] MessagePort& select_port(const Endpoint& peer);
  bool receive_own_message(const IncomingPacket& packet, Message& message);
  void send_own_message(const Endpoint& destination, const Message& message, TimestampToken token,
                        std::uint16_t event_port);
  void apply_own_config(const PortConfig& config);
  void expire_own_peers(MonotonicTime now);
  bool authenticate_message(const IncomingPacket& packet, Message& message);
  void transmit_message(const Endpoint& destination, const Message& message, TimestampToken token);

  std::uint64_t config_version_ = 0;
  ClockIdentity identity_ = 0;
  std::uint16_t port_number_ = 1;
  std::uint8_t domain_ = 0;
  std::uint8_t minor_version_ = 0;
  bool is_multicast_ = false;
  bool enforces_authentication_ = true;
  bool has_new_duplicate_ = false;
  MonotonicTime duplicate_expiry_;
  PacketSink& sink_;
  ReportOutbox* report_outbox_ = nullptr;
  std::unique_ptr<MessageSigner> signer_;  ///< Null without authentication.
  PortCounters counters_;
  std::unique_ptr<ReplayGuard> replay_guard_;
  NetworkSet peer_networks_;
  std::vector<NetworkPort> network_ports_;
  std::uint64_t random_seed_;
};

}  // namespace synctree
