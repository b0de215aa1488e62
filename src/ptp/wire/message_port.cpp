#include "ptp/wire/message_port.hpp"

#include "ptp/wire/codec.hpp"
#include "ptp/wire/layout.hpp"
#include "ptp/wire/message_signer.hpp"
#include "ptp/wire/replay_guard.hpp"

namespace synctree {
namespace {

constexpr std::size_t kMaxAuthenticationOverhead =
    layout::kTlvHeaderSize + layout::kExtensionHeaderSize + layout::kFreshnessSize +
    MessageSigner::kMaxTlvSize;

bool is_challenge(const Message& message) {
  return message.type == MessageType::kSignaling && message.negotiations.empty();
}

}  // namespace

MessagePort::MessagePort(const PortConfig& config, PacketSink& sink, std::uint64_t random_seed)
    : sink_(sink), replay_guard_(std::make_unique<ReplayGuard>(random_seed)) {
  reconfigure(config);
}

MessagePort::~MessagePort() = default;

void MessagePort::reconfigure(const PortConfig& config) {
  signer_ =
      config.authentication ? std::make_unique<MessageSigner>(*config.authentication) : nullptr;
  identity_ = config.identity;
  domain_ = config.domain;
  minor_version_ = config.minor_version;
}

bool MessagePort::receive_message(const IncomingPacket& packet, Message& message) {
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
                               TimestampToken token) {
  if (!signer_) {
    transmit_message(destination, message, token);
    return;
  }
  Message numbered_message = message;
  numbered_message.freshness = replay_guard_->make_tlv(destination);
  transmit_message(destination, numbered_message, token);
}

bool MessagePort::authenticate_message(const IncomingPacket& packet, const Message& message) {
  if (!signer_->verify_message(packet.payload, message.authentication)) {
    ++counters_.authentication_failure_count;
    return false;
  }
  const bool is_reflected = message.source_port.clock_identity == identity_;
  const ReplayVerdict verdict = is_reflected ? ReplayVerdict::kReplayed
                                             : replay_guard_->check_message(packet.source, message);
  if (verdict == ReplayVerdict::kReplayed) ++counters_.replay_count;
  if (is_challenge(message)) return false;
  if (verdict == ReplayVerdict::kUnproven) {
    Message challenge{.type = MessageType::kSignaling, .target_port = message.source_port};
    challenge.freshness = replay_guard_->make_challenge(packet.source, *message.freshness);
    transmit_message(packet.source, challenge, 0);
  }
  return verdict == ReplayVerdict::kFresh;
}

void MessagePort::transmit_message(const Endpoint& destination, const Message& message,
                                   TimestampToken token) {
  MessageBuffer buffer;
  const std::size_t max_size = buffer.size() - (signer_ ? kMaxAuthenticationOverhead : 0);
  const auto encoded = encode_message(message, std::span(buffer).first(max_size));
  set_sender(encoded, get_identity(), domain_, minor_version_);
  ByteWriter writer(buffer);
  writer.reserve_bytes(encoded.size());
  if (signer_) signer_->sign_message(writer);
  ++counters_.sent_count;
  sink_.send_packet({destination, get_channel(message.type), writer.get_written_bytes(), token});
}

}  // namespace synctree
