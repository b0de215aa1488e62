// The real UDP socket behind a simulated one, and the true times at which datagrams cross it.
#pragma once

#include <netinet/in.h>

#include <array>
#include <optional>
#include <span>

#include "lab/model/scenario_time.hpp"

namespace synctree::lab {

/// The UDP payload of a 1,500-byte IPv4 packet.
inline constexpr std::size_t kMaxPayloadSize = 1472;
inline constexpr std::size_t kMaxBatchSize = 32;

struct Datagram {
  sockaddr_in address;  ///< The peer, with its host port.
  std::size_t size;
  /// When the datagram left the sender. In `kernel` mode the receiver knows only
  /// `host_receive_time`, and the sender has `kNever` if the kernel gave no timestamp.
  ScenarioTime egress_time;
  ScenarioTime host_receive_time;
  unsigned timestamping_flags;  ///< The sender's SO_TIMESTAMPING flags for this datagram.
  /// The payload, then in `hardware` mode a trailer with `egress_time`.
  std::array<std::uint8_t, kMaxPayloadSize + sizeof(ScenarioTime)> bytes;

  [[nodiscard]] std::span<const std::uint8_t> get_payload() const { return {bytes.data(), size}; }
};

/// Returns the calling thread's scratch datagrams.
[[nodiscard]] std::span<Datagram, kMaxBatchSize> get_datagram_buffers();

/// Makes the kernel stamp the datagrams of `descriptor`. Returns as setsockopt(2) does.
[[nodiscard]] int enable_kernel_timestamps(int descriptor);

/// Sends `datagrams` and sets their `egress_time`. One that the kernel refuses is lost.
void send_datagrams(int descriptor, std::span<Datagram> datagrams);

/// Fills a prefix of `datagrams` without blocking, and returns it.
[[nodiscard]] std::span<Datagram> receive_datagrams(int descriptor, std::span<Datagram> datagrams);

}  // namespace synctree::lab
