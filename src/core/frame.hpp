// PTP messages in Ethernet frames, as the I/O-free components see them.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "core/packet.hpp"

namespace synctree {

using MacAddress = std::array<std::uint8_t, 6>;

inline constexpr std::uint16_t kPtpEtherType = 0x88F7;
/// ITU-T G.8275.1 6.2.6: a port sends to one of these two addresses, and receives from both.
inline constexpr MacAddress kNonForwardableAddress{0x01, 0x80, 0xC2, 0x00, 0x00, 0x0E};
inline constexpr MacAddress kForwardableAddress{0x01, 0x1B, 0x19, 0x00, 0x00, 0x00};

/// Components that distinguish their peers by endpoint take a MAC address in this form.
[[nodiscard]] inline Endpoint make_frame_endpoint(const MacAddress& address) {
  Endpoint endpoint;
  std::ranges::copy(address, endpoint.address.begin());
  return endpoint;
}

[[nodiscard]] inline MacAddress get_mac_address(const Endpoint& frame_endpoint) {
  MacAddress address{};
  std::copy_n(frame_endpoint.address.begin(), address.size(), address.begin());
  return address;
}

struct IncomingFrame {
  std::size_t port_index = 0;  ///< In `NodeConfig::ethernet_ports`.
  MacAddress source{};
  std::span<const std::uint8_t> payload;  ///< The bytes after the EtherType, with any padding.
  /// As the NIC stamped it, before the ingress latency is applied. Absent if it was not stamped.
  std::optional<OscillatorTime> receive_time;
};

struct OutgoingFrame {
  std::size_t port_index = 0;
  MacAddress destination{};
  std::span<const std::uint8_t> payload;  ///< Valid only during `send_frame`.
  TimestampToken token = 0;               ///< Zero requests no timestamp.
};

class FrameSink {
 public:
  virtual ~FrameSink() = default;
  /// Has the contract of `PacketSink::send_packet`. The default is a host without Ethernet ports.
  virtual void send_frame(const OutgoingFrame& /*frame*/) {}
};

}  // namespace synctree
