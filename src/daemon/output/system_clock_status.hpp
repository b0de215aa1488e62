// The bound and state of the system clocks, for the status and chronyd.
#pragma once

#include <optional>

#include "clock/page/system_clock.hpp"
#include "linux/node_runtime.hpp"
#include "util/json.hpp"

namespace synctree {

/// Measures as `synctree_read_system_clock` does. Empty if that call would fail.
[[nodiscard]] std::optional<SystemClockBracket> measure_system_clock(NodeRuntime& runtime);

[[nodiscard]] Json encode_system_clocks(const std::optional<SystemClockBracket>& sample);

}  // namespace synctree
