// Tells the daemon for how long synce4l has had an accepted quality level.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "daemon/control/control_client.hpp"

namespace synctree {

struct Synce4lOptions {
  std::string socket_path = "/run/synce4l_socket";
  std::string device_name;
  /// SSM codes: QL-PRS of network option 2 and QL-PRC of option 1. Neither option uses the other's.
  std::vector<int> accepted_levels{0x1, 0x2};
};

/// Runs until the process ends, and logs each change to the standard error stream.
[[noreturn]] void feed_frequency_reference(const ControlClient& client,
                                           const Synce4lOptions& options);

}  // namespace synctree
