// Decides from the wire alone which packets of a relay give time. See ptp/wire/README.md.
#pragma once

#include <algorithm>
#include <unordered_set>

#include "lab/checker/wire_observation.hpp"

namespace synctree::lab {

namespace ptp_layout {

inline constexpr unsigned kRequestTlv = 0x0004;
inline constexpr unsigned kAcknowledgeCancelTlv = 0x0007;
inline constexpr unsigned kPadTlv = 0x8008;
inline constexpr unsigned kLinkOnlyFlag = 0x40;
inline constexpr std::size_t kTimePropertiesOffset = 7;
inline constexpr std::size_t kCorrectionOffset = 8;
inline constexpr std::size_t kCorrectionSize = 8;
inline constexpr std::size_t kTypeSpecificOffset = 16;
inline constexpr std::size_t kTypeSpecificSize = 4;
inline constexpr std::size_t kTimestampOffset = 34;
inline constexpr std::size_t kTimestampSize = 10;

[[nodiscard]] inline bool is_zero(std::span<const std::uint8_t> bytes) {
  return std::ranges::all_of(bytes, [](std::uint8_t byte) { return byte == 0; });
}

[[nodiscard]] inline bool has_link_only_flag(const Tlv& tlv) {
  return tlv.is_item(kSessionItem) && (tlv.value[kItemHeaderSize] & kLinkOnlyFlag) != 0;
}

/// This is an allow list, so an unknown TLV, a longer item and data in padding all count as time.
[[nodiscard]] inline bool holds_no_time(const Tlv& tlv) {
  if (tlv.type == kPadTlv) return is_zero(tlv.value);
  if (tlv.type == kAuthenticationTlv) return true;
  if (tlv.type >= kRequestTlv && tlv.type <= kAcknowledgeCancelTlv)
    return kTlvHeaderSize + tlv.value.size() <= kGrantTlvSize;
  return std::ranges::any_of(std::array{kSessionItem, kReplyItem, kRawTimestampItem, kFreshnessItem,
                                        kPremisesItem, kLinkItem},
                             [&](Item item) { return tlv.is_item(item); });
}

/// Returns true for a timing message without time, and for a grant that is marked as link-only.
[[nodiscard]] inline bool is_link_only(std::span<const std::uint8_t> payload) {
  const unsigned type = read_message_type(payload);
  // A Delay_Resp returns the correctionField of its request.
  if (type == kAnnounce || payload[kTimePropertiesOffset] != 0 ||
      (type != kDelayResp && !is_zero(payload.subspan(kCorrectionOffset, kCorrectionSize))) ||
      !is_zero(payload.subspan(kTypeSpecificOffset, kTypeSpecificSize)) ||
      has_tlv(payload, [](const Tlv& tlv) { return !holds_no_time(tlv); }))
    return false;
  return type == kSignaling ? has_tlv(payload, has_link_only_flag)
                            : is_zero(payload.subspan(kTimestampOffset, kTimestampSize));
}

/// A grant or a CANCEL with the session item can come from the same peer in its role as a server.
[[nodiscard]] inline bool is_session_request(std::span<const std::uint8_t> payload) {
  return payload.size() >= kFirstTlvOffset && read_message_type(payload) == kSignaling &&
         has_tlv(payload, [](const Tlv& tlv) { return tlv.type == kRequestTlv; }) &&
         has_tlv(payload, [](const Tlv& tlv) { return tlv.is_item(kSessionItem); });
}

}  // namespace ptp_layout

/// Observes one process of a relay. A `peer` is any index that identifies the other end of a link.
class ServiceDetector {
 public:
  void observe_received_packet(std::uint32_t peer, std::span<const std::uint8_t> payload) {
    if (!ptp_layout::is_session_request(payload)) return;
    if (ptp_layout::has_tlv(payload, ptp_layout::has_link_only_flag)) {
      link_only_peers_.insert(peer);
    } else {
      link_only_peers_.erase(peer);
    }
  }

  /// Returns true for each server message and grant, except a link-only one to a `peer` whose last
  /// session request asked for that.
  [[nodiscard]] bool is_service(std::uint32_t peer, std::span<const std::uint8_t> payload) const {
    return is_service_packet(payload) &&
           !(link_only_peers_.contains(peer) && ptp_layout::is_link_only(payload));
  }

 private:
  std::unordered_set<std::uint32_t> link_only_peers_;
};

}  // namespace synctree::lab
