// Draws frequency references, and their losses.
#pragma once

#include "lab/sweep/random_choices.hpp"
#include "lab/sweep/schedule.hpp"

namespace synctree::lab {

/// The result may break a limit, because a reference can wander more than a good oscillator.
void add_frequency_references(RandomChoices& random, Schedule& schedule);

/// Cuts some nodes with a frequency reference off from their parents, and takes the reference away
/// meanwhile. No source then corrects a set that rests on the reference for too long.
void add_isolated_losses(RandomChoices& random, Schedule& schedule);

}  // namespace synctree::lab
