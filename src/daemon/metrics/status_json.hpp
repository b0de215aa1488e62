// The JSON forms of a node's status, as `synctreectl --json`, the log and the metrics use them.
#pragma once

#include <string>

#include "linux/runtime_config.hpp"
#include "node/node_status.hpp"
#include "util/json.hpp"

namespace synctree {

[[nodiscard]] Json encode_status(const NodeStatus& status, const RuntimeCounters& counters);
[[nodiscard]] Json encode_source(const ParentStatus& parent);
[[nodiscard]] Json encode_client(const ClientStatus& client);
[[nodiscard]] Json encode_event(const NodeEvent& event);

}  // namespace synctree
