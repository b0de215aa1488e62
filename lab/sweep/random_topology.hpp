// Draws the nodes of a schedule and their parents.
#pragma once

#include "lab/sweep/random_choices.hpp"
#include "lab/sweep/schedule.hpp"

namespace synctree::lab {

/// Adds a chain, tree, ladder, ring or mesh, without classes. Returns the most links between a
/// node and its nearest grandmaster, or more.
std::size_t draw_topology(RandomChoices& random, Schedule& schedule);

}  // namespace synctree::lab
