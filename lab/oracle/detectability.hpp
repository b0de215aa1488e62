// Decides whether a node could have known that a limit was broken before it violated a promise.
#pragma once

#include "lab/oracle/linear_program.hpp"
#include "lab/simulator/simulator.hpp"

namespace synctree::lab {

/// Judges the `bound`, `accuracy` and `recovery` violations in `result`, for which it simulates
/// `scenario` again. Returns nothing for a scenario without a silent fault or a broken limit.
[[nodiscard]] std::vector<DetectabilityVerdict> judge_detectability(
    const Scenario& scenario, const SimulationOptions& options, const CheckResult& result,
    double max_work = kMaxSolverWork);

}  // namespace synctree::lab
