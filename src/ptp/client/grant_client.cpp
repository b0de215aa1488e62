#include "ptp/client/grant_client.hpp"

#include <algorithm>
#include <cmath>

namespace synctree {
namespace {

constexpr Duration kInitialBackoff = 125ms;
// Acquisitions run in series down the tree, so a client without a source retries every second.
constexpr Duration kMaxActiveBackoff = 1s;
constexpr Duration kMaxStandbyBackoff = 4s;
constexpr int kMaxRetryExponent = 5;

}  // namespace

GrantClient::GrantClient(const Endpoint& server, MessagePort& port, std::uint32_t random_seed)
    : server_(server),
      port_(&port),
      random_engine_(random_seed),
      sequence_id_(static_cast<std::uint16_t>(random_engine_())) {}

void GrantClient::maintain_grants(MonotonicTime now, const ServiceDemand& demand, bool is_starved) {
  if (demand != demand_) {
    demand_ = demand;
    retry_count_ = 0;
    next_request_time_ = now + draw_fraction(kInitialBackoff, 0, is_granted(now) ? 0 : 1);
    for (Grant& grant : grants_) grant.renewal_time = now;
  }
  const bool needs_renewal =
      std::ranges::any_of(grants_, [now](const Grant& grant) { return now >= grant.renewal_time; });
  if (!needs_renewal && !is_starved) {
    retry_count_ = 0;
  } else if (now >= next_request_time_) {
    send_request(now);
  }
}

void GrantClient::send_request(MonotonicTime now) {
  const auto duration_s = static_cast<std::uint32_t>(demand_.grant_duration / 1s);
  Message request{.type = MessageType::kSignaling, .sequence_id = ++sequence_id_};
  for (const Grant& grant : grants_) {
    request.negotiations.push_back({NegotiationAction::kRequest, grant.message_type,
                                    compute_log_interval(grant.message_type), duration_s});
  }
  request.session = demand_.session;
  port_->send_message(server_, request);

  const Duration backoff =
      std::min(kInitialBackoff * (1 << retry_count_),
               demand_.session.is_standby ? kMaxStandbyBackoff : kMaxActiveBackoff);
  next_request_time_ = now + draw_fraction(backoff, 0.5, 1);
  retry_count_ = std::min(retry_count_ + 1, kMaxRetryExponent);
}

std::int8_t GrantClient::compute_log_interval(MessageType message_type) const {
  if (message_type == MessageType::kAnnounce) return 0;
  // The server paces Sync, so its rate rounds down. The client paces Delay_Req below its grant.
  const double exact = -std::log2(demand_.rate_hz);
  const double rounded = message_type == MessageType::kSync ? std::ceil(exact) : std::floor(exact);
  return static_cast<std::int8_t>(
      std::clamp(static_cast<int>(rounded) + rate_reduction_count_, kMinTimingLogInterval, 0));
}

void GrantClient::handle_signaling(MonotonicTime now, const Message& message) {
  Message acknowledgement{.type = MessageType::kSignaling, .sequence_id = message.sequence_id};
  acknowledgement.target_port = message.source_port;
  for (const NegotiationTlv& tlv : message.negotiations) {
    auto* const grant = std::ranges::find(grants_, tlv.message_type, &Grant::message_type);
    if (grant == grants_.end()) continue;
    if (tlv.action == NegotiationAction::kGrant) {
      handle_grant(now, message, tlv, *grant);
    } else if (tlv.action == NegotiationAction::kCancel) {
      *grant = Grant{tlv.message_type};
      acknowledgement.negotiations.push_back(
          {NegotiationAction::kAcknowledgeCancel, tlv.message_type});
    }
  }
  if (!acknowledgement.negotiations.empty()) port_->send_message(server_, acknowledgement);
}

void GrantClient::handle_grant(MonotonicTime now, const Message& message, const NegotiationTlv& tlv,
                               Grant& grant) {
  const bool is_third_party = !message.session;
  // IEEE 1588-2019 16.1.4.2: a zero duration denies the request.
  if (tlv.duration_s == 0) {
    // A late denial of an earlier request must not revoke a newer grant.
    if (!is_third_party && message.sequence_id != sequence_id_ && now < grant.expiry) return;
    grant = Grant{tlv.message_type};
    is_denied_ = true;
    // A server that is full or not ready denies Announce too, whatever the rate.
    const bool has_announce_grant = now < grants_.front().expiry;
    if (is_third_party && tlv.message_type == MessageType::kSync && has_announce_grant) {
      // The rate may be the cause. Halve it down to 1 Hz, then start again from the full rate.
      const bool is_slowest = compute_log_interval(MessageType::kDelayResp) == 0;
      rate_reduction_count_ = is_slowest ? 0 : rate_reduction_count_ + 1;
    }
    return;
  }
  if (!is_granted(now)) admission_time_ = now;
  const Duration duration = std::chrono::seconds{tlv.duration_s};
  grant.expiry = now + duration;
  grant.renewal_time = now + draw_fraction(duration, 0.5, 0.75);
  if (tlv.message_type == MessageType::kDelayResp) {
    is_denied_ = false;
    event_format_ = select_event_format(message.session);
    granted_rate_hz_.reset();
    if (is_third_party) granted_rate_hz_ = std::exp2(-tlv.log_interval);
  }
}

void GrantClient::cancel_grants() {
  Message cancellation{.type = MessageType::kSignaling, .sequence_id = ++sequence_id_};
  for (Grant& grant : grants_) {
    if (grant.expiry == MonotonicTime::min()) continue;
    cancellation.negotiations.push_back({NegotiationAction::kCancel, grant.message_type});
    grant = Grant{grant.message_type};
  }
  if (!cancellation.negotiations.empty()) port_->send_message(server_, cancellation);
}

double GrantClient::limit_rate(double rate_hz) const {
  return std::min(rate_hz, granted_rate_hz_.value_or(rate_hz));
}

Duration GrantClient::draw_fraction(Duration duration, double low, double high) {
  return round_to_duration(to_nanoseconds(duration) *
                           std::uniform_real_distribution{low, high}(random_engine_));
}

}  // namespace synctree
