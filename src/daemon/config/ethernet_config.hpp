// The [[ethernet_port]] tables of the configuration file.
#pragma once

#include <vector>

#include "node/node_config.hpp"

namespace synctree {

class TomlTable;

/// Throws `InputError` with the file, line and key.
[[nodiscard]] std::vector<EthernetPortConfig> read_ethernet_ports(const TomlTable& root);

/// Returns the name of the table of `parent`, which has `parent_index` among the node's parents.
[[nodiscard]] std::string format_parent_table(const NodeConfig& node, const ParentConfig& parent,
                                              std::size_t parent_index);

}  // namespace synctree
