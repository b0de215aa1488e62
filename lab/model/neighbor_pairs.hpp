// Draws the pairs of radios that are told that they are neighbours.
#pragma once

#include "lab/model/scenario.hpp"

namespace synctree::lab {

/// Adds up to `pair_count` pairs to `scenario`, each with a link of the class that leads from one
/// of the two to its first parent. The radios of half of the pairs have one first parent. The
/// others are at most `max_link_count` links apart through a relay above both: along first parents,
/// and along any parents once those give no further pair.
void draw_neighbor_pairs(std::uint32_t pair_count, std::uint32_t max_link_count,
                         Scenario& scenario);

}  // namespace synctree::lab
