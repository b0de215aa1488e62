// The serving role of one G.8275.1 port: Announce, two-step Sync and Delay_Resp.
#pragma once

#include <boost/container/flat_map.hpp>

#include "core/rate_limiter.hpp"
#include "ptp/multicast/frame_port.hpp"
#include "ptp/responder/service_snapshot.hpp"

namespace synctree {

class MulticastServer {
 public:
  /// A flood from further identities gets no reply, so it cannot displace these clients.
  static constexpr std::size_t kMaxClientCount = 128;
  static constexpr Duration kClientTimeout = 2s;
  /// Each client gets up to twice the profile's rate.
  static constexpr Duration kMinReplyInterval = to_period(kEthernetTimingLogInterval - 1);
  static constexpr int kMaxReplyBurstCount = 32;

  /// `port` and `snapshot` must outlive the server, which first sends at `start_time`.
  MulticastServer(FramePort& port, const ServiceSnapshot& snapshot, MonotonicTime start_time);

  /// Ignores every message but Delay_Req: a serving port never follows another clock.
  void handle_message(Instant now, const IncomingFrame& frame, const Message& message);
  void handle_timestamp(TimestampToken token, OscillatorTime transmit_time);
  /// `announced` is what an Announce at `now` must state. Without it, nothing is sent.
  void handle_timeout(Instant now, const std::optional<GrandmasterData>& announced);
  [[nodiscard]] MonotonicTime get_next_timeout() const {
    return std::min(next_announce_time_, next_sync_time_);
  }
  [[nodiscard]] EthernetServerStatus get_status() const;

 private:
  struct Client {
    RateLimiter reply_limiter;
    MonotonicTime request_time;
  };

  [[nodiscard]] bool try_acquire_reply(MonotonicTime now, PortIdentity client_port);
  void send_announce(const GrandmasterData& announced);
  void send_sync();
  /// The token includes the oscillator's epoch, so a timestamp from before a jump matches no Sync.
  [[nodiscard]] TimestampToken make_token(std::uint16_t sequence_id) const;

  FramePort& port_;
  const ServiceSnapshot& snapshot_;
  MonotonicTime next_announce_time_;
  MonotonicTime next_sync_time_;
  std::uint16_t announce_sequence_id_ = 0;
  std::uint16_t sync_sequence_id_ = 0;  ///< Of the last Sync.
  bool awaits_timestamp_ = false;
  boost::container::flat_map<PortIdentity, Client> clients_;
  EthernetServerStatus status_;
};

}  // namespace synctree
