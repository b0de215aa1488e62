// Decides which liveness misses of a simulation no sound node could have avoided.
#pragma once

#include "lab/simulator/simulator.hpp"

namespace synctree::lab {

/// Like `simulate_scenario`, but the liveness promises do not apply while the oracle's bound is
/// over the phase budget, and the result has detectability verdicts. A large scenario with a miss
/// is simulated twice.
[[nodiscard]] CheckResult simulate_with_oracle(const Scenario& scenario,
                                               const SimulationOptions& options = {});

}  // namespace synctree::lab
