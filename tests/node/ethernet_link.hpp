// A radio whose G.8275.1 client port is below standard servers, in virtual time.
#pragma once

#include "core/clock_accuracy.hpp"
#include "ptp/wire/codec.hpp"
#include "tests/node/test_network.hpp"

namespace synctree::test {

/// Its timestamps are true time. Index 0 of each array is downstream, and index 1 upstream.
struct VendorServer {
  ClockIdentity identity = 0;
  std::uint8_t priority2 = 128;
  bool is_running = true;
  bool is_two_step = true;
  std::array<Duration, 2> delays{5us, 5us};
  /// Further delays, which a transparent clock adds to correctionField.
  std::array<Duration, 2> residence_times{};
};

class EthernetLinkHarness {
 public:
  static constexpr double kMaxServerErrorNs = 25;

  EthernetLinkHarness() {
    host.phase = 123ms;
    host.frequency_ppb = 3000;
    host.config.role = Role::kRadio;
    host.config.port.identity = 0xA1;
    host.config.oscillator = kTestOscillator;
    host.config.ethernet_ports = {
        {.interface_name = kInterfaceName, .role = EthernetRole::kClient}};
    host.config.parents = {{.name = kInterfaceName,
                            .interface_name = kInterfaceName,
                            .ethernet = {{kDefaultEthernetDomain}},
                            .path = {.max_asymmetry_ns = 10, .min_round_trip_ns = 10'000}}};
  }

  void declare_latencies(Duration ingress, Duration egress) {
    EthernetPortConfig& port = host.config.ethernet_ports.at(find_port_index());
    port.ingress_latency = ingress;
    port.egress_latency = egress;
    host.config.parents.front().ethernet = {kDefaultEthernetDomain, ingress, egress};
  }

  /// Calls `check` each millisecond.
  void run_for(Duration duration, const std::function<void()>& check) {
    network_.run_until(
        [&] {
          run_step();
          check();
          return false;
        },
        duration);
  }

 private:
  struct Host : TestNetwork::Host {
    explicit Host(EthernetLinkHarness& owner)
        : TestNetwork::Host(owner.network_, 0), harness(owner) {}
    void send_frame(const OutgoingFrame& frame) override { harness.answer_request(frame); }

    EthernetLinkHarness& harness;
  };

  static constexpr const char* kInterfaceName = "core0";

  [[nodiscard]] std::size_t find_port_index() const {
    const auto& ports = host.config.ethernet_ports;
    return std::ranges::find(ports, kInterfaceName, &EthernetPortConfig::interface_name) -
           ports.begin();
  }

  void run_step() {
    for (const auto& action : std::exchange(actions_, {})) action();
    const Duration now = network_.get_elapsed_time();
    for (const VendorServer& server : servers) {
      if (now % 125ms == 0ms) send_announce(server, static_cast<std::uint16_t>(now / 125ms));
      if (now % 62ms == 0ms) send_sync(server, static_cast<std::uint16_t>(now / 62ms));
    }
    const Instant instant = host.read_clocks();
    if (instant.monotonic >= host.node->get_next_timeout()) host.node->handle_timeout(instant);
  }

  void send_announce(const VendorServer& server, std::uint16_t sequence_id) {
    Message announce{.type = MessageType::kAnnounce, .sequence_id = sequence_id};
    announce.grandmaster.identity = server.identity;
    announce.grandmaster.priority2 = server.priority2;
    announce.grandmaster.quality = make_locked_quality(kMaxServerErrorNs);
    TimeProperties& properties = announce.grandmaster.time_properties;
    properties.current_utc_offset = 37;
    properties.current_utc_offset_valid = properties.ptp_timescale = true;
    send_message(server, announce);
  }

  void send_sync(const VendorServer& server, std::uint16_t sequence_id) {
    const std::int64_t correction = server.residence_times[0].count() << 16U;
    Message message{.type = MessageType::kSync, .sequence_id = sequence_id};
    if (server.is_two_step) {
      message.two_step = true;
      message.correction_scaled_ns = correction / 4;
      send_message(server, message);
      message.type = MessageType::kFollowUp;
      message.two_step = false;
    }
    message.correction_scaled_ns = correction - message.correction_scaled_ns;
    message.timestamp = network_.get_true_time();
    send_message(server, message);
  }

  void answer_request(const OutgoingFrame& frame) {
    Message request;
    if (frame.port_index != find_port_index() || !decode_message(frame.payload, request)) return;
    actions_.emplace_back([this, token = frame.token, time = host.read_clocks().oscillator] {
      host.node->handle_frame_timestamp(find_port_index(), token, time);
    });
    for (const VendorServer& server : servers) {
      const Duration delay = egress_latency + server.delays[1] + server.residence_times[1];
      send_message(server, {.type = MessageType::kDelayResp,
                            .sequence_id = request.sequence_id,
                            .correction_scaled_ns = server.residence_times[1].count() << 16U,
                            .timestamp = network_.get_true_time() + delay,
                            .target_port = request.source_port});
    }
  }

  /// The node reads the frame in the next step, so the delays must be below 1 ms.
  void send_message(const VendorServer& server, Message message) {
    if (!server.is_running) return;
    message.domain = kDefaultEthernetDomain;
    message.source_port = {server.identity};
    MessageBuffer buffer;
    const auto encoded = encode_message(message, buffer);
    InFlightPacket packet{.source = make_endpoint(server.identity - 1),
                          .payload = {encoded.begin(), encoded.end()}};
    edit_packet(packet);
    const Duration stamp_time = network_.get_elapsed_time() + server.delays[0] +
                                server.residence_times[0] + ingress_latency;
    actions_.emplace_back([this, stamp_time, payload = std::move(packet.payload)] {
      host.node->handle_frame(host.read_clocks(),
                              {.port_index = find_port_index(),
                               .payload = payload,
                               .receive_time = host.read_clocks(stamp_time).oscillator});
    });
  }

  TestNetwork network_;
  std::vector<std::function<void()>> actions_;  ///< For the next step.

 public:
  Host host{*this};
  std::vector<VendorServer> servers{{.identity = 1}};
  Duration ingress_latency{};  ///< From the wire to the NIC's timestamp.
  Duration egress_latency{};   ///< From the NIC's timestamp to the wire.
  std::function<void(InFlightPacket&)> edit_packet = [](InFlightPacket&) {};
};

}  // namespace synctree::test
