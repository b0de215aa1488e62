// Formats the daemon's replies for a terminal.
#pragma once

#include <string>

#include "util/json.hpp"

namespace synctree {

/// Returns the state, followed by the reason unless it is locked.
[[nodiscard]] std::string format_state(const Json& status);
[[nodiscard]] std::string format_status(const Json& status);
[[nodiscard]] std::string format_sources(const Json& sources);
/// Returns the keys to add to each [[parent]] table.
[[nodiscard]] std::string format_calibrations(const Json& sources);
[[nodiscard]] std::string format_neighbors(const Json& neighbors);
[[nodiscard]] std::string format_clients(const Json& clients);
[[nodiscard]] std::string format_monitored_clients(const Json& clients);
[[nodiscard]] std::string format_performance_records(const Json& records);
[[nodiscard]] std::string format_ports(const Json& ports);

}  // namespace synctree
