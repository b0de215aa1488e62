// A prober and one client that answers it, on a link whose delays the test controls.
#pragma once

#include <deque>
#include <functional>

#include "ptp/monitor/probe_responder.hpp"
#include "ptp/monitor/prober.hpp"

namespace synctree::test {

/// The node's oscillator and its clock both show true time.
class ProbedClient {
 public:
  static constexpr Endpoint kAddress{{1}};
  static constexpr Duration kTickPeriod = 62'500us;

  explicit ProbedClient(const PathLimits& path) {
    const std::array configs{MonitorConfig{.clients = {kAddress}, .path = path}};
    prober_.reconfigure(configs, {.max_sample_error_ns = 10},
                        [this](const std::string& /*name*/) { return ProbePort{&node_port_}; });
  }

  void run_for(Duration duration) {
    for (const Duration end_time = time_ + duration; time_ < end_time; time_ += kTickPeriod) {
      prober_.send_probes(MonotonicTime{time_});
      for (; !node_queue_.packets.empty(); node_queue_.packets.pop_front()) {
        ++probe_count;
        if (answers) answer_probe(node_queue_.packets.front());
      }
    }
  }

  [[nodiscard]] std::optional<ClientMeasurement> measure_error() const {
    return prober_.list_clients(MonotonicTime{time_}).at(0).measurement;
  }

  Duration error{};  ///< The client's time minus true time.
  std::function<Duration(Direction)> draw_delay = [](Direction /*direction*/) { return 50us; };
  std::function<void(std::vector<std::uint8_t>&)> edit_answer = [](auto& /*payload*/) {};
  bool answers = true;
  int probe_count = 0;

 private:
  struct Packet {
    std::vector<std::uint8_t> payload;
    TimestampToken token = 0;
  };

  struct Queue : PacketSink {
    void send_packet(const OutgoingPacket& packet) override {
      packets.push_back({{packet.payload.begin(), packet.payload.end()}, packet.token});
    }
    std::deque<Packet> packets;
  };

  void answer_probe(const Packet& packet) {
    const MonotonicTime now{time_};
    prober_.handle_timestamp(now, packet.token, OscillatorTime{time_}, clock_);
    Message probe;
    if (!client_port_.receive_message({.payload = packet.payload}, probe)) std::abort();
    const Duration arrival_time = time_ + draw_delay(kDownstream);
    const Duration departure_time = arrival_time + 100us;
    responder_.send_answer({&client_port_}, {}, probe, ReferenceTime{arrival_time + error},
                           {.port_state = 9, .grandmaster = {.quality = {6}}});
    responder_.handle_timestamp(client_queue_.packets.back().token,
                                ReferenceTime{departure_time + error});
    const OscillatorTime receive_time{departure_time + draw_delay(kUpstream)};
    for (Packet& answer : std::exchange(client_queue_.packets, {})) {
      edit_answer(answer.payload);
      const IncomingPacket incoming{kAddress, Channel::kEvent, answer.payload, receive_time};
      if (Message message; node_port_.receive_message(incoming, message))
        prober_.handle_message(now, {&node_port_}, incoming, message, clock_);
    }
  }

  Duration time_ = 1'800'000'000s;
  ClockRecord clock_{.activation_time = OscillatorTime{time_},
                     .base_time = ReferenceTime{time_},
                     .has_locked = true};
  Queue node_queue_;
  Queue client_queue_;
  MessagePort node_port_{{.identity = 1}, node_queue_};
  MessagePort client_port_{{.identity = 2}, client_queue_};
  Prober prober_;
  ProbeResponder responder_;
};

}  // namespace synctree::test
