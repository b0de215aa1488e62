// CLOCK_MONOTONIC_RAW of the lab's hosts, against which a node detects a reset of its oscillator.
#pragma once

#include "clock/reset_detector.hpp"
#include "lab/model/scenario_time.hpp"

namespace synctree::lab {

/// All hosts share this clock, so that one observer can read the clock pages of all nodes.
[[nodiscard]] constexpr Duration read_raw_host_clock(ScenarioTime time) {
  constexpr Duration kOrigin = 1'000'300ms;
  constexpr int kTimePerSkew = 1 << 16;  // 15 ppm.
  return kOrigin + time + time / kTimePerSkew;
}

/// Returns the offset of an oscillator that reads `oscillator_time` at `time`.
[[nodiscard]] constexpr HostOffset compute_host_offset(ScenarioTime time,
                                                       OscillatorTime oscillator_time) {
  const Duration host_time = read_raw_host_clock(time);
  const Duration offset = oscillator_time.time_since_epoch() - host_time;
  return {offset, offset, host_time};
}

}  // namespace synctree::lab
