// Rings with microwave chains, and the disasters that overlap on them.
#pragma once

#include "lab/sweep/random_choices.hpp"
#include "lab/sweep/schedule.hpp"

namespace synctree::lab {

/// Returns a network without events, whose radios can transmit once `profile.startup_s` has passed.
[[nodiscard]] Schedule draw_regional_network(RandomChoices& random, bool is_surveyed);

/// Adds two to five disasters, all of which end. The result may break a declared limit.
void add_disasters(RandomChoices& random, Schedule& schedule);

}  // namespace synctree::lab
