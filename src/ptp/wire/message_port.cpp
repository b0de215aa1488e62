#include "ptp/wire/message_port.hpp"

#include <algorithm>
#include <random>
#include <utility>

#include "ptp/wire/codec.hpp"
#include "ptp/wire/layout.hpp"
#include "ptp/wire/message_signer.hpp"
#include "ptp/wire/replay_guard.hpp"
#include "ptp/wire/version_1_adapter.hpp"
#include "telemetry/report_outbox.hpp"

namespace synctree {
namespace {

constexpr std::size_t kItemOverhead = layout::kTlvHeaderSize + layout::kExtensionHeaderSize;
constexpr std::size_t kFreshnessTlvSize = kItemOverhead + layout::kFreshnessSize;
constexpr std::size_t kMaxAuthenticationOverhead = kFreshnessTlvSize + MessageSigner::kMaxTlvSize;
/// More than twice the longest interval between the grant requests of a synctree client.
constexpr Duration kDuplicateTimeout = 10s;
constexpr std::size_t kStandardEventSize = 44;
/// The space for items in a signed and padded Sync.
constexpr std::size_t kMaxItemsSize =
    kEventMessageSize - kStandardEventSize - layout::kTlvHeaderSize - kMaxAuthenticationOverhead;
static_assert(2 * kItemOverhead + layout::kReplySize + layout::kStatusSize <= kMaxItemsSize);
static_assert(kItemOverhead + kMaxSectionSize <= kMaxItemsSize);
static_assert(3 * kItemOverhead + layout::version_1::kReplySize +
                  layout::version_1::kGenerationSize + layout::version_1::kStatusSize <=
              kMaxItemsSize);

/// Appends a PAD TLV to the event message in `writer`, if `format` needs one. `signature_size` is
/// the size of the AUTHENTICATION TLV that will follow, or zero.
void pad_event_message(ByteWriter& writer, EventFormat format, std::size_t signature_size) {
  if (format == EventFormat::kThirdParty) return;
  const std::size_t padded_size = kEventMessageSize - signature_size;
  const std::size_t value_size =
      padded_size - writer.get_written_bytes().size() - layout::kTlvHeaderSize;
  ByteWriter value = layout::append_tlv(writer, layout::kPadTlv, value_size);
  std::ranges::fill(value.reserve_bytes(value_size), 0);
  layout::set_message_length(writer.get_written_bytes());
}

}  // namespace

/// Its replay state is its own, so the holder of one key cannot disturb the peers of another.
struct MessagePort::NetworkPort {
  NetworkAuthentication peers;
  std::unique_ptr<MessagePort> port;
};

const std::optional<AuthenticationConfig>& PortConfig::select_authentication(
    const IpAddress& peer) const {
  for (const NetworkAuthentication& entry : network_authentication) {
    if (entry.has_peer(peer)) return entry.authentication;
  }
  return authentication;
}

MessagePort::MessagePort(PacketSink& sink, std::uint64_t random_seed)
    : sink_(sink),
      replay_guard_(std::make_unique<ReplayGuard>(random_seed)),
      random_seed_(random_seed) {}

MessagePort::MessagePort(const PortConfig& config, PacketSink& sink, std::uint64_t random_seed)
    : MessagePort(sink, random_seed) {
  reconfigure(config);
}

MessagePort::~MessagePort() = default;

void MessagePort::reconfigure(const PortConfig& config) {
  apply_own_config(config);
  configure_network_ports(config);
}

void MessagePort::configure_network_ports(const PortConfig& config) {
  std::vector<NetworkPort> previous_ports = std::exchange(network_ports_, {});
  PortConfig network_config = config;
  for (const NetworkAuthentication& entry : config.network_authentication) {
    const auto previous = std::ranges::find_if(previous_ports, [&](const NetworkPort& candidate) {
      return candidate.port && candidate.peers.networks == entry.networks;
    });
    auto& port = network_ports_.emplace_back(NetworkPort{entry}).port;
    if (previous != previous_ports.end()) {
      port = std::move(previous->port);
    } else {
      random_seed_ = std::mt19937_64{random_seed_}();
      port = std::make_unique<MessagePort>(sink_, random_seed_);
    }
    network_config.authentication = entry.authentication;
    port->apply_own_config(network_config);
  }
  for (const NetworkPort& removed : previous_ports) {
    if (removed.port) counters_ += removed.port->counters_;
  }
}

MessagePort& MessagePort::select_port(const Endpoint& peer) {
  for (const NetworkPort& entry : network_ports_) {
    if (entry.peers.has_peer(peer.address)) return *entry.port;
  }
  return *this;
}

PortCounters MessagePort::get_counters() const {
  PortCounters counters = counters_;
  for (const NetworkPort& entry : network_ports_) counters += entry.port->counters_;
  return counters;
}

void MessagePort::apply_own_config(const PortConfig& config) {
  signer_ =
      config.authentication ? std::make_unique<MessageSigner>(*config.authentication) : nullptr;
  if (config.authentication) {
    peer_networks_ = NetworkSet(config.authentication->peer_networks);
    enforces_authentication_ = config.authentication->enforce;
  }
  ++config_version_;
  report_outbox_ = config.report_outbox;
  identity_ = config.identity;
  port_number_ = config.port_number;
  is_multicast_ = config.is_multicast;
  domain_ = config.domain;
  minor_version_ = config.minor_version;
}

bool MessagePort::receive_message(const IncomingPacket& packet, Message& message) {
  return select_port(packet.source).receive_own_message(packet, message);
}

bool MessagePort::receive_own_message(const IncomingPacket& packet, Message& message) {
  ++counters_.received_count;
  if (!decode_message(packet.payload, message) ||
      (get_channel(message.type) == Channel::kEvent && packet.channel != Channel::kEvent)) {
    ++counters_.malformed_count;
    return false;
  }
  if (message.domain != domain_) {
    ++counters_.wrong_domain_count;
    return false;
  }
  return !signer_ || authenticate_message(packet, message);
}

void MessagePort::send_message(const Endpoint& destination, const Message& message,
                               TimestampToken token, std::uint16_t event_port) {
  select_port(destination).send_own_message(destination, message, token, event_port);
}

void MessagePort::send_own_message(const Endpoint& destination, const Message& message,
                                   TimestampToken token, std::uint16_t event_port) {
  Endpoint receiver = destination;
  if (event_port != 0) receiver.event_port = event_port;
  const bool is_fixed_size = message.event_format == EventFormat::kFixedSize;
  const bool needs_freshness = signer_ && (is_fixed_size || replay_guard_->has_peer(destination));
  std::span<const std::uint8_t> report;
  if (report_outbox_ != nullptr && message.type == MessageType::kDelayReq && is_fixed_size &&
      !message.claim)
    report = report_outbox_->take_section(destination);
  if (!needs_freshness && report.empty()) {
    transmit_message(receiver, message, token);
    return;
  }
  Message completed_message = message;
  if (!report.empty()) completed_message.report = report;
  if (needs_freshness) completed_message.freshness = replay_guard_->make_tlv(destination);
  transmit_message(receiver, completed_message, token);
}

ReplyTemplate MessagePort::encode_template(Message message) const {
  ReplyTemplate result{.config_version = config_version_, .has_version_2 = message.has_version_2};
  message.reply.emplace();
  if (signer_) message.freshness.emplace();
  const auto encoded = encode_message(message, result.bytes);
  set_sender(encoded, get_identity(), domain_, minor_version_);
  if (signer_) result.freshness_offset = encoded.size() - kFreshnessTlvSize;  // It is the last.
  ByteWriter writer(result.bytes);
  writer.reserve_bytes(encoded.size());
  pad_event_message(writer, EventFormat::kFixedSize, signer_ ? signer_->get_tlv_size() : 0);
  result.size = writer.get_written_bytes().size();
  return result;
}

void MessagePort::send_reply(const Endpoint& destination, ReplyTemplate& encoded,
                             std::uint16_t sequence_id, const ReplyTlv& reply, TimestampToken token,
                             std::uint16_t event_port) {
  const std::span bytes(encoded.bytes);
  set_reply(bytes, sequence_id, reply, encoded.has_version_2);
  if (MessagePort& port = select_port(destination); &port != this) {
    // The template has the layout of this port's signature.
    Message message;
    if (!decode_message(bytes, message)) return;
    message.has_version_2 = encoded.has_version_2;
    message.freshness.reset();
    return port.send_own_message(destination, message, token, event_port);
  }
  if (signer_) {
    set_freshness(bytes.subspan(encoded.freshness_offset), replay_guard_->make_tlv(destination));
    ByteWriter writer(bytes);
    writer.reserve_bytes(encoded.size);
    if (!signer_->sign_message(writer, destination.address)) return;
  }
  OutgoingPacket packet{destination, Channel::kEvent, bytes, token};
  if (event_port != 0) packet.destination.event_port = event_port;
  ++counters_.sent_count;
  sink_.send_packet(packet);
}

void MessagePort::prefetch_peers(std::span<const Endpoint> sources) const {
  sink_.prefetch_destinations(sources);
  if (!signer_) return;
  replay_guard_->prefetch_peers(sources);
  signer_->prefetch_keys(sources);
}

bool MessagePort::is_link_key(std::uint32_t key_id) const {
  return signer_ && signer_->is_link_key(key_id);
}

void MessagePort::expire_peers(MonotonicTime now) {
  expire_own_peers(now);
  for (const NetworkPort& entry : network_ports_) entry.port->expire_own_peers(now);
}

void MessagePort::expire_own_peers(MonotonicTime now) {
  if (signer_) replay_guard_->evict_idle_entries(now);
  if (std::exchange(has_new_duplicate_, false)) duplicate_expiry_ = now + kDuplicateTimeout;
  if (now >= duplicate_expiry_) counters_.duplicate_identity_source.reset();
}

bool MessagePort::authenticate_message(const IncomingPacket& packet, Message& message) {
  if (!peer_networks_.contains(packet.source.address)) return false;
  if (!enforces_authentication_ && message.authentication.empty()) {
    ++counters_.unsigned_count;
    return true;
  }
  const auto key_id =
      signer_->verify_message(packet.payload, message.authentication, packet.source.address);
  if (!key_id) {
    ++counters_.authentication_failure_count;
    return !enforces_authentication_;
  }
  const bool is_reflected = message.source_port.clock_identity == identity_;
  if (is_reflected && packet.channel == Channel::kGeneral &&
      !replay_guard_->has_own_nonce(packet.source, message)) {
    counters_.duplicate_identity_source = packet.source;
    has_new_duplicate_ = true;
  }
  const ReplayVerdict verdict = is_reflected ? ReplayVerdict::kReplayed
                                             : replay_guard_->check_message(packet.source, message);
  if (verdict == ReplayVerdict::kReplayed) ++counters_.replay_count;
  if (message.is_challenge()) return false;
  if (verdict == ReplayVerdict::kUnproven) {
    Message challenge{.type = MessageType::kSignaling, .target_port = message.source_port};
    challenge.freshness = replay_guard_->make_challenge(packet.source, message);
    if (challenge.freshness) {
      transmit_message(packet.source, challenge, 0);
    } else {
      ++counters_.replay_count;
    }
  }
  if (verdict == ReplayVerdict::kFresh) message.key_id = *key_id;
  return enforces_authentication_ ? verdict == ReplayVerdict::kFresh
                                  : verdict != ReplayVerdict::kReplayed;
}

void MessagePort::transmit_message(const Endpoint& destination, const Message& message,
                                   TimestampToken token) {
  const bool is_signed = signer_ && (enforces_authentication_ || !message.prefers_no_signature);
  MessageBuffer buffer;
  const std::size_t max_size = buffer.size() - (signer_ ? kMaxAuthenticationOverhead : 0);
  const auto encoded = encode_message(message, std::span(buffer).first(max_size));
  set_sender(encoded, get_identity(), domain_, minor_version_);
  if (is_multicast_ && !message.is_unicast) encoded[layout::kFlagsOffset] &= ~layout::kUnicastFlag;
  ByteWriter writer(buffer);
  writer.reserve_bytes(encoded.size());
  if (get_channel(message.type) == Channel::kEvent) {
    pad_event_message(writer, message.event_format, is_signed ? signer_->get_tlv_size() : 0);
  }
  if (is_signed && !signer_->sign_message(writer, destination.address)) return;
  ++counters_.sent_count;
  sink_.send_packet({destination, get_channel(message.type), writer.get_written_bytes(), token});
}

}  // namespace synctree
