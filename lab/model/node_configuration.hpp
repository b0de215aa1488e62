// What the lab tells a node, in `run` and `simulate` alike.
#pragma once

#include "lab/model/addressing.hpp"
#include "node/node_config.hpp"

namespace synctree::lab {

/// Returns the key that every node of a scenario with `authentication` has.
[[nodiscard]] AuthenticationConfig make_authentication_config(const Scenario& scenario);

/// The result holds the role, candidate parents, rate, `max_clients`, timestamp error limit and
/// declared limits. It does not depend on the seed, the events or any undeclared model parameter.
[[nodiscard]] NodeConfig make_node_config(const Scenario& scenario, NodeIndex node,
                                          const AddressPlan& addresses);

}  // namespace synctree::lab
