// A minimal standard PTP client. It requests Sync from the relays of this host, and reads a relay's
// page whenever that relay grants the request or sends a timestamp.
#pragma once

#include <array>

#include "peer_probe.hpp"

namespace audit {

/// Node indices by PTP event port.
using RelayPorts = std::map<std::uint16_t, std::int32_t>;

class ServiceProbe {
 public:
  /// Binds `event_endpoint` and the general port after it.
  ServiceProbe(boost::asio::io_context& context, PageSet& pages,
               const Udp::endpoint& event_endpoint, RelayPorts relay_ports,
               const std::filesystem::path& output_path);

  void send_requests(std::uint64_t round_index);

 private:
  struct Port {
    int offset;  ///< From the event port.
    Udp::socket socket;
    Udp::endpoint sender{};
    std::array<std::uint8_t, 1500> buffer{};
  };

  void receive_packet(Port& port);

  PageSet& pages_;
  boost::asio::ip::address address_;
  RelayPorts relay_ports_;
  Port event_port_;
  Port general_port_;
  RecordFile<Reading> readings_;
  std::uint16_t sequence_id_ = 0;
};

}  // namespace audit
