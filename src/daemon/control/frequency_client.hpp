// Reports a frequency reference to the daemon. Errors are those of `ControlClient`.
#pragma once

#include <chrono>

#include "daemon/control/control_client.hpp"

namespace synctree {

/// The reference was present at every check from `start` to `end`.
struct PresenceSpan {
  std::chrono::steady_clock::time_point start;
  std::chrono::steady_clock::time_point end;
};

/// A report stays true however late it arrives, and a loss needs none.
void report_frequency_reference(const ControlClient& client, PresenceSpan span);

}  // namespace synctree
