// The keys of the configuration file: the node's, and those of single networks, parents and ports.
#pragma once

#include <string>

#include "node/node_config.hpp"

namespace synctree {

class TomlTable;

/// `node` must already have its parents, its Ethernet ports and its allowed networks. `key_path` is
/// the resolved `authentication.sa_file`, or empty. Throws `InputError`.
void read_authentication(const TomlTable& root, const std::string& key_path, NodeConfig& node);

}  // namespace synctree
