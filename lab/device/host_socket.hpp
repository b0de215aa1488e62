// The real UDP socket behind a simulated one, and the true times at which datagrams cross it.
#pragma once

#include <netinet/in.h>

#include <array>
#include <optional>
#include <span>

#include "lab/shared_state/bundle.hpp"

namespace synctree::lab {

inline constexpr std::size_t kMaxBatchSize = 32;

struct Datagram {
  sockaddr_in address;  ///< The peer, with its host port.
  std::size_t size;
  /// When the datagram left the sender. In `kernel` mode the receiver knows only
  /// `host_receive_time`, and the sender has `kNever` if the kernel gave no timestamp.
  ScenarioTime egress_time;
  ScenarioTime host_receive_time;
  unsigned timestamping_flags;  ///< The sender's SO_TIMESTAMPING flags for this datagram.
  /// A bundle, or a payload and then in `hardware` mode a trailer with `egress_time`.
  std::array<std::uint8_t, kMaxBundleSize> bytes;

  [[nodiscard]] std::span<const std::uint8_t> get_payload() const { return {bytes.data(), size}; }
};

/// Returns the process's scratch datagrams, which need the mutex of the sockets.
[[nodiscard]] std::span<Datagram, kMaxBatchSize> get_datagram_buffers();

/// Makes the kernel stamp the datagrams of `descriptor`. Returns as setsockopt(2) does.
[[nodiscard]] int enable_kernel_timestamps(int descriptor);

/// Sends `datagrams` and sets their `egress_time`. One that the kernel refuses is lost.
void send_datagrams(int descriptor, std::span<Datagram> datagrams);

/// Fills a prefix of `datagrams` without blocking, and returns it.
[[nodiscard]] std::span<Datagram> receive_datagrams(int descriptor, std::span<Datagram> datagrams);
/// Sets `egress_time` of a received `datagram` that is no bundle, and leaves only its payload.
void read_egress_time(Datagram& datagram);

}  // namespace synctree::lab
