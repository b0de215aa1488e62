// The neighbours in the daemon's status and in synctreectl.
#pragma once

#include <span>

#include "synctree/synctree.h"
#include "util/json.hpp"

namespace synctree {

[[nodiscard]] Json encode_neighbors(std::span<const synctree_neighbor> neighbors);

}  // namespace synctree
