// The serving side of a node: admission, grants, the transmit schedule and replies.
#pragma once

#include <cstdint>
#include <vector>

#include "clock/clock_record.hpp"
#include "core/packet.hpp"
#include "wire/message_port.hpp"

namespace synctree {

struct ServerConfig {
  std::uint32_t max_clients = 4096;         ///< Active and standby together.
  std::vector<IpNetwork> allowed_networks;  ///< Empty serves nobody.
};

/// All that a server needs from its node. A copy lets another thread run its own server.
struct ServiceSnapshot {
  /// While false, the server sends no timestamp, status or Announce, and denies every request.
  /// It keeps the grants that it holds.
  bool serving = false;
  ClockRecord clock;  ///< Converts raw timestamps for the standard fields.
  SourceStatus status;
  std::vector<std::uint8_t> path_trace;  ///< Ends with this node's identity.
  std::vector<std::uint8_t> propagated_tlvs;
};

struct ServerCounters {
  std::uint32_t active_client_count = 0;
  std::uint32_t standby_client_count = 0;
  std::uint64_t grant_count = 0;
  std::uint64_t denial_count = 0;
  std::uint64_t reply_count = 0;
};

struct ClientStatus {
  Endpoint endpoint;
  PortIdentity identity;
  std::optional<SessionTlv> session;  ///< Absent for a standard client.
  double rate_hz = 0;
  Duration remaining_duration{};
};

class Server {
 public:
  Server(const ServerConfig& config, MessagePort& port, std::uint64_t random_seed);

  void reconfigure(const ServerConfig& config);
  void set_snapshot(const ServiceSnapshot& snapshot);

  /// Handles a Delay_Req, or the request and cancel TLVs of a Signaling message.
  void handle_message(Instant now, const IncomingPacket& packet, const Message& message);
  void handle_timestamp(TimestampToken token, OscillatorTime transmit_time);
  void handle_timeout(Instant now);
  [[nodiscard]] MonotonicTime get_next_timeout() const;

  [[nodiscard]] ServerCounters get_counters() const;
  [[nodiscard]] std::vector<ClientStatus> list_clients(Instant now) const;
};

}  // namespace synctree
