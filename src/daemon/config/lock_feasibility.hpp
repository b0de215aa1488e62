// Finds declarations that keep the bound above the phase budget.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "daemon/config/daemon_config.hpp"

namespace synctree {

struct LockFeasibility {
  std::optional<std::string> error;   ///< Why the node cannot lock at all.
  std::vector<std::string> warnings;  ///< Parents that cannot or may not give it a lock.
};

[[nodiscard]] LockFeasibility check_lock_feasibility(const DaemonConfig& config);

}  // namespace synctree
