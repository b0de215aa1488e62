// A transport on loopback that records its input, and the checks that its tests share.
#pragma once

#include <gtest/gtest.h>

#include <map>

#include "linux/udp/transport.hpp"
#include "loopback.hpp"
#include "ptp/wire/message.hpp"

namespace synctree {

/// A transport that records what it receives.
class RecordingPort final : private TransportHandler {
 public:
  struct Packet {
    Endpoint source;
    Channel channel;
    std::vector<std::uint8_t> payload;
    OscillatorTime receive_time;
  };

  explicit RecordingPort(const RuntimeConfig& config, std::uint32_t worker_index = 0,
                         FastPath* fast_path = nullptr)
      : endpoint(config.bind_endpoint),
        oscillator(config, Role::kRelay),
        transport(config, Role::kRelay, worker_index, oscillator, loop.get_packet_buffers(), *this,
                  fast_path) {}

  /// The payload is the low byte of `token`.
  void send_packet(const Endpoint& destination, TimestampToken token,
                   Channel channel = Channel::kEvent) {
    transport.send_packet(
        {destination, channel, std::array{static_cast<std::uint8_t>(token)}, token});
  }

  bool poll_until(const std::function<bool()>& predicate) {
    return wait_until(
        loop,
        [&] {
          transport.poll_sockets();
          return predicate();
        },
        10s);
  }

  Endpoint endpoint;
  EventLoop loop;
  Oscillator oscillator;
  Transport transport;
  std::function<void()> packet_callback = [] {};
  std::function<void()> timestamp_callback = [] {};
  MonotonicTime next_timeout = MonotonicTime::max();
  MonotonicTime next_schedule_time = MonotonicTime::max();
  std::vector<Packet> packets;
  std::map<TimestampToken, OscillatorTime> transmit_times;

 private:
  void handle_packet(Instant /*now*/, const IncomingPacket& packet) override {
    packets.push_back({packet.source,
                       packet.channel,
                       {packet.payload.begin(), packet.payload.end()},
                       packet.receive_time.value_or(OscillatorTime{})});
    packet_callback();
  }
  void handle_timestamp(TimestampToken token, OscillatorTime time) override {
    transmit_times[token] = time;
    timestamp_callback();
  }
  void handle_timeout(Instant /*now*/) override {}
  [[nodiscard]] MonotonicTime get_next_timeout() const override { return next_timeout; }
  [[nodiscard]] MonotonicTime get_next_schedule_time() const override { return next_schedule_time; }
};

inline RuntimeConfig make_fast_config(const Endpoint& endpoint) {
  return {.bind_endpoint = endpoint, .interface_name = "lo", .fast_path = FastPathMode::kRequired};
}

/// Use it only in `expect_success_with_bpf`.
struct FastPort {
  explicit FastPort(const RuntimeConfig& config) : fast_path(config), port(config, 0, &fast_path) {}

  FastPath fast_path;
  RecordingPort port;
};

/// The kernel enables receive timestamps asynchronously.
inline void wait_for_receive_timestamps() {
  RecordingPort probe({make_loopback_endpoint(3)});
  ASSERT_TRUE(probe.poll_until([&] {
    probe.send_packet(probe.endpoint, 1);
    return !probe.packets.empty() && probe.packets.back().receive_time != OscillatorTime{};
  }));
}

/// Loopback delivers a packet before it sends the next, so each transmit time is between two
/// receive times.
inline void expect_ordered_timestamps(const RecordingPort& source,
                                      const RecordingPort& destination) {
  OscillatorTime previous_time;
  for (const auto& packet : destination.packets) {
    const OscillatorTime transmit_time = source.transmit_times.at(packet.payload[0]);
    EXPECT_LE(transmit_time, packet.receive_time);
    EXPECT_GT(transmit_time, std::exchange(previous_time, transmit_time));
  }
}

/// Expects the tokens 1 to `count`.
inline void expect_matched_timestamps(RecordingPort& source, RecordingPort& destination,
                                      std::size_t count) {
  ASSERT_TRUE(source.poll_until([&] { return source.transmit_times.size() == count; }));
  ASSERT_TRUE(destination.poll_until([&] { return destination.packets.size() == count; }));
  expect_ordered_timestamps(source, destination);
}

/// Sends event packets with and without a token in turn.
inline void expect_timestamps_only_for_tokens(RecordingPort& sender, RecordingPort& receiver) {
  for (TimestampToken token = 1; token <= 40; ++token) {
    sender.send_packet(receiver.endpoint, 0);
    sender.send_packet(receiver.endpoint, token);
  }
  ASSERT_TRUE(sender.poll_until([&] { return sender.transmit_times.size() == 40; }));
  ASSERT_TRUE(receiver.poll_until([&] { return receiver.packets.size() == 80; }));
  for (const auto& [token, transmit_time] : sender.transmit_times) {
    EXPECT_LE(transmit_time, receiver.packets.at(2 * token - 1).receive_time);
  }
  // If every packet were numbered, the last token would get the time of the 40th packet.
  EXPECT_GT(sender.transmit_times.at(40), receiver.packets[40].receive_time);
}

/// Sends a Delay_Resp to both ports, and a Follow_Up to both when a timestamp arrives.
inline void expect_separate_general_datagrams(RecordingPort& sender, RecordingPort& receiver,
                                              bool uses_ring = false) {
  const std::vector<std::uint8_t> delay_resp(54, static_cast<int>(MessageType::kDelayResp));
  const std::vector<std::uint8_t> follow_up(44, static_cast<int>(MessageType::kFollowUp));
  const auto send_to_both = [&](std::span<const std::uint8_t> payload) {
    for (const RecordingPort* port : {&sender, &receiver})
      sender.transport.send_packet({port->endpoint, Channel::kGeneral, payload});
  };
  sender.timestamp_callback = [&] {
    send_to_both(follow_up);
    // The second message is that to `receiver`, unless that is in the transmit ring.
    SendBatch& batch = sender.loop.get_packet_buffers().general_batch;
    ASSERT_EQ(batch.size(), uses_ring ? 1 : 2);
    EXPECT_EQ(batch.get_segments(batch.size() - 1).size(), 2);
  };
  send_to_both(delay_resp);
  sender.send_packet(make_loopback_endpoint(3), 1);
  for (RecordingPort* port : {&sender, &receiver}) {
    ASSERT_TRUE(port->poll_until([&] { return port->packets.size() == 2; }));
    EXPECT_EQ(port->packets[0].payload, delay_resp);
    EXPECT_EQ(port->packets[1].payload, follow_up);
  }
  EXPECT_EQ(sender.transport.get_counters().send_failure_count, 0);
}

}  // namespace synctree
