// A load client in ptp4u's Simple PTP (SPTP), which needs no grant.
#pragma once

#include <array>
#include <optional>

#include "load_client.hpp"

namespace synctree::bench {

/// A Sync brings the receive time of each Delay_Req, and an Announce the transmit time of that
/// Sync.
class SptpClient final : public LoadClient {
 public:
  SptpClient(LoadContext& context, ClockIdentity identity, PacketSink& sink)
      : context_(context), identity_(identity), sink_(sink) {}

  void start_round(int round, Duration now) override;
  void handle_packet(const IncomingPacket& packet, Duration receive_time) override;
  void add_to_result() const override { context_.result.add_client(exchange_count_); }

 private:
  struct Request {
    int round = -1;
    Duration send_time{};
    std::optional<Duration> sync_receive_time;
    std::optional<Duration> sync_transmit_time;
  };

  /// Returns whether the reply is valid.
  bool handle_reply(const Message& reply, Duration receive_time);

  LoadContext& context_;
  ClockIdentity identity_;
  PacketSink& sink_;
  std::uint32_t exchange_count_ = 0;
  std::array<Request, kWindowSize> requests_;
};

}  // namespace synctree::bench
