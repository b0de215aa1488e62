// Serving ports on a snapshot that the test controls, with the frames that they send.
#pragma once

#include <vector>

#include "core/clock_accuracy.hpp"
#include "ptp/multicast/port_set.hpp"
#include "ptp/wire/codec.hpp"

namespace synctree::test {

struct SentFrame {
  std::size_t port_index = 0;
  std::vector<std::uint8_t> payload;
  TimestampToken token = 0;
  Instant time;

  /// The result's spans refer to this frame.
  [[nodiscard]] Message decode_payload() const {
    Message message;
    if (!decode_message(payload, message)) throw std::runtime_error("a sent frame is malformed");
    return message;
  }
};

class PortHarness : public FrameSink {
 public:
  static constexpr ClockIdentity kIdentity = 0xA1;
  static constexpr ClockIdentity kGrandmasterIdentity = 0xB2;
  static constexpr Duration kClockOffset = 1'800'000'000s;

  /// The node is locked, with a bound of 52 ns, and has `port_count` ports.
  explicit PortHarness(std::size_t port_count = 1) {
    snapshot.serving = true;
    snapshot.clock = {
        .base_time = ReferenceTime{kClockOffset}, .error_ns = {-50, 50}, .has_locked = true};
    snapshot.status.chain_expiry = OscillatorTime::max();
    snapshot.status.grandmaster = {
        .identity = kGrandmasterIdentity, .quality = make_locked_quality(100), .steps_removed = 3};
    for (std::size_t index = 0; index < port_count; ++index)
      configs.push_back({.interface_name = "eth" + std::to_string(index)});
    apply_configs();
  }

  void apply_configs() { ports.reconfigure(now.monotonic, configs, {.identity = kIdentity}); }
  void send_frame(const OutgoingFrame& frame) override {
    frames.push_back(
        {frame.port_index, {frame.payload.begin(), frame.payload.end()}, frame.token, now});
  }

  void set_time(MonotonicTime time) { now = {OscillatorTime{time.time_since_epoch()}, time}; }
  void run_for(Duration duration) {
    const MonotonicTime end_time = now.monotonic + duration;
    while (ports.get_next_timeout() < end_time) {
      set_time(std::max(now.monotonic, ports.get_next_timeout()));
      ports.handle_timeout(now, snapshot.status.grandmaster);
    }
    set_time(end_time);
  }

  void deliver_payload(std::span<const std::uint8_t> payload, Duration age = {}) {
    IncomingFrame frame{.payload = payload, .receive_time = now.oscillator - age};
    Message message;
    std::ignore = ports.handle_frame(now, frame, message);
  }
  void deliver_request(ClockIdentity client, Duration age = {}) {
    MessageBuffer buffer;
    deliver_payload(encode_message({.type = MessageType::kDelayReq,
                                    .domain = kDefaultEthernetDomain,
                                    .source_port = {client},
                                    .sequence_id = 7,
                                    .correction_scaled_ns = 5 << 16},
                                   buffer),
                    age);
  }

  /// Returns the frames of `type`, and discards all.
  std::vector<SentFrame> take_frames(MessageType type) {
    std::erase_if(
        frames, [type](const SentFrame& frame) { return !has_message_type(frame.payload, type); });
    return std::exchange(frames, {});
  }
  [[nodiscard]] EthernetPortStatus get_status() const { return ports.list_statuses().front(); }

  Instant now;
  ServiceSnapshot snapshot;
  std::vector<EthernetPortConfig> configs;
  std::vector<SentFrame> frames;
  EthernetPortSet ports{snapshot, *this, 1};
};

}  // namespace synctree::test
