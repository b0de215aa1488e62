// The G.8275.1 ports in the status.
#pragma once

#include <vector>

#include "ptp/multicast/port_config.hpp"
#include "util/json.hpp"

namespace synctree {

[[nodiscard]] Json encode_ethernet_ports(const std::vector<EthernetPortStatus>& ports);

}  // namespace synctree
