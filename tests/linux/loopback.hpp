// Loopback addresses and waiting, for tests with real sockets.
#pragma once

#include <unistd.h>

#include "core/packet.hpp"
#include "linux/event_loop.hpp"
#include "linux/socket_address.hpp"

namespace synctree {

/// The port depends on the process ID, so that tests can run in parallel. It is below the
/// ephemeral range.
inline Endpoint make_loopback_endpoint(std::uint8_t host_index) {
  const auto process_id = static_cast<unsigned>(::getpid());
  Endpoint endpoint{kIpv4AnyAddress, static_cast<std::uint16_t>(2000 + process_id % 2000 * 4)};
  endpoint.address[12] = 127;
  endpoint.address[13] = 250;
  endpoint.address[14] = static_cast<std::uint8_t>(process_id / 2000);
  endpoint.address[15] = host_index;
  return endpoint;
}

/// Runs `loop` until `predicate` holds. Returns false after `timeout`.
inline bool wait_until(EventLoop& loop, const std::function<bool()>& predicate,
                       Duration timeout = 60s) {
  const MonotonicTime deadline = read_monotonic_time() + timeout;
  while (!predicate()) {
    if (read_monotonic_time() > deadline) return false;
    loop.run_for(2ms);
  }
  return true;
}

}  // namespace synctree
