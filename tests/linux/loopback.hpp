// Loopback addresses and waiting, for tests with real sockets.
#pragma once

#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "core/packet.hpp"
#include "linux/loop/event_loop.hpp"
#include "linux/udp/socket_address.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

constexpr IpAddress kIpv6Loopback{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1};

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

/// Moves the process to a network namespace whose loopback interface has `mtu`.
inline void enter_network_namespace(int mtu, int other_namespaces = CLONE_NEWUSER) {
  check_system_call(::unshare(other_namespaces | CLONE_NEWNET), "unshare");
  const FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM, 0));
  ifreq request{{"lo"}};
  request.ifr_mtu = mtu;
  check_system_call(::ioctl(socket.get(), SIOCSIFMTU, &request), "SIOCSIFMTU");
  request.ifr_flags = IFF_UP;
  check_system_call(::ioctl(socket.get(), SIOCSIFFLAGS, &request), "SIOCSIFFLAGS");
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
