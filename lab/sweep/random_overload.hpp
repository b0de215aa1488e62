// Draws servers whose capacity is below their clients' rates.
#pragma once

#include "lab/sweep/random_choices.hpp"
#include "lab/sweep/schedule.hpp"

namespace synctree::lab {

/// Limits `max_exchange_rate_hz` of some servers. Each can still admit all of its clients at their
/// least rates, so every promise applies.
void add_overload(RandomChoices& random, Schedule& schedule);

}  // namespace synctree::lab
