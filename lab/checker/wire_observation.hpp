// Classifies PTP datagrams for the checker. Header-only, and independent of the product's codec.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace synctree::lab {

namespace ptp_layout {

// IEEE 1588-2019 clauses 13.3, 13.12 and 16.1.4.2.
inline constexpr unsigned kSync = 0x0;
inline constexpr unsigned kDelayReq = 0x1;
inline constexpr unsigned kFollowUp = 0x8;
inline constexpr unsigned kDelayResp = 0x9;
inline constexpr unsigned kAnnounce = 0xB;
inline constexpr unsigned kSignaling = 0xC;
inline constexpr unsigned kGrantTlv = 0x0005;
inline constexpr unsigned kAuthenticationTlv = 0x8009;
inline constexpr unsigned kTwoStepFlag = 0x02;
inline constexpr std::size_t kFlagFieldOffset = 6;
inline constexpr std::size_t kFirstTlvOffset = 44;  ///< In Sync and in Signaling.
inline constexpr std::size_t kTlvHeaderSize = 4;
inline constexpr std::size_t kGrantDurationOffset = 6;
inline constexpr std::size_t kGrantTlvSize = 12;

[[nodiscard]] inline unsigned read_uint16(std::span<const std::uint8_t> bytes, std::size_t offset) {
  return static_cast<unsigned>(bytes[offset]) << 8U | bytes[offset + 1];
}

[[nodiscard]] inline unsigned read_message_type(std::span<const std::uint8_t> payload) {
  return payload[0] & 0x0FU;
}

[[nodiscard]] inline bool contains_grant(std::span<const std::uint8_t> payload) {
  for (std::size_t offset = kFirstTlvOffset; offset + kGrantTlvSize <= payload.size();
       offset += kTlvHeaderSize + read_uint16(payload, offset + 2)) {
    const std::size_t duration_offset = offset + kGrantDurationOffset;
    const bool is_denial = read_uint16(payload, duration_offset) == 0 &&
                           read_uint16(payload, duration_offset + 2) == 0;
    if (read_uint16(payload, offset) == kGrantTlv && !is_denial) return true;
  }
  return false;
}

}  // namespace ptp_layout

/// Returns true if `payload` carries a server's timestamp or grants service.
[[nodiscard]] inline bool is_service_packet(std::span<const std::uint8_t> payload) {
  if (payload.size() < ptp_layout::kFirstTlvOffset) return false;
  const unsigned type = ptp_layout::read_message_type(payload);
  if (type == ptp_layout::kSignaling) return ptp_layout::contains_grant(payload);
  return type == ptp_layout::kSync || type == ptp_layout::kFollowUp ||
         type == ptp_layout::kDelayResp || type == ptp_layout::kAnnounce;
}

[[nodiscard]] inline bool is_delay_request(std::span<const std::uint8_t> payload) {
  return payload.size() >= ptp_layout::kFirstTlvOffset &&
         ptp_layout::read_message_type(payload) == ptp_layout::kDelayReq;
}

/// Returns true if `payload` answers a Delay_Req: a Delay_Resp, or the Sync of a short exchange,
/// which is the only Sync with a TLV other than AUTHENTICATION and with twoStepFlag clear.
[[nodiscard]] inline bool completes_exchange(std::span<const std::uint8_t> payload) {
  if (payload.size() < ptp_layout::kFirstTlvOffset + ptp_layout::kTlvHeaderSize) return false;
  const unsigned type = ptp_layout::read_message_type(payload);
  if (type != ptp_layout::kSync) return type == ptp_layout::kDelayResp;
  if ((payload[ptp_layout::kFlagFieldOffset] & ptp_layout::kTwoStepFlag) != 0) return false;
  return ptp_layout::read_uint16(payload, ptp_layout::kFirstTlvOffset) !=
         ptp_layout::kAuthenticationTlv;
}

}  // namespace synctree::lab
