// Checks each link's draws against its declared limits. Private to this library.
#pragma once

#include "lab/model/limit_log.hpp"

namespace synctree::lab {

void check_link_limits(const Scenario& scenario, LimitLog& log);

}  // namespace synctree::lab
