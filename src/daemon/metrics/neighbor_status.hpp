// The neighbours' part of the daemon's status.
#pragma once

#include <ctime>

#include "util/json.hpp"

namespace synctree {

class PageWriter;

/// Returns what a reader of the page of `writer` gets now. `clock_id` is that of the oscillator.
[[nodiscard]] Json encode_neighbors(PageWriter& writer, clockid_t clock_id);

}  // namespace synctree
