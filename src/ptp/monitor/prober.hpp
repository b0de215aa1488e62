// Sends NetSync Monitor probes to third-party clients, and matches their answers.
#pragma once

#include <functional>
#include <map>

#include "clock/clock_record.hpp"
#include "core/rate_limiter.hpp"
#include "ptp/monitor/error_meter.hpp"
#include "ptp/monitor/probe_port.hpp"

namespace synctree {

class Prober {
 public:
  static constexpr Duration kProbeInterval = 1s;
  static constexpr Duration kWarmUpInterval = 125ms;
  /// For a client that has missed `kMaxMissCount` probes in a row.
  static constexpr Duration kSilentInterval = 16s;
  static constexpr int kMaxMissCount = 8;
  /// For all clients together.
  static constexpr Duration kMinSendInterval = 1ms;
  static constexpr int kMaxBurstCount = 64;

  using PortFinder = std::function<ProbePort(const std::string& interface_name)>;

  /// `node_limits` lacks only `path`. A client that stays keeps its measurements.
  void reconfigure(std::span<const MonitorConfig> configs, const LinkLimits& node_limits,
                   const PortFinder& find_port);
  void send_probes(MonotonicTime now);
  /// Takes any message that arrived on `port`, and ignores all but those of its clients.
  void handle_message(MonotonicTime now, const ProbePort& port, const IncomingPacket& packet,
                      const Message& message, const ClockRecord& clock);
  void handle_timestamp(MonotonicTime now, TimestampToken token, OscillatorTime transmit_time,
                        const ClockRecord& clock);
  /// Call when the oscillator may have jumped.
  void discard_probes();
  /// Knows the activity only of the clients on Ethernet ports.
  [[nodiscard]] std::vector<MonitoredClient> list_clients(MonotonicTime now) const;

 private:
  struct Group {
    std::string interface_name;
    ProbePort port;
    DelayLimits limits;
    bool stamps_utc = false;
    bool sends_probes = true;
  };

  struct Probe {
    std::uint16_t sequence_id = 0;
    std::optional<OscillatorTime> transmit_time;  ///< Of the probe.
    std::optional<OscillatorTime> receive_time;   ///< Of the client's Sync.
    std::optional<ReferenceTime> client_receive_time;
    std::optional<ReferenceTime> client_transmit_time;
    PerDirection<Duration> corrections{};
    Duration residence_time{};  ///< The sum of the corrections' magnitudes.
  };

  struct Client {
    Endpoint endpoint;
    std::size_t group_index = 0;
    MonotonicTime send_time = MonotonicTime::min();
    MonotonicTime request_time = MonotonicTime::min();  ///< Of its own last Delay_Req.
    int miss_count = 0;
    std::optional<Probe> probe;
    std::uint8_t port_state = 0;
    std::uint8_t clock_class = 0;
    ErrorMeter meter;
  };

  static void add_answer(Client& client, Probe& probe, PortIdentity own_port,
                         const IncomingPacket& packet, const Message& message);
  void complete_probe(MonotonicTime now, Client& client, const ClockRecord& clock);

  std::vector<Group> groups_;
  std::vector<Client> clients_;
  std::map<IpAddress, std::size_t> client_indices_;
  std::size_t next_index_ = 0;
  std::uint16_t sequence_id_ = 0;
  RateLimiter limiter_;
};

}  // namespace synctree
