// True time in a live run is the host's CLOCK_MONOTONIC since the start of the scenario.
#pragma once

#include "lab/shared_state/shared_state.hpp"
#include "linux/posix_clock.hpp"

namespace synctree::lab {

[[nodiscard]] inline ScenarioTime read_true_time(const SharedState& state) {
  return state.convert_host_time(read_clock(CLOCK_MONOTONIC));
}

/// Returns exactly CLOCK_REALTIME minus CLOCK_MONOTONIC: the coarse clocks change only at a tick.
[[nodiscard]] inline Duration measure_realtime_offset() {
  while (true) {
    const Duration monotonic = read_clock(CLOCK_MONOTONIC_COARSE);
    const Duration realtime = read_clock(CLOCK_REALTIME_COARSE);
    if (read_clock(CLOCK_MONOTONIC_COARSE) == monotonic) return realtime - monotonic;
  }
}

}  // namespace synctree::lab
