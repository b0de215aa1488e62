#include "daemon/control/reference_client.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace synctree {

void renew_reference_lease(const ControlClient& client, const LeaseRequest& request) {
  // The expiry is absolute, so that a paused daemon cannot start an old lease when it resumes.
  // It is on the daemon's monotonic clock, which differs from ours in another time namespace.
  const auto call_time = std::chrono::steady_clock::now();
  const Duration daemon_time{client.send_request("monotonic-time").get<std::int64_t>()};
  const Duration elapsed = std::chrono::steady_clock::now() - call_time;
  const Duration issue_time = daemon_time - elapsed;
  Json arguments{{"issue_time_ns", issue_time.count()},
                 {"expiry_ns", (issue_time + request.duration).count()},
                 {"confirmed_expiry_ns", (issue_time + request.confirmed_duration).count()},
                 {"leap_s", request.leap_s}};
  if (request.utc_offset_s) arguments["utc_offset_s"] = *request.utc_offset_s;
  client.send_request("renew-reference", std::move(arguments));
}

Duration read_clock_offset(const ControlClient& client) {
  return std::clamp(Duration{client.send_request("clock-offset").get<std::int64_t>()},
                    -kMaxPulseTime, kMaxPulseTime);
}

void send_reference_pulse(const ControlClient& client, const PulseReport& pulse) {
  Json arguments{{"clock_time_ns", pulse.clock_time.count()},
                 {"true_time_ns", pulse.true_time.count()},
                 {"is_phc", pulse.is_phc},
                 {"is_receiver_offset", pulse.is_receiver_offset},
                 {"has_changed_second", pulse.has_changed_second},
                 {"has_late_sentence", pulse.has_late_sentence},
                 {"has_system_clock_moved", pulse.has_system_clock_moved},
                 {"is_steered", pulse.is_steered},
                 {"has_unknown_servo", pulse.has_unknown_servo},
                 {"leap_s", pulse.leap_s}};
  if (pulse.utc_offset_s) arguments["utc_offset_s"] = *pulse.utc_offset_s;
  if (pulse.phc_index) arguments["phc_index"] = *pulse.phc_index;
  client.send_request("reference-pulse", std::move(arguments));
}

void revoke_reference_lease(const ControlClient& client, std::optional<Duration> offset,
                            std::optional<Duration> clock_time) {
  Json arguments = Json::object();
  if (offset) arguments["offset_ns"] = offset->count();
  if (clock_time) arguments["clock_time_ns"] = clock_time->count();
  client.send_request("revoke-reference", std::move(arguments));
}

}  // namespace synctree
