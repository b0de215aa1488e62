// Finds the IPv6 replies that must leave the choice of their source address to the kernel.
#pragma once

#include <map>
#include <utility>

#include "linux/udp/packet_buffers.hpp"

namespace synctree {

/// Linux enforces the interface of IPV6_PKTINFO only for a packet without a source address.
class SourceAddressCache {
 public:
  /// Returns whether the kernel selects the address of `origin` on its interface, but another one
  /// on the preferred route to `destination`.
  [[nodiscard]] bool should_omit_address(const LocalAddress& origin, const IpAddress& destination);

 private:
  struct Entry {
    MonotonicTime expiry = MonotonicTime::min();
    bool omits_address = false;
  };

  std::map<std::pair<IpAddress, LocalAddress>, Entry> entries_;
  MonotonicTime last_expiry_;
};

}  // namespace synctree
