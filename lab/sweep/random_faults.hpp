// Breaks the declared limits of a schedule.
#pragma once

#include <string>

#include "lab/sweep/random_choices.hpp"
#include "lab/sweep/schedule.hpp"

namespace synctree::lab {

/// Adds a silent fault, a false declaration, or a shorter or one-way route, and returns its kind.
/// The kind starts with "small_" if the fault moves the phase by less than 1 us in 10 s.
[[nodiscard]] std::string add_fault(RandomChoices& random, Schedule& schedule);

/// Ramps one grandmaster by 1 to 20 us over minutes, and returns the kind of that fault.
[[nodiscard]] std::string add_slow_spoof(RandomChoices& random, Schedule& schedule);

}  // namespace synctree::lab
