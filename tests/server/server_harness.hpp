// Drives one server in virtual time and records what it sends.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "ptp/responder/server.hpp"
#include "tests/wire/sample_messages.hpp"

namespace synctree::samples {

inline constexpr SessionTlv kActiveRadio{.short_exchange = true};
inline constexpr SessionTlv kStandbyRadio{.is_standby = true, .short_exchange = true};
inline constexpr SessionTlv kActiveRelay{.is_relay = true, .short_exchange = true};
inline constexpr SessionTlv kStandbyRelay{true, true, true};
inline constexpr std::optional<SessionTlv> kStandardClient;

struct SentMessage {
  Endpoint destination;
  Duration time{};
  TimestampToken token = 0;
  Bytes payload;
  Message message;
};

class ServerHarness : public PacketSink {
 public:
  ServerHarness() {
    snapshot.clock.base_time = kTimestamp;
    snapshot.status.chain_expiry = OscillatorTime{kMaxWireTime};
    server.set_snapshot(snapshot);
  }

  void send_packet(const OutgoingPacket& packet) override {
    SentMessage& record = sent.emplace_back(SentMessage{
        packet.destination, now, packet.token, {packet.payload.begin(), packet.payload.end()}});
    EXPECT_TRUE(decode_message(record.payload, record.message));
    EXPECT_EQ(packet.token & kClientTokenFlag, 0);
    if (packet.token != 0) pending_tokens.push_back(packet.token);
  }

  void set_max_clients(std::uint32_t max_clients) {
    config.max_clients = max_clients;
    server.reconfigure(config);
  }

  void set_serving(bool serving) {
    snapshot.serving = serving;
    server.set_snapshot(snapshot);
  }

  void deliver_message(std::uint32_t client, Message message) {
    if (message.source_port.clock_identity == 0) message.source_port = {client + 1000, 1};
    deliver_message(make_endpoint(client), message);
  }

  void deliver_message(const Endpoint& source, const Message& message) {
    server.handle_message(
        get_instant(),
        {source, get_channel(message.type), request_payload, OscillatorTime{now - queueing_time}},
        message);
  }

  /// Requests all three message types. Returns the granted duration, or zero.
  std::uint32_t request_grants(std::uint32_t client, std::optional<SessionTlv> session,
                               std::int8_t log_interval = -4, std::uint32_t duration_s = 60) {
    Message request =
        make_signaling(NegotiationAction::kRequest, session, log_interval, duration_s);
    request.sequence_id = ++signaling_sequence_id;
    const std::size_t sent_count = sent.size();
    deliver_message(client, request);
    return sent.size() == sent_count ? 0 : sent.back().message.negotiations.at(2).duration_s;
  }

  static auto make_server_cancellations() {
    auto cancellations = make_signaling(NegotiationAction::kCancel).negotiations;
    for (NegotiationTlv& tlv : cancellations) tlv.scope = CancelScope::kSendersService;
    return cancellations;
  }

  /// Returns the reply, or null if there is none.
  const SentMessage* send_delay_req(std::uint32_t client, std::uint16_t sequence_id,
                                    Duration correction = {}) {
    const std::size_t sent_count = sent.size();
    deliver_message(client, {.type = MessageType::kDelayReq,
                             .sequence_id = sequence_id,
                             .correction_scaled_ns = correction.count() * 65536,
                             .synchronization_uncertain = is_acquiring});
    return sent.size() == sent_count ? nullptr : &sent.back();
  }

  void deliver_timestamps() {
    for (const TimestampToken token : std::exchange(pending_tokens, {})) {
      server.handle_timestamp(token, OscillatorTime{now});
    }
  }

  void run_for(Duration duration) {
    const MonotonicTime end_time{now + duration};
    deliver_timestamps();
    while (server.get_next_timeout() <= end_time) {
      now = std::max(now, server.get_next_timeout().time_since_epoch());
      server.handle_timeout(get_instant());
      deliver_timestamps();
    }
    now = end_time.time_since_epoch();
  }

  [[nodiscard]] int count_sent(MessageType type, std::optional<std::uint32_t> client = {}) const {
    return static_cast<int>(std::ranges::count_if(sent, [&](const SentMessage& record) {
      return record.message.type == type &&
             (!client || record.destination == make_endpoint(*client));
    }));
  }

  [[nodiscard]] Instant get_instant() const { return {OscillatorTime{now}, MonotonicTime{now}}; }
  [[nodiscard]] std::size_t get_client_count() const {
    return server.list_clients(get_instant()).size();
  }

  Duration now = 1000s;
  Duration queueing_time{};  ///< From the receive timestamp of a message to its delivery.
  Bytes request_payload = Bytes(kEventMessageSize);  ///< The server reads only its size.
  bool is_acquiring = false;
  std::deque<SentMessage> sent;
  std::vector<TimestampToken> pending_tokens;
  std::uint16_t signaling_sequence_id = 0;
  ServerConfig config{.allowed_networks = {{make_endpoint(0).address, 104}},
                      .relay_networks = {{make_endpoint(0).address, 104}},
                      .max_reply_dither = {}};
  ServiceSnapshot snapshot{.serving = true,
                           .status = make_status(),
                           .path_trace = {kPathTrace.begin(), kPathTrace.end()}};
  MessagePort port{{.identity = kServerPort.clock_identity}, *this};
  Server server{config, port, 1};
};

class ServerTest : public ServerHarness, public testing::Test {};

}  // namespace synctree::samples
