// Adds GNSS outages, local references and calibrated links to a schedule.
#pragma once

#include "lab/sweep/random_choices.hpp"
#include "lab/sweep/schedule.hpp"

namespace synctree::lab {

void add_assistance(RandomChoices& random, Schedule& schedule);

}  // namespace synctree::lab
