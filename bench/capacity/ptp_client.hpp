// A load client in unicast PTP, with the standard or the short exchange.
#pragma once

#include <array>
#include <optional>

#include "load_client.hpp"

namespace synctree::bench {

[[nodiscard]] Message make_grant_request(bool short_exchange, bool is_standby);

class PtpClient final : public LoadClient {
 public:
  PtpClient(LoadContext& context, const PortConfig& port_config, PacketSink& sink, bool is_standby);

  void start_round(int round, Duration now) override;
  void handle_packet(const IncomingPacket& packet, Duration receive_time) override;
  void add_to_result() const override;

 private:
  struct Request {
    int round = -1;
    Duration send_time{};
    std::optional<Duration> reply_time;
    bool has_transmit_time = false;
  };

  struct SyncPair {
    std::uint16_t sequence_id = 0;
    std::optional<Duration> transmit_time;
    std::optional<Duration> receive_time;
  };

  // Each of these returns whether the message is valid.
  bool handle_message(const Message& message, Duration receive_time);
  bool handle_signaling(const Message& message);
  bool handle_reply(std::uint16_t sequence_id, std::optional<Duration> server_time,
                    Duration receive_time);
  bool handle_short_reply(const Message& message, Duration receive_time);
  bool handle_sync_part(const Message& message, Duration receive_time);

  void apply_limit(RateLimit limit);
  void record_sync(Duration delay);
  [[nodiscard]] Request* find_request(std::uint16_t sequence_id);
  [[nodiscard]] std::optional<Duration> convert_timestamp(const Message& message) const;

  LoadContext& context_;
  MessagePort port_;
  std::uint16_t first_sequence_id_;  ///< Of Delay_Req. It differs between clients, as for radios.
  bool is_standby_;
  RateLimit rate_limit_;
  float request_share_ = 1;  ///< Of the rounds, under `rate_limit_`.
  float request_credit_;
  bool is_measured_ = false;
  bool is_cancelled_ = false;
  int round_ = 0;
  int next_grant_request_round_;
  int grant_expiry_round_ = 0;
  std::uint32_t reply_count_ = 0;
  std::uint32_t sync_count_ = 0;
  std::optional<Duration> timescale_offset_;  ///< From the server's Announce.
  std::array<SyncPair, 4> sync_pairs_;
  std::array<Request, kWindowSize> requests_;
};

}  // namespace synctree::bench
