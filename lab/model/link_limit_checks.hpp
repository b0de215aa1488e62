// Checks each link's draws against its declared limits. Private to this library.
#pragma once

#include "lab/model/limit_log.hpp"
#include "ptp/session/parent_config.hpp"

namespace synctree::lab {

void check_link_limits(const Scenario& scenario, LimitLog& log);
void check_parent_limits(const Scenario& scenario, NodeIndex node, const ParentConfig& parent,
                         LimitLog& log);

}  // namespace synctree::lab
