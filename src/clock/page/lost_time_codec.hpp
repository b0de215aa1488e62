// Carries a `LostTime` across a restart, in a section of the page's file.
#pragma once

#include <string>

#include "clock/oscillator_monitor.hpp"

namespace synctree {

[[nodiscard]] std::string encode_lost_time(LostClock clock, const LostTime& time);
/// Empty unless `data` is intact and was encoded with `clock`.
[[nodiscard]] std::optional<LostTime> decode_lost_time(const std::string& data, LostClock clock);

}  // namespace synctree
