// Ends the excuse for a false edit of a path limit once the packets have contradicted that edit.
#pragma once

#include "lab/simulator/simulator.hpp"

namespace synctree::lab {

/// Adds a violation for each node whose last excused failure of `bound` or `accuracy` is more than
/// 10 s after such a contradiction. It judges only a node with one edit of limits at or above it.
void judge_false_edit_excuses(const Scenario& scenario, const SimulationOptions& options,
                              CheckResult& result);

}  // namespace synctree::lab
