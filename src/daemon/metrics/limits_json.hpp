// The declared limits in force, which synctree-fleet compares with its plan.
#pragma once

#include "daemon/config/daemon_config.hpp"
#include "util/json.hpp"

namespace synctree {

/// Returns `node`, and `parents` in file order. Members have the names of the configuration keys,
/// and are absent if not declared.
[[nodiscard]] Json encode_limits(const DaemonConfig& config);
[[nodiscard]] Json encode_parent_limits(const ParentConfig& parent);

}  // namespace synctree
