// A load client in NTP's interleaved mode (RFC 9769).
#pragma once

#include <array>
#include <optional>

#include "load_client.hpp"

namespace synctree::bench {

/// An exchange is complete once a later response has brought the transmit time of its response.
class NtpClient final : public LoadClient {
 public:
  NtpClient(LoadContext& context, PacketSink& sink) : context_(context), sink_(sink) {}

  void start_round(int round, Duration now) override;
  void handle_packet(const IncomingPacket& packet, Duration receive_time) override;
  void add_to_result() const override { context_.result.add_client(exchange_count_); }

 private:
  struct Response {
    std::uint32_t round = 0;
    std::uint64_t server_receive_timestamp = 0;
    Duration receive_time{};
  };

  /// Returns whether the response is valid.
  bool handle_response(std::span<const std::uint8_t> payload, Duration receive_time);

  struct Request {
    Duration send_time{};
    Response previous_response;
  };

  LoadContext& context_;
  PacketSink& sink_;
  Response newest_response_;
  std::optional<std::uint32_t> completed_round_;
  std::uint32_t exchange_count_ = 0;
  std::array<Request, kWindowSize> requests_;
};

}  // namespace synctree::bench
