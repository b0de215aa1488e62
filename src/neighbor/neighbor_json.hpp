// The neighbours in the daemon's status and in synctreectl.
#pragma once

#include <ctime>
#include <span>

#include "synctree/synctree.h"
#include "util/json.hpp"

namespace synctree {

class PageWriter;

[[nodiscard]] Json encode_neighbors(std::span<const synctree_neighbor> neighbors);
/// Returns what a reader of the page of `writer` gets now. `clock_id` is that of the oscillator.
[[nodiscard]] Json encode_neighbors(PageWriter& writer, clockid_t clock_id);

}  // namespace synctree
