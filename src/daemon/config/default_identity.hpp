// The clock identity of a node whose configuration gives none.
#pragma once

#include "core/data_sets.hpp"
#include "linux/runtime_config.hpp"

namespace synctree {

/// Returns a locally administered identity that is stable across restarts and interface renames,
/// and differs between hosts, cloned ones too, and between daemons on one host.
[[nodiscard]] ClockIdentity derive_identity(const RuntimeConfig& config);

}  // namespace synctree
