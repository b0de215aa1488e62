// A few nodes on an in-memory network in virtual time, for tests that need to reach into packets.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <string>
#include <vector>

#include "node/node.hpp"

namespace synctree::test {

inline constexpr OscillatorLimits kTestOscillator{5000, 0.3, 2};

/// Returns the endpoint of the host with `index`.
inline Endpoint make_endpoint(std::size_t index) {
  Endpoint endpoint;
  endpoint.address.back() = static_cast<std::uint8_t>(index + 1);
  return endpoint;
}

struct InFlightPacket {
  Endpoint source;
  Endpoint destination;
  Channel channel{};
  std::vector<std::uint8_t> payload;
  Duration delay{};
  /// Delay of the transmit timestamp; empty loses it.
  std::optional<Duration> timestamp_delay = Duration{};
};

class TestNetwork {
 public:
  struct Host : NodeOutput {
    Host(TestNetwork& owner, std::size_t host_index) : network(owner), index(host_index) {}

    void send_packet(const OutgoingPacket& packet) override { network.transmit(*this, packet); }
    bool publish_record(const ClockRecord& new_record) override {
      if (new_record.has_locked && !is_phc_aligned) {
        refused_lock = new_record;
        return false;
      }
      previous_record = record.value_or(ClockRecord{});
      record = new_record;
      return true;
    }
    void store_checkpoint(const CheckpointRecord& stored) override { checkpoint = stored; }
    [[nodiscard]] bool is_output_locked(const ClockRecord& /*record*/,
                                        OscillatorTime /*now*/) const override {
      return is_phc_within_budget;
    }
    [[nodiscard]] double compute_output_error_ns(double /*rate_ppb*/) const override {
      return output_error_ns;
    }
    void report_event(const NodeEvent& event) override { events.push_back(event); }

    [[nodiscard]] Instant read_clocks(Duration time) const {
      const Duration drift = round_to_duration(frequency_ppb * to_seconds(time));
      return {OscillatorTime{kEpoch + time + phase + drift}, MonotonicTime{time + 1000s}};
    }
    [[nodiscard]] Instant read_clocks() const { return read_clocks(network.elapsed_); }
    [[nodiscard]] NodeStatus get_status() const { return node->get_status(read_clocks()); }
    [[nodiscard]] ClockReading read_page() const {
      const OscillatorTime now = read_clocks().oscillator;
      return (record && now >= record->activation_time ? *record : previous_record)
          .compute_reading(now);
    }
    [[nodiscard]] double get_error_ns() const {
      return to_nanoseconds(read_page().time - network.get_true_time());
    }
    [[nodiscard]] bool is_locked() const { return read_page().state == ClockState::kLocked; }
    /// Starts the node, or restarts it on its clock page. `node.reset()` is a crash.
    void start_node() {
      if (!record) previous_record = {};
      node = std::make_unique<Node>(
          config, NodeStartup{read_clocks(), network.random_engine_(), record, {}, checkpoint},
          *this);
    }

    TestNetwork& network;
    std::size_t index;
    NodeConfig config;
    Duration phase{};
    double frequency_ppb = 0;
    bool has_reference = false;
    double output_error_ns = 0;
    bool is_phc_within_budget = true;
    bool is_phc_aligned = true;  ///< If false, the output refuses a first lock.
    std::optional<ClockRecord> refused_lock;
    std::unique_ptr<Node> node;
    std::optional<ClockRecord> record;
    ClockRecord previous_record;  ///< In force until `record` activates.
    std::optional<CheckpointRecord> checkpoint;
    std::vector<NodeEvent> events;
  };

  explicit TestNetwork(std::uint64_t seed = 1) : random_engine_(seed) {}

  /// Adds and starts a host whose identity is its index + 1.
  Host& add_host(Role role, const std::vector<std::size_t>& parent_indices = {}) {
    Host& host = *hosts_.emplace_back(std::make_unique<Host>(*this, hosts_.size()));
    host.config.role = role;
    host.config.port.identity = host.index + 1;
    host.config.oscillator = kTestOscillator;
    host.config.server.allowed_networks = {{.prefix_length = 0}};
    host.config.server.relay_networks = host.config.server.allowed_networks;
    host.has_reference = role == Role::kGrandmaster;
    if (!host.has_reference) {
      host.phase = 1ms * static_cast<int>(random_engine_() % 500);
      host.frequency_ppb = std::uniform_real_distribution{-4000.0, 4000.0}(random_engine_);
    }
    for (const std::size_t parent_index : parent_indices) {
      host.config.parents.push_back(
          {.name = std::to_string(parent_index),
           .endpoint = make_endpoint(parent_index),
           .path = {.max_asymmetry_ns = 20, .min_round_trip_ns = 100'000}});
    }
    host.start_node();
    return host;
  }

  /// Delivers `packet` after its delay, bypassing `packet_filter`.
  void inject_packet(InFlightPacket packet) {
    const Duration arrival_time = elapsed_ + packet.delay;
    actions_.emplace(arrival_time, [this, arrival_time, packet = std::move(packet)] {
      for (const auto& host : hosts_) {
        if (!host->node || make_endpoint(host->index) != packet.destination) continue;
        host->node->handle_packet(host->read_clocks(),
                                  {packet.source, packet.channel, packet.payload,
                                   host->read_clocks(arrival_time).oscillator});
      }
    });
  }

  /// Advances virtual time until `condition` holds. Returns false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    for (const Duration end = elapsed_ + timeout; elapsed_ < end; run_step()) {
      if (condition()) return true;
    }
    return false;
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  [[nodiscard]] Duration get_elapsed_time() const { return elapsed_; }
  [[nodiscard]] ReferenceTime get_true_time() const { return ReferenceTime{kEpoch + elapsed_}; }

  /// Sees and may change each packet that a node sends; returning false drops it.
  std::function<bool(InFlightPacket&)> packet_filter = [](InFlightPacket&) { return true; };

 private:
  static constexpr Duration kEpoch = 1'800'000'000s;

  void transmit(Host& sender, const OutgoingPacket& outgoing) {
    const double jitter_ns = std::exponential_distribution{1.0 / 300}(random_engine_);
    InFlightPacket packet{make_endpoint(sender.index),
                          outgoing.destination,
                          outgoing.channel,
                          {outgoing.payload.begin(), outgoing.payload.end()},
                          50us + round_to_duration(jitter_ns)};
    const bool is_delivered = packet_filter(packet);
    if (outgoing.token != 0 && packet.timestamp_delay) {
      actions_.emplace(elapsed_ + *packet.timestamp_delay,
                       [&sender, token = outgoing.token, time = sender.read_clocks().oscillator] {
                         if (sender.node) sender.node->handle_timestamp(token, time);
                       });
    }
    if (is_delivered) inject_packet(std::move(packet));
  }

  void run_step() {
    elapsed_ += 1ms;
    while (!actions_.empty() && actions_.begin()->first <= elapsed_) {
      actions_.extract(actions_.begin()).mapped()();
    }
    for (const auto& host : hosts_) {
      if (!host->node) continue;
      const Instant now = host->read_clocks();
      if (host->has_reference && elapsed_ % 100ms == 0ms) {
        host->node->set_reference_lease(now, {.duration = 250ms});
      }
      if (now.monotonic >= host->node->get_next_timeout()) host->node->handle_timeout(now);
    }
  }

  Duration elapsed_{};
  std::mt19937_64 random_engine_;
  std::multimap<Duration, std::function<void()>> actions_;
  std::vector<std::unique_ptr<Host>> hosts_;
};

}  // namespace synctree::test
