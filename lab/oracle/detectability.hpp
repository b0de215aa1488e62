// Decides whether a node could have known that a limit was broken before it violated a promise.
#pragma once

#include "lab/simulator/simulator.hpp"

namespace synctree::lab {

/// About 10 s of one core, in the unit of `LinearProgram`.
inline constexpr double kMaxSolverWork = 1e9;

/// Judges the `bound`, `accuracy` and `recovery` violations in `result`, for which it simulates
/// `scenario` again. Returns nothing for a scenario without a silent fault or a broken limit.
[[nodiscard]] std::vector<DetectabilityVerdict> judge_detectability(
    const Scenario& scenario, const SimulationOptions& options, const CheckResult& result,
    double max_work = kMaxSolverWork);

}  // namespace synctree::lab
