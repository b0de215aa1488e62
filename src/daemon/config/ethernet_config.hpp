// The [[ethernet_port]] tables of the configuration file.
#pragma once

#include <vector>

#include "ptp/multicast/port_config.hpp"

namespace synctree {

class TomlTable;

/// Throws `InputError` with the file, line and key.
[[nodiscard]] std::vector<EthernetPortConfig> read_ethernet_ports(const TomlTable& root);

}  // namespace synctree
