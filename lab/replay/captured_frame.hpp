// Finds the PTP message in a captured frame.
#pragma once

#include <optional>
#include <span>

#include "core/packet.hpp"

namespace synctree::lab {

/// Where a link-layer header has its EtherType.
struct LinkLayer {
  std::size_t ether_type_offset = 0;
  std::size_t header_size = 0;
};

struct CapturedMessage {
  // Both are zero for PTP directly over Ethernet.
  IpAddress source{};
  IpAddress destination{};
  std::span<const std::uint8_t> payload;
  std::size_t padding_size = 0;  ///< After each message.

  /// Moves `payload` to the next message. With segmentation offload, a frame can hold several.
  void skip_message();
};

/// Returns nothing unless `frame` is PTP over Ethernet, UDP/IPv4 or UDP/IPv6, with any VLAN tags.
[[nodiscard]] std::optional<CapturedMessage> find_ptp_message(std::span<const std::uint8_t> frame,
                                                              LinkLayer link_layer);

}  // namespace synctree::lab
