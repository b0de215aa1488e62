// The daemon's log: one JSON object per line on standard error.
#pragma once

#include <string_view>

#include "node/node_status.hpp"
#include "util/json.hpp"

namespace synctree {

enum class LogLevel : std::uint8_t { kInfo, kWarning };

/// Writes {"time", "level", "event": `event_name`} followed by the members of `fields`. Never
/// blocks. The first call starts a thread, which inherits the signal mask.
void log_event(LogLevel level, std::string_view event_name, const Json& fields);
void log_node_event(const NodeEvent& event);

/// Waits up to 1 s for the lines that are not written yet.
void flush_log();
[[nodiscard]] std::uint64_t get_dropped_log_line_count();

}  // namespace synctree
