// The Ethernet, IP and UDP headers of a raw frame.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "core/packet.hpp"
#include "ptp/wire/byte_stream.hpp"

namespace synctree {

using MacAddress = std::array<std::uint8_t, 6>;

struct FrameHeader {
  /// Ethernet, IPv6 and UDP.
  static constexpr std::size_t kMaxSize = 14 + 40 + 8;

  MacAddress destination_mac{};
  MacAddress source_mac{};
  std::uint8_t dscp = 0;
  IpAddress source_address{};
  IpAddress destination_address{};  ///< Of the same IP version as `source_address`.
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;

  friend bool operator==(const FrameHeader&, const FrameHeader&) = default;
};

/// The UDP checksum field gets the sum of the pseudo-header, which checksum offload completes.
void write_frame_header(ByteWriter& writer, const FrameHeader& header, std::size_t payload_size);

/// Returns nothing unless `frame` is UDP without a VLAN tag, IP options or extension headers.
[[nodiscard]] std::optional<FrameHeader> parse_frame_header(std::span<const std::uint8_t> frame);

/// Returns the payload of `frame`, which has `header`. It is empty if a length or a checksum is
/// wrong.
[[nodiscard]] std::span<const std::uint8_t> extract_udp_payload(std::span<const std::uint8_t> frame,
                                                                const FrameHeader& header,
                                                                bool is_udp_checksum_verified);

}  // namespace synctree
