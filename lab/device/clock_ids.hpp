// Maps POSIX clock identifiers to simulated clocks.
#pragma once

#include <ctime>

#include "lab/device/device.hpp"

namespace synctree::lab {

struct SimulatedClock {
  SimulatedNode* node = nullptr;  ///< Null for an observer's own clocks.
  ClockKind kind = ClockKind::kSystem;
  Duration offset{};  ///< Added to the clock `kind`.

  [[nodiscard]] Duration read_time() const;
};

/// Returns nothing for a CPU-time clock or an invalid `clock_id`.
[[nodiscard]] std::optional<SimulatedClock> find_simulated_clock(clockid_t clock_id);

}  // namespace synctree::lab
