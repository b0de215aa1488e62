#include "daemon/synctreectl/feeder.hpp"

#include <fmt/format.h>

#include <iostream>

namespace synctree {
namespace {

/// Returns a description of the outcome.
std::string send_event(const ControlClient& client, const LeaseRequest& utc_data,
                       std::optional<PulseReport> pulse) try {
  if (!pulse) {
    revoke_reference_lease(client);
    return "the receiver has no fix, or the leap second table of ts2phc has expired";
  }
  if (utc_data.utc_offset_s) pulse->utc_offset_s = utc_data.utc_offset_s;
  pulse->leap_s = utc_data.leap_s;
  send_reference_pulse(client, *pulse);
  return "the daemon receives pulses";
} catch (const std::runtime_error& error) {
  return error.what();
}

}  // namespace

void feed_pulses(const ControlClient& client, const LeaseRequest& utc_data,
                 const std::function<FeederEvent(const std::string&)>& parse_line) {
  std::string previous_outcome;
  for (std::string line; std::getline(std::cin, line);) {
    const FeederEvent event = parse_line(line);
    if (!event.pulse && !event.is_loss) continue;
    const std::string outcome = send_event(client, utc_data, event.pulse);
    if (outcome != previous_outcome) fmt::print(stderr, "synctreectl: {}\n", outcome);
    previous_outcome = outcome;
  }
  throw std::runtime_error("standard input has ended, so the reference will expire");
}

}  // namespace synctree
