// A bundle carries several packets in one datagram. It is a sequence of `PacketHeader` and payload.
// See journal/multi-host-lab.md.
#pragma once

#include <sys/socket.h>

#include <cstring>

#include "lab/shared_state/host_ports.hpp"
#include "lab/shared_state/shared_state.hpp"

namespace synctree::lab {

/// The UDP payload of a 1,500-byte IPv4 packet.
inline constexpr std::size_t kMaxPayloadSize = 1472;
inline constexpr std::size_t kMaxBundleSize = 16'000;
/// The kernel limits it to net.core.rmem_max.
inline constexpr int kBundleReceiveBufferSize = 4 << 20;

/// The ports are those that the programs use.
struct PacketHeader {
  ScenarioTime egress_time;
  NodeIndex source_node;
  NodeIndex destination_node;
  in_port_t source_port;
  in_port_t destination_port;
  std::uint32_t payload_size;
};

struct BundledPacket {
  PacketHeader header;
  std::span<const std::uint8_t> bytes;  ///< The header and the payload.

  [[nodiscard]] auto get_payload() const { return bytes.subspan(sizeof header); }
};

/// Removes the first packet from `bundle` and returns it. Returns nothing at the end, and for a
/// truncated or oversized packet.
[[nodiscard]] inline std::optional<BundledPacket> take_packet(
    std::span<const std::uint8_t>& bundle) {
  PacketHeader header{};
  if (bundle.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, bundle.data(), sizeof header);
  const std::size_t size = sizeof header + header.payload_size;
  if (header.payload_size > kMaxPayloadSize || size > bundle.size()) return std::nullopt;
  return BundledPacket{header, std::exchange(bundle, bundle.subspan(size)).first(size)};
}

/// Returns whether the gateway or a `BundleSocket` receives for `port` of `node`, in bundles.
[[nodiscard]] bool requires_bundles(const SharedState& state, NodeIndex node, in_port_t port);

/// Collects packets in one bundle for each receiving socket. It never allocates, and it touches
/// only the memory that it fills.
class BundleWriter {
 public:
  using SendFunction = int (*)(int, mmsghdr*, unsigned, int);

  /// `send_messages` is sendmmsg(2).
  BundleWriter(const SharedState& state, SendFunction send_messages)
      : state_(state), send_messages_(send_messages) {}

  /// Sends from `descriptor` if no bundle is free. Both nodes of `header` must exist.
  void add_packet(int descriptor, const PacketHeader& header,
                  std::span<const std::uint8_t> payload);
  /// A bundle that the kernel refuses is lost.
  void send_bundles(int descriptor);
  [[nodiscard]] bool is_empty() const { return bundle_count_ == 0; }

 private:
  static constexpr std::size_t kMaxBundleCount = 64;

  struct Bundle {
    sockaddr_in destination;
    in_addr_t source;  ///< `INADDR_ANY` for the address of the sending socket.
    std::uint32_t size;
  };

  [[nodiscard]] Bundle route_packet(const PacketHeader& header) const;

  const SharedState& state_;
  SendFunction send_messages_;
  std::size_t bundle_count_ = 0;
  std::array<Bundle, kMaxBundleCount> bundles_;
  std::array<std::array<std::uint8_t, kMaxBundleSize>, kMaxBundleCount> contents_;
};

}  // namespace synctree::lab
