// Checks that a page's clocks are those that the calling process reads.
#pragma once

#include "clock/clock_page.hpp"
#include "synctree/synctree.h"

namespace synctree {

/// `page` is mapped from `path`. Fails for a page of another boot or time namespace.
[[nodiscard]] synctree_result check_page_origin(const char* path, const ClockPage& page);

}  // namespace synctree
