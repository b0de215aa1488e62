// Carries a `LostTime` across a restart, in a file beside the clock page.
#pragma once

#include <filesystem>

#include "clock/oscillator_monitor.hpp"

namespace synctree {

/// A failure is ignored, because it only delays the lock after a restart.
void store_lost_time(const std::filesystem::path& path, LostClock clock, const LostTime& time);
/// Empty unless the file is intact and was stored with `clock`.
[[nodiscard]] std::optional<LostTime> load_lost_time(const std::filesystem::path& path,
                                                     LostClock clock);

}  // namespace synctree
