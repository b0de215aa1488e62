// Draws the vendor radios of a schedule.
#pragma once

#include "lab/sweep/random_choices.hpp"
#include "lab/sweep/schedule.hpp"

namespace synctree::lab {

/// Gives G.8275.1 ports to the last radio, and to some other nodes of any role.
void add_sites(RandomChoices& random, Schedule& schedule);
/// Makes most third parties serve on G.8275.1 ports, which gives their clients client ports.
void add_client_ports(RandomChoices& random, Schedule& schedule);

}  // namespace synctree::lab
