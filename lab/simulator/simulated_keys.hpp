// The keys of a simulated node.
#pragma once

#include "node/node_config.hpp"

namespace synctree::lab {

/// Replaces the shared key of `config`, if it has one, with the keys of the links of the node at
/// `address`. A fleet's nodes have the same.
void use_link_keys(const IpAddress& address, NodeConfig& config);

}  // namespace synctree::lab
