// Ends the excuse for a frequency ramp once the packets have shown that ramp.
#pragma once

#include "lab/simulator/simulator.hpp"

namespace synctree::lab {

/// Adds a violation for each node whose last failure of `bound` or `accuracy` in a ramp is more
/// than 10 s after the first contradiction, if that contradiction came after the start of the same
/// ramp.
void judge_ramp_excuses(const Scenario& scenario, const SimulationOptions& options,
                        CheckResult& result);

}  // namespace synctree::lab
