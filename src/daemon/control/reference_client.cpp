#include "daemon/control/reference_client.hpp"

#include <nlohmann/json.hpp>

namespace synctree {

void renew_reference_lease(const ControlClient& client, const LeaseRequest& request) {
  // The expiry is absolute, so that a paused daemon cannot start an old lease when it resumes.
  // It is on the daemon's monotonic clock, which differs from ours in another time namespace.
  const auto call_time = std::chrono::steady_clock::now();
  const Duration daemon_time{client.send_request("monotonic-time").get<std::int64_t>()};
  const Duration elapsed = std::chrono::steady_clock::now() - call_time;
  Json arguments{{"expiry_ns", (daemon_time - elapsed + request.duration).count()},
                 {"leap_s", request.leap_s}};
  if (request.utc_offset_s) arguments["utc_offset_s"] = *request.utc_offset_s;
  client.send_request("renew-reference", std::move(arguments));
}

void send_reference_pulse(const ControlClient& client, const PulseReport& pulse) {
  Json arguments{{"clock_time_ns", pulse.clock_time.count()},
                 {"true_time_ns", pulse.true_time.count()},
                 {"is_phc", pulse.is_phc},
                 {"leap_s", pulse.leap_s}};
  if (pulse.utc_offset_s) arguments["utc_offset_s"] = *pulse.utc_offset_s;
  client.send_request("reference-pulse", std::move(arguments));
}

void revoke_reference_lease(const ControlClient& client) {
  client.send_request("revoke-reference");
}

}  // namespace synctree
