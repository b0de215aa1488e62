// True time in a live run is the host's CLOCK_MONOTONIC since the start of the scenario, plus
// the steps that keep it with that of other hosts.
#pragma once

#include "lab/shared_state/shared_state.hpp"
#include "linux/posix_clock.hpp"

namespace synctree::lab {

/// Lag does not count while all nodes boot at once, which saturates the machine before any locks.
inline constexpr Duration kBootDuration = 3s;

[[nodiscard]] inline ScenarioTime read_true_time(const SharedState& state) {
  return state.convert_host_time(read_clock(CLOCK_MONOTONIC));
}

}  // namespace synctree::lab
