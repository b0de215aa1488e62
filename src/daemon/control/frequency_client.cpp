#include "daemon/control/frequency_client.hpp"

#include <nlohmann/json.hpp>

namespace synctree {

// The daemon's monotonic clock differs from ours in another time namespace. It is read between our
// two readings, and each end takes the one that shortens the span.
void report_frequency_reference(const ControlClient& client, PresenceSpan span) {
  const auto call_time = std::chrono::steady_clock::now();
  const Duration daemon_time{client.send_request("monotonic-time").get<std::int64_t>()};
  const auto reply_time = std::chrono::steady_clock::now();
  client.send_request("frequency-report",
                      {{"start_ns", (daemon_time + (span.start - call_time)).count()},
                       {"end_ns", (daemon_time + (span.end - reply_time)).count()}});
}

}  // namespace synctree
