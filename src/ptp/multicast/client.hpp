// The client role of one G.8275.1 port. It selects the best server on the link, and admits only
// that server's messages to the session.
#pragma once

#include <boost/container/static_vector.hpp>

#include "ptp/multicast/frame_port.hpp"
#include "ptp/session/parent_service.hpp"

namespace synctree {

class MulticastClient final : public ParentService {
 public:
  /// Further servers are ignored until one of these has timed out.
  static constexpr std::size_t kMaxServerCount = 8;

  /// `port` must outlive every call but `cancel_grants` and `reconfigure`.
  explicit MulticastClient(FramePort& port) : port_(port) {}

  void maintain_grants(MonotonicTime /*now*/, const ServiceDemand& /*demand*/,
                       bool /*is_starved*/) override {}
  void cancel_grants() override {}
  void reconfigure(const ParentConfig& /*config*/) override {}
  void send_request(const Message& request, TimestampToken token) override {
    port_.send_message({.type = request.type, .sequence_id = request.sequence_id}, token);
  }
  /// The node routes frames by their port, and no datagram belongs to one.
  [[nodiscard]] SenderMatch match_sender(const IncomingPacket& /*packet*/,
                                         const Message& /*message*/) const override {
    return SenderMatch::kNone;
  }
  [[nodiscard]] Admission admit_message(MonotonicTime now, const IncomingPacket& packet,
                                        const Message& message) override;
  [[nodiscard]] std::optional<Premises> take_premises() override { return std::nullopt; }

  [[nodiscard]] PortIdentity get_port_identity() const override { return port_.get_identity(); }
  [[nodiscard]] bool is_granted(MonotonicTime now) const override { return now < service_expiry_; }
  [[nodiscard]] Duration get_grant_age(MonotonicTime now) const override {
    return is_granted(now) ? now - service_start_ : Duration{};
  }
  [[nodiscard]] bool is_denied() const override { return false; }
  [[nodiscard]] bool is_synctree_server() const override { return false; }
  [[nodiscard]] Duration get_announce_period() const override { return announce_period_; }
  [[nodiscard]] Duration get_sync_period() const override { return sync_period_; }
  [[nodiscard]] EventFormat get_event_format() const override { return EventFormat::kThirdParty; }
  [[nodiscard]] bool allows_retries() const override { return false; }
  /// The profile fixes the rate, for a standby too. Only the server can lower it.
  [[nodiscard]] double limit_rate(double /*rate_hz*/) const override {
    return 1 / to_seconds(request_period_);
  }

 private:
  struct Server {
    PortIdentity identity;
    GrandmasterData grandmaster;
    MonotonicTime expiry;
    std::uint16_t sequence_id = 0;
    bool is_qualified = false;   ///< It has sent two distinct Announce messages in time.
    bool is_descendant = false;  ///< Its PATH_TRACE lists this node.

    [[nodiscard]] bool is_better_than(const Server& other) const;
  };

  /// Returns null if the table has no room for the sender.
  const Server* record_announce(MonotonicTime now, const Message& announce);
  [[nodiscard]] Admission admit_announce(MonotonicTime now, const Message& announce);

  FramePort& port_;
  boost::container::static_vector<Server, kMaxServerCount> servers_;
  /// It stays selected after a timeout until another qualifies, so a loss keeps the link's set.
  std::optional<PortIdentity> selected_;
  MonotonicTime service_start_;
  MonotonicTime service_expiry_ = MonotonicTime::min();
  Duration announce_period_ = to_period(kEthernetAnnounceLogInterval);
  Duration sync_period_ = to_period(kEthernetTimingLogInterval);
  Duration request_period_ = to_period(kEthernetTimingLogInterval);
};

}  // namespace synctree
