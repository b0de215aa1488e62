// Whom a server may serve.
#pragma once

#include <cstdint>
#include <vector>

#include "core/packet.hpp"

namespace synctree {

struct ServerConfig {
  std::uint32_t max_clients = 4096;         ///< Active and standby together.
  std::vector<IpNetwork> allowed_networks;  ///< Empty serves nobody.
  /// False on a NIC that gives no transmit timestamp for a Sync whose twoStepFlag is clear.
  bool allows_short_exchange = true;
};

}  // namespace synctree
