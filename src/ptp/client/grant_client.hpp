// The client side of unicast negotiation with one parent.
#pragma once

#include <array>
#include <cstdint>
#include <random>

#include "ptp/wire/message_port.hpp"

namespace synctree {

/// The service that a client needs from a parent.
struct ServiceDemand {
  double rate_hz = 1;
  Duration grant_duration{};
  SessionTlv session;

  friend bool operator==(const ServiceDemand&, const ServiceDemand&) = default;
};

/// Keeps Announce, Sync and Delay_Resp grants that match the demand. It has no transitions to
/// miss: each call compares the grants held with the grants needed.
class GrantClient {
 public:
  GrantClient(const Endpoint& server, MessagePort& port, std::uint32_t random_seed);

  /// Sends a request if one is due. `is_starved` reports that granted packets do not arrive.
  void maintain_grants(MonotonicTime now, const ServiceDemand& demand, bool is_starved);
  void handle_signaling(MonotonicTime now, const Message& message);
  void cancel_grants();

  /// Returns whether the server has granted Delay_Resp.
  [[nodiscard]] bool is_granted(MonotonicTime now) const { return now < grants_.back().expiry; }
  /// Returns for how long Delay_Resp has been granted without interruption.
  [[nodiscard]] Duration get_grant_age(MonotonicTime now) const {
    return is_granted(now) ? now - admission_time_ : Duration{};
  }
  [[nodiscard]] bool is_denied() const { return is_denied_; }
  /// Returns the format of Delay_Req that has the size of the Sync of this server.
  [[nodiscard]] EventFormat get_event_format() const { return event_format_; }
  /// Returns `rate_hz`, limited to the rate that a third-party server has granted.
  [[nodiscard]] double limit_rate(double rate_hz) const;

 private:
  struct Grant {
    MessageType message_type{};
    MonotonicTime expiry = MonotonicTime::min();
    MonotonicTime renewal_time = MonotonicTime::min();
  };

  void send_request(MonotonicTime now);
  void handle_grant(MonotonicTime now, const Message& message, const NegotiationTlv& tlv,
                    Grant& grant);
  [[nodiscard]] std::int8_t compute_log_interval(MessageType message_type) const;
  [[nodiscard]] Duration draw_fraction(Duration duration, double low, double high);

  Endpoint server_;
  MessagePort* port_;
  std::minstd_rand random_engine_;
  std::array<Grant, 3> grants_{
      {{MessageType::kAnnounce}, {MessageType::kSync}, {MessageType::kDelayResp}}};
  ServiceDemand demand_;
  MonotonicTime next_request_time_ = MonotonicTime::min();
  MonotonicTime admission_time_;
  int retry_count_ = 0;
  int rate_reduction_count_ = 0;  ///< Halvings of the rate after a third party's denials.
  std::optional<double> granted_rate_hz_;
  std::uint16_t sequence_id_;
  EventFormat event_format_ = EventFormat::kFixedSize;
  bool is_denied_ = false;
};

}  // namespace synctree
