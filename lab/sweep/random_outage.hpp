// Draws an outage of GNSS in which nodes start.
#pragma once

#include "lab/sweep/random_choices.hpp"
#include "lab/sweep/schedule.hpp"

namespace synctree::lab {

/// Jams the grandmasters, gives most of them a `healthy_holdover_ns`, and restarts nodes meanwhile.
void add_outage(RandomChoices& random, Schedule& schedule);

}  // namespace synctree::lab
