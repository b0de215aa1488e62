// Decides when a free-running node takes its only step.
#pragma once

#include "selection/source.hpp"

namespace synctree {

/// Returns whether a lock to `active` is likely to be correct and to last.
[[nodiscard]] bool is_ready_for_first_lock(MonotonicTime now, const SourceList& sources,
                                           const Source& active, double phase_budget_ns);

}  // namespace synctree
