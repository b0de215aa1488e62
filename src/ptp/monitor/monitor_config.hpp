// The settings and the results of the NetSync Monitor probes that a node sends.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/limits.hpp"
#include "core/packet.hpp"

namespace synctree {

/// Third-party clients with the same limits.
struct MonitorConfig {
  /// With `interface_name`, each is a MAC address in the form of `make_frame_endpoint`.
  std::vector<Endpoint> clients;
  std::string interface_name;  ///< A serving Ethernet port, or empty for unicast.
  PathLimits path;
  bool stamps_utc = false;
  bool sends_probes = true;
};

struct ClientMeasurement {
  double error_ns = 0;  ///< The client's time minus the node's, by the best recent exchange.
  /// During that exchange, the client's time minus true time was within this of `error_ns`. It
  /// rests only on the declared limits, and includes the node's bound.
  double error_bound_ns = 0;
  /// The part of the recent errors that asymmetry and queueing do not explain. Without
  /// `min_round_trip_ns`, it assumes that the probes have found the delay floor.
  double confirmed_error_ns = 0;
  double round_trip_ns = 0;
  std::uint8_t port_state = 0;
  std::uint8_t clock_class = 0;  ///< Of the client's grandmaster.
};

struct MonitoredClient {
  IpAddress address{};
  std::string interface_name;
  bool is_active = false;   ///< It has recently sent Delay_Req.
  bool is_standby = false;  ///< It has a grant, but is not active.
  std::optional<ClientMeasurement> measurement;
};

}  // namespace synctree
