// Whom a server may serve.
#pragma once

#include <cstdint>
#include <vector>

#include "core/packet.hpp"

namespace synctree {

struct ServerConfig {
  std::uint32_t max_clients = 4096;         ///< Active and standby together.
  std::vector<IpNetwork> allowed_networks;  ///< Empty serves nobody.
};

}  // namespace synctree
