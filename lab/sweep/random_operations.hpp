// Draws what operators and drivers do to nodes: reloads, restarts, lost files and PHC resets.
#pragma once

#include "lab/sweep/random_choices.hpp"
#include "lab/sweep/schedule.hpp"

namespace synctree::lab {

/// Also adds late duplicates, known asymmetries and reference losses during pauses. The result
/// usually keeps the declared limits.
void add_operations(RandomChoices& random, Schedule& schedule);

/// Adds an edit that usually makes one limit of one node false, and its correction.
void add_corrected_limit(RandomChoices& random, Schedule& schedule);

/// Makes half of the restored files snapshots. No node can tell that a snapshot predates a
/// correction, so `schedule` must have no false edit.
void draw_snapshots(RandomChoices& random, Schedule& schedule);

}  // namespace synctree::lab
