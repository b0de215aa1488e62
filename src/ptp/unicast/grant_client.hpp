// The client side of unicast negotiation with one parent.
#pragma once

#include <array>
#include <cstdint>
#include <random>
#include <utility>

#include "ptp/session/parent_service.hpp"
#include "ptp/unicast/rate_search.hpp"
#include "ptp/wire/message_port.hpp"

namespace synctree {

/// Keeps Announce, Sync and Delay_Resp grants that match the demand. It has no transitions to
/// miss: each call compares the grants held with the grants needed.
///
/// Every attempt ends with the combined request, which has all three TLVs and the session item, so
/// a synctree server is always recognized. A third party that rejects the item, or reads only the
/// first TLV, also gets single requests, which have one TLV. See journal/third-parties.md.
class GrantClient final : public ParentService {
 public:
  GrantClient(const Endpoint& server, MessagePort& port, std::uint32_t random_seed);

  void maintain_grants(MonotonicTime now, const ServiceDemand& demand, bool is_starved) override;
  void cancel_grants() override;
  void reconfigure(const ParentConfig& config) override {
    server_.interface_index = config.endpoint.interface_index;
  }
  void send_request(const Message& request, TimestampToken token) override {
    port_->send_message(server_, request, token);
  }
  [[nodiscard]] SenderMatch match_sender(const IncomingPacket& packet,
                                         const Message& message) const override;
  [[nodiscard]] Admission admit_message(MonotonicTime now, const IncomingPacket& packet,
                                        const Message& message) override;
  void handle_signaling(MonotonicTime now, const Message& message);
  [[nodiscard]] std::optional<Premises> take_premises() override {
    return std::exchange(premises_, {});
  }

  [[nodiscard]] PortIdentity get_port_identity() const override { return port_->get_identity(); }
  [[nodiscard]] bool is_granted(MonotonicTime now) const override {
    return now < grants_.back().expiry;
  }
  [[nodiscard]] Duration get_grant_age(MonotonicTime now) const override {
    return is_granted(now) ? now - admission_time_ : Duration{};
  }
  [[nodiscard]] bool is_denied() const override;
  [[nodiscard]] bool is_synctree_server() const override {
    return server_identity_ && !is_third_party_;
  }
  [[nodiscard]] Duration get_announce_period() const override {
    return to_period(grants_.front().search.get_granted().value_or(0));
  }
  [[nodiscard]] Duration get_sync_period() const override {
    return to_period(grants_[1].search.get_granted().value_or(0));
  }
  [[nodiscard]] EventFormat get_event_format() const override { return event_format_; }
  [[nodiscard]] bool allows_retries() const override;
  [[nodiscard]] double limit_rate(double rate_hz) const override;
  void describe_working_set(WorkingSet& working_set) const override {
    working_set.add_object(*this);
  }

 private:
  struct Grant {
    MessageType message_type{};
    bool is_pending = false;  ///< The last request has no answer yet.
    bool is_denied = false;
    RateSearch search;
    MonotonicTime expiry = MonotonicTime::min();
    MonotonicTime renewal_time = MonotonicTime::min();

    void clear_grant() { expiry = renewal_time = MonotonicTime::min(); }
  };

  /// Returns whether `message` is the server's, although its UDP source port is ephemeral.
  [[nodiscard]] bool is_from_other_port(const Endpoint& source, const Message& message) const;
  void update_preferred_rates();
  void send_requests(MonotonicTime now, bool is_starved);
  void resume_stalled_service(MonotonicTime now);
  [[nodiscard]] bool is_resume_grant(MonotonicTime now, const NegotiationTlv& tlv) const;
  void send_signaling(Message message);
  void handle_answer(MonotonicTime now, const Message& message, const NegotiationTlv& tlv,
                     Grant& grant);
  void accept_grant(MonotonicTime now, const NegotiationTlv& tlv, Grant& grant);
  void classify_server(const Message& answer, const Grant& grant);
  [[nodiscard]] bool needs_single_requests() const;
  [[nodiscard]] bool should_probe() const;
  [[nodiscard]] Duration draw_fraction(Duration duration, double low, double high);

  Endpoint server_;
  MessagePort* port_;
  std::minstd_rand random_engine_;
  std::array<Grant, 3> grants_{
      {{MessageType::kAnnounce}, {MessageType::kSync}, {MessageType::kDelayResp}}};
  ServiceDemand demand_;
  MonotonicTime next_request_time_ = MonotonicTime::min();
  MonotonicTime admission_time_;
  /// The first starved attempt since the last Announce, or the last resume request.
  MonotonicTime stall_start_ = MonotonicTime::max();
  MonotonicTime resume_request_time_ = MonotonicTime::min();
  int resume_index_ = 0;  ///< Selects the interval of the next resume request.
  std::optional<PortIdentity> server_identity_;  ///< Of the last answer.
  std::optional<Premises> premises_;
  int retry_count_ = 0;
  std::uint32_t unanswered_count_ = 0;  ///< Attempts since the last answer.
  int announce_only_count_ = 0;  ///< Attempts that a third party answered for Announce alone.
  std::uint16_t sequence_id_;
  EventFormat event_format_ = EventFormat::kFixedSize;
  bool is_third_party_ = false;
  RateLimit rate_limit_;
};

}  // namespace synctree
