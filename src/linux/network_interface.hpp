// Hardware timestamping on a network interface.
#pragma once

#include <string>

namespace synctree {

/// Makes `interface_name` timestamp PTP event messages, unless it does already, and returns the
/// index of its PHC. Changing the setting needs CAP_NET_ADMIN. Throws if it cannot be done.
[[nodiscard]] int enable_hardware_timestamps(const std::string& interface_name);

}  // namespace synctree
