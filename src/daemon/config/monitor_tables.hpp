// The [[monitor]] tables of the configuration file.
#pragma once

#include "node/node_config.hpp"

namespace synctree {

class TomlTable;

/// `node` must have its ports, parents and server. Throws `InputError` with the file, line and key.
[[nodiscard]] std::vector<MonitorConfig> read_monitors(const TomlTable& root,
                                                       const NodeConfig& node);

}  // namespace synctree
