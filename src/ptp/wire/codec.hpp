// Converts between IEEE 1588 messages and bytes, without allocation.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "core/packet.hpp"
#include "ptp/wire/message.hpp"

namespace synctree {

/// With the two padding bytes of PTP over IPv6, this fills a 1500-byte MTU.
inline constexpr std::size_t kMaxMessageSize = 1450;

using MessageBuffer = std::array<std::uint8_t, kMaxMessageSize>;

/// Decoded times are within these limits (2 years before the epoch, and the year 2096), so the
/// sum or difference of two cannot overflow.
inline constexpr Duration kMinWireTime{-70'000'000'000'000'000};
inline constexpr Duration kMaxWireTime{4'000'000'000'000'000'000};

[[nodiscard]] constexpr Channel get_channel(MessageType type) {
  return type <= MessageType::kDelayReq ? Channel::kEvent : Channel::kGeneral;
}

/// Reads only the messageType of `payload`, which may be malformed.
[[nodiscard]] constexpr bool has_message_type(std::span<const std::uint8_t> payload,
                                              MessageType type) {
  return !payload.empty() && static_cast<MessageType>(payload[0] & 0x0FU) == type;
}

/// Encodes `message` and returns the used prefix of `buffer`. Omits each PATH_TRACE, propagated
/// or management TLV that does not fit. Throws std::length_error if the rest does not fit, which
/// cannot happen with a `MessageBuffer`.
std::span<std::uint8_t> encode_message(const Message& message, std::span<std::uint8_t> buffer);

/// Overwrites the sequenceId and the reply item of the short-exchange Sync `encoded`.
void set_reply(std::span<std::uint8_t> encoded, std::uint16_t sequence_id, const ReplyTlv& reply,
               bool has_version_2);
/// Overwrites the freshness item that starts `encoded_item`.
void set_freshness(std::span<std::uint8_t> encoded_item, const FreshnessTlv& freshness);

/// Overwrites the sender's fields in the header of the message `encoded`.
void set_sender(std::span<std::uint8_t> encoded, PortIdentity source_port, std::uint8_t domain,
                std::uint8_t minor_version);

/// Decodes `payload` into the default-constructed `message`. Returns false if it is malformed or
/// outside the profile. Spans in `message` are valid while `payload` is, and until the thread
/// decodes another Announce.
[[nodiscard]] bool decode_message(std::span<const std::uint8_t> payload, Message& message);

}  // namespace synctree
