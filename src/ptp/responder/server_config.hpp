// Whom a server may serve, and how it answers.
#pragma once

#include <cstdint>
#include <limits>
#include <set>
#include <vector>

#include "core/packet.hpp"

namespace synctree {

class ReportStore;

/// Longer than a TDD frame of 5 ms, so dithered departures sample every phase of a slotted link.
inline constexpr Duration kDitherRange = 6ms;

struct ServerConfig {
  /// False on a NIC that gives no transmit timestamp for a Sync whose twoStepFlag is clear.
  bool allows_short_exchange = true;
  std::uint32_t max_clients = 65'536;  ///< Active and standby together.
  /// The capacity in short exchanges per second, if that is less than the measured one.
  double max_exchange_rate_hz = std::numeric_limits<double>::infinity();
  std::uint32_t max_clients_per_address = 256;
  std::vector<IpNetwork> allowed_networks;           ///< Empty serves nobody.
  std::vector<IpNetwork> relay_networks;             ///< A relay elsewhere has the rank of a radio.
  std::uint16_t event_port = Endpoint{}.event_port;  ///< The server's own.
  /// Limit on the random delay of a short-exchange reply. A caller that polls its sockets subtracts
  /// its poll interval, which already spreads the replies.
  Duration max_reply_dither = kDitherRange;
  /// With several workers: the addresses that are steered to the first, whatever their hash.
  std::set<IpAddress> steered_addresses;
  ReportStore* report_store = nullptr;  ///< Takes the clients' reports. It must outlive the server.
};

}  // namespace synctree
