// One client of the load generator: it negotiates grants, sends requests and checks each reply.
#pragma once

#include <array>
#include <optional>

#include "load_config.hpp"
#include "load_result.hpp"

namespace synctree::bench {

/// The state that the clients of one thread share. All times are on CLOCK_REALTIME, which the
/// server shares, so that its timestamps can be checked against causality.
struct LoadContext {
  LoadConfig config;
  Duration start_time{};
  Duration raw_offset{};  ///< CLOCK_MONOTONIC_RAW minus CLOCK_REALTIME.
  LoadResult result;
};

[[nodiscard]] Message make_grant_request(bool short_exchange, bool is_standby);

class LoadClient {
 public:
  LoadClient(LoadContext& context, const PortConfig& port_config, PacketSink& sink,
             bool is_standby);

  void start_round(int round, Duration now);
  void handle_packet(const IncomingPacket& packet, Duration receive_time);
  void add_to_result() const;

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

  static constexpr std::size_t kWindowSize = 64;

  // Each of these returns whether the message is valid.
  bool handle_message(const Message& message, Duration receive_time);
  bool handle_signaling(const Message& message);
  bool handle_reply(std::uint16_t sequence_id, std::optional<Duration> server_time,
                    Duration receive_time);
  bool handle_short_reply(const Message& message, Duration receive_time);
  bool handle_sync_part(const Message& message, Duration receive_time);

  void record_sync(Duration delay);
  [[nodiscard]] Request* find_request(std::uint16_t sequence_id);
  [[nodiscard]] std::optional<Duration> convert_timestamp(const Message& message) const;

  LoadContext& context_;
  MessagePort port_;
  std::uint16_t first_sequence_id_;  ///< Of Delay_Req. It differs between clients, as for radios.
  bool is_standby_;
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
