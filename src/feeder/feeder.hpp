// Passes the pulses that a GNSS program prints to the daemon.
#pragma once

#include <functional>

#include "feeder/feeder_event.hpp"

namespace synctree {

using LineParser = std::function<FeederEvent(const std::string&, const HostClocks&)>;

/// Reads standard input, and throws at its end. It outlasts restarts of the daemon.
/// `utc_data` supplies the leap second, and the UTC offset of pulses that have none.
[[noreturn]] void feed_pulses(const ControlClient& client, const LeaseRequest& utc_data,
                              const LineParser& parse_line);

}  // namespace synctree
