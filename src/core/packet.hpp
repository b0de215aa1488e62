// Datagrams as the I/O-free components see them.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include "core/time.hpp"

namespace synctree {

/// An IPv6 address, or an IPv4-mapped one (::ffff:a.b.c.d), in network byte order.
using IpAddress = std::array<std::uint8_t, 16>;

/// Such an address identifies a host only together with an interface.
[[nodiscard]] inline bool is_link_local(const IpAddress& address) {
  return address[0] == 0xFE && (address[1] & 0xC0U) == 0x80;
}

/// `prefix_length` counts bits of the 128-bit form, so an IPv4 /24 is 120.
struct IpNetwork {
  IpAddress address{};
  std::uint8_t prefix_length = 128;

  friend bool operator==(const IpNetwork&, const IpNetwork&) = default;
};

/// A PTP port on the network. Its general port is always `event_port` + 1.
struct Endpoint {
  IpAddress address{};
  std::uint16_t event_port = 319;
  // The transport sets these, so that a reply to a copy of a packet's source leaves where that
  // packet arrived. Zero is unspecified, and compares equal to any value.
  std::uint16_t local_address_index = 0;
  std::uint32_t interface_index = 0;

  /// Returns `interface_index` if it is part of the address, and otherwise 0.
  [[nodiscard]] std::uint32_t get_scope_id() const {
    return is_link_local(address) ? interface_index : 0;
  }

  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
  /// GCC expands this inline, but calls the library for the default comparison.
  friend bool operator==(const Endpoint& left, const Endpoint& right) {
    const auto matches = [](std::uint32_t first, std::uint32_t second) {
      return first == second || first == 0 || second == 0;
    };
    return std::memcmp(left.address.data(), right.address.data(), sizeof(IpAddress)) == 0 &&
           left.event_port == right.event_port &&
           matches(left.local_address_index, right.local_address_index) &&
           matches(left.interface_index, right.interface_index);
  }
};

enum class Channel : std::uint8_t { kEvent, kGeneral };

/// Ties a transmit timestamp to its packet. Zero requests no timestamp.
using TimestampToken = std::uint64_t;
/// Set in the tokens of a node's client side, clear in those of its server.
inline constexpr TimestampToken kClientTokenFlag = TimestampToken{1} << 63;

struct IncomingPacket {
  Endpoint source;
  Channel channel = Channel::kEvent;
  std::span<const std::uint8_t> payload;
  std::optional<OscillatorTime> receive_time;  ///< Absent if the packet was not stamped.
};

struct OutgoingPacket {
  Endpoint destination;
  Channel channel = Channel::kEvent;
  std::span<const std::uint8_t> payload;  ///< Valid only during `send_packet`.
  TimestampToken token = 0;
};

class PacketSink {
 public:
  virtual ~PacketSink() = default;
  /// Queues `packet` and never calls back into the sender. The packet may be lost, and its
  /// timestamp may be lost, late or out of order.
  virtual void send_packet(const OutgoingPacket& packet) = 0;
  /// Starts to load what `send_packet` will read for packets to `destinations`.
  virtual void prefetch_destinations(std::span<const Endpoint> /*destinations*/) const {}
};

}  // namespace synctree
