// One neighbouring radio, as configured.
#pragma once

#include <string>

#include "core/packet.hpp"

namespace synctree {

struct NeighborConfig {
  std::string name;
  Endpoint endpoint;
  std::string interface_name;  ///< The runtime resolves it to `endpoint.interface_index`.
};

}  // namespace synctree
