// The JSON forms of a node's status, as `synctreectl --json`, the log and the metrics use them.
#pragma once

#include <string>

#include "control/control_client.hpp"
#include "linux/runtime_config.hpp"
#include "node/node_status.hpp"

namespace synctree {

[[nodiscard]] Json encode_status(const NodeStatus& status, const RuntimeCounters& counters);
[[nodiscard]] Json encode_client(const ClientStatus& client);
[[nodiscard]] Json encode_event(const NodeEvent& event);

/// Returns one line without its newline. Bytes that are not UTF-8, as in a path, become U+FFFD.
[[nodiscard]] std::string serialize_json(const Json& value);

}  // namespace synctree
