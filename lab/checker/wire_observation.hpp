// Classifies PTP datagrams for the checker. Header-only, and independent of the product's codec.
#pragma once

#include <algorithm>
#include <array>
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
inline constexpr std::size_t kPortIdentitySize = 10;
inline constexpr unsigned kExtensionTlv = 0x8000;
inline constexpr unsigned kTruncatedTlv = 0x10000;  ///< No type on the wire.
inline constexpr std::array<std::uint8_t, 4> kItemPrefix{0x02, 0x53, 0x54, 0x01};
inline constexpr std::size_t kItemHeaderSize = 6;

/// One of synctree's extension TLVs.
struct Item {
  unsigned number = 0;
  std::size_t size = 0;
};
inline constexpr Item kSessionItem{1, 2};
inline constexpr Item kReplyItem{2, 24};
inline constexpr Item kRawTimestampItem{3, 8};
inline constexpr Item kFreshnessItem{5, 32};
inline constexpr Item kLinkItem{8, 76};
inline constexpr Item kPremisesItem{10, 30};

[[nodiscard]] inline unsigned read_uint16(std::span<const std::uint8_t> bytes, std::size_t offset) {
  return static_cast<unsigned>(bytes[offset]) << 8U | bytes[offset + 1];
}

[[nodiscard]] inline unsigned read_message_type(std::span<const std::uint8_t> payload) {
  return payload[0] & 0x0FU;
}

struct Tlv {
  unsigned type = 0;
  std::span<const std::uint8_t> value;

  [[nodiscard]] bool is_item(Item item) const {
    return type == kExtensionTlv && value.size() == kItemHeaderSize + item.size &&
           read_uint16(value, kItemPrefix.size()) == item.number &&
           std::ranges::equal(value.first(kItemPrefix.size()), kItemPrefix);
  }
};

/// Returns whether `predicate` holds for a TLV of `payload`, which is no Announce. Bytes that form
/// no whole TLV count as one of type `kTruncatedTlv`.
[[nodiscard]] bool has_tlv(std::span<const std::uint8_t> payload, auto predicate) {
  const std::size_t offset =
      kFirstTlvOffset + (read_message_type(payload) == kDelayResp ? kPortIdentitySize : 0);
  for (auto rest = payload.subspan(std::min(offset, payload.size())); !rest.empty();) {
    if (rest.size() < kTlvHeaderSize || rest.size() < kTlvHeaderSize + read_uint16(rest, 2))
      return predicate(Tlv{kTruncatedTlv, rest});
    const Tlv tlv{read_uint16(rest, 0), rest.subspan(kTlvHeaderSize, read_uint16(rest, 2))};
    if (predicate(tlv)) return true;
    rest = rest.subspan(kTlvHeaderSize + tlv.value.size());
  }
  return false;
}

/// A denial has a duration of zero.
[[nodiscard]] inline bool is_grant(const Tlv& tlv) {
  constexpr std::size_t kOffset = kGrantDurationOffset - kTlvHeaderSize;
  return tlv.type == kGrantTlv && kTlvHeaderSize + tlv.value.size() >= kGrantTlvSize &&
         (read_uint16(tlv.value, kOffset) != 0 || read_uint16(tlv.value, kOffset + 2) != 0);
}

}  // namespace ptp_layout

/// Returns true if `payload` carries a server's timestamp or grants service.
[[nodiscard]] inline bool is_service_packet(std::span<const std::uint8_t> payload) {
  if (payload.size() < ptp_layout::kFirstTlvOffset) return false;
  const unsigned type = ptp_layout::read_message_type(payload);
  if (type == ptp_layout::kSignaling) return ptp_layout::has_tlv(payload, ptp_layout::is_grant);
  return type == ptp_layout::kSync || type == ptp_layout::kFollowUp ||
         type == ptp_layout::kDelayResp || type == ptp_layout::kAnnounce;
}

[[nodiscard]] inline bool is_delay_request(std::span<const std::uint8_t> payload) {
  return payload.size() >= ptp_layout::kFirstTlvOffset &&
         ptp_layout::read_message_type(payload) == ptp_layout::kDelayReq;
}

/// Returns true if `payload` answers a Delay_Req: a Delay_Resp, or the Sync of a short exchange,
/// which is the only Sync with a TLV other than AUTHENTICATION and with twoStepFlag clear.
[[nodiscard]] inline bool is_reply(std::span<const std::uint8_t> payload) {
  if (payload.size() < ptp_layout::kFirstTlvOffset + ptp_layout::kTlvHeaderSize) return false;
  const unsigned type = ptp_layout::read_message_type(payload);
  if (type != ptp_layout::kSync) return type == ptp_layout::kDelayResp;
  if ((payload[ptp_layout::kFlagFieldOffset] & ptp_layout::kTwoStepFlag) != 0) return false;
  return ptp_layout::read_uint16(payload, ptp_layout::kFirstTlvOffset) !=
         ptp_layout::kAuthenticationTlv;
}

/// Returns true for a reply that is not link-only. Only such a reply lets a node follow its sender.
[[nodiscard]] inline bool completes_exchange(std::span<const std::uint8_t> payload) {
  return is_reply(payload) && !ptp_layout::has_tlv(payload, [](const ptp_layout::Tlv& tlv) {
           return tlv.is_item(ptp_layout::kLinkItem);
         });
}

/// Returns true for a link-only reply, and for a denial in a session of synctree.
[[nodiscard]] inline bool is_timeless_answer(std::span<const std::uint8_t> payload) {
  using ptp_layout::Tlv;
  if (is_reply(payload)) return !completes_exchange(payload);
  const auto is_denial = [](const Tlv& tlv) {
    return tlv.type == ptp_layout::kGrantTlv && !ptp_layout::is_grant(tlv);
  };
  return payload.size() >= ptp_layout::kFirstTlvOffset &&
         ptp_layout::read_message_type(payload) == ptp_layout::kSignaling &&
         ptp_layout::has_tlv(payload, is_denial) &&
         ptp_layout::has_tlv(payload,
                             [](const Tlv& tlv) { return tlv.is_item(ptp_layout::kSessionItem); });
}

}  // namespace synctree::lab
