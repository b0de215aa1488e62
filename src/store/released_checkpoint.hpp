// The separate checkpoint file of releases 0.5.0 to 0.7.0, which an upgrade within a boot finds.
#pragma once

#include <string>

#include "node/checkpoint_record.hpp"

namespace synctree {

/// Stands for the limits that release 0.7.0 has served under, whose digest covered other fields.
inline constexpr EditRecord kReleasedEditRecord{.limit_digest = 1};

/// Empty if the file at `path` is absent, damaged or of a version that no release wrote.
[[nodiscard]] std::optional<CheckpointRecord> load_released_checkpoint(const std::string& path);

}  // namespace synctree
