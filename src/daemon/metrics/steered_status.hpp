// The status of a node that steers its PHC.
#pragma once

#include <functional>

#include "clock/clock_page.hpp"
#include "node/node_status.hpp"

namespace synctree {

/// Makes the bound, state and reason of `status` hold for the PHC too, as libsynctree's do.
/// It never reports a lock that the node itself does not.
void include_phc_deviation(const ClockPage& page, const std::function<PhcTime()>& read_phc,
                           NodeStatus& status);

}  // namespace synctree
