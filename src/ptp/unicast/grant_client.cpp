#include "ptp/unicast/grant_client.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace synctree {
namespace {

constexpr Duration kInitialBackoff = 125ms;
// Acquisitions run in series down the tree, so a client without a source retries every second.
constexpr Duration kMaxActiveBackoff = 1s;
constexpr Duration kMaxStandbyBackoff = 4s;
constexpr int kMaxRetryExponent = 5;

/// Slower replies could not renew the edge to the parent within `kLeaseDuration`.
constexpr int kMaxTimingLogInterval = 0;
/// A synctree server derives its idle timeout from the granted interval, up to this one.
constexpr int kMaxStandbyLogInterval = 4;
constexpr int kMaxAnnounceLogInterval = 3;
/// A third party may police its grant. This one covers a slow client's retries before a lease ends.
constexpr int kRetryLogInterval = -3;

/// A silent server gets a single request for Announce with one in this many attempts.
constexpr std::uint32_t kAttemptsPerProbe = 4;
/// A synctree server is not probed until it has ignored this many attempts: about a minute.
constexpr std::uint32_t kMinReplacedAttemptCount = 64;
/// A synctree server also answers a probe. It is taken for a third party, until the next renewal,
/// only if this many combined requests in a row are lost.
constexpr int kMinAnnounceOnlyCount = 4;
/// A third party's service has stalled if a granted Announce is overdue by this long.
constexpr Duration kStallTimeout = 2s;
/// The grant of a resume request is expected within this time.
constexpr Duration kMaxResumeGrantDelay = 1min;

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
    update_preferred_rates();
  }
  const bool needs_renewal =
      std::ranges::any_of(grants_, [now](const Grant& grant) { return now >= grant.renewal_time; });
  if (!needs_renewal && !is_starved) {
    retry_count_ = 0;
  } else if (now >= next_request_time_) {
    send_requests(now, is_starved);
  }
}

void GrantClient::update_preferred_rates() {
  auto& [announce, sync, delay_resp] = grants_;
  // Only Announce reports a third party's health, so its lease must survive the loss of several.
  announce.search.set_range(is_third_party_ ? kMinAnnounceLogInterval : 0, kMinAnnounceLogInterval,
                            kMaxAnnounceLogInterval);
  // The server paces Sync, so its rate rounds down. The client paces Delay_Req below its grant.
  const double exact = -std::log2(demand_.rate_hz);
  sync.search.set_range(static_cast<int>(std::ceil(exact)), kMinTimingLogInterval,
                        kMaxTimingLogInterval);
  int request_log_interval = static_cast<int>(std::floor(exact));
  if (is_third_party_ && !demand_.session.is_standby)
    request_log_interval = std::min(request_log_interval, kRetryLogInterval);
  delay_resp.search.set_range(request_log_interval, kMinTimingLogInterval,
                              is_third_party_ ? kMaxTimingLogInterval : kMaxStandbyLogInterval);
}

void GrantClient::send_requests(MonotonicTime now, bool is_starved) {
  if (is_starved) resume_stalled_service(now);
  ++unanswered_count_;
  Message combined{.session = demand_.session, .objection_ns = demand_.objection_ns};
  for (Grant& grant : grants_) {
    if (retry_count_ == 0 && !is_starved) grant.renewal_time = now;  // All grants renew together.
    const bool is_due = now >= grant.renewal_time;
    const NegotiationTlv request{NegotiationAction::kRequest, grant.message_type,
                                 grant.search.start_request(is_due || !is_third_party_),
                                 static_cast<std::uint32_t>(demand_.grant_duration / 1s)};
    if (needs_single_requests() ? is_due || is_starved
                                : grant.message_type == MessageType::kAnnounce && should_probe()) {
      send_signaling({.negotiations = {request}});
    }
    combined.negotiations.push_back(request);
    grant.is_pending = true;
  }
  send_signaling(combined);

  const Duration backoff =
      std::min(kInitialBackoff * (1 << retry_count_),
               demand_.session.is_standby ? kMaxStandbyBackoff : kMaxActiveBackoff);
  next_request_time_ = now + draw_fraction(backoff, 0.5, 1);
  retry_count_ = std::min(retry_count_ + 1, kMaxRetryExponent);
}

// After its FAULTY state, ptp4l grants each request, but restarts its service timer only for an
// interval that no client has. The regular request that follows restores the rate.
void GrantClient::resume_stalled_service(MonotonicTime now) {
  if (!is_third_party_ || unanswered_count_ > 0 || now >= grants_.front().expiry) return;
  stall_start_ = std::min(stall_start_, now);
  if (now < stall_start_ + get_announce_period() + kStallTimeout) return;
  stall_start_ = resume_request_time_ = now;
  const auto log_interval = static_cast<std::int8_t>(kMaxAnnounceLogInterval - resume_index_);
  resume_index_ = (resume_index_ + 1) % (kMaxAnnounceLogInterval - kMinAnnounceLogInterval);
  send_signaling(
      {.negotiations = {{NegotiationAction::kRequest, MessageType::kAnnounce, log_interval,
                         static_cast<std::uint32_t>(demand_.grant_duration / 1s)}}});
}

// Its interval must not lengthen the lease of an Announce.
bool GrantClient::is_resume_grant(MonotonicTime now, const NegotiationTlv& tlv) const {
  const RateSearch& search = grants_.front().search;
  return tlv.message_type == MessageType::kAnnounce &&
         now < resume_request_time_ + kMaxResumeGrantDelay &&
         tlv.log_interval > search.get_requested() && tlv.log_interval > search.get_granted();
}

void GrantClient::send_signaling(Message message) {
  message.type = MessageType::kSignaling;
  message.sequence_id = ++sequence_id_;
  port_->send_message(server_, message);
}

bool GrantClient::needs_single_requests() const {
  return announce_only_count_ >= kMinAnnounceOnlyCount;
}

bool GrantClient::should_probe() const {
  if (announce_only_count_ > 0) return true;
  const bool is_synctree = is_synctree_server() && unanswered_count_ < kMinReplacedAttemptCount;
  return !is_synctree && unanswered_count_ % kAttemptsPerProbe == 0;
}

SenderMatch GrantClient::match_sender(const IncomingPacket& packet, const Message& message) const {
  if (packet.source == server_) return SenderMatch::kExact;
  return is_from_other_port(packet.source, message) ? SenderMatch::kPossible : SenderMatch::kNone;
}

Admission GrantClient::admit_message(MonotonicTime now, const IncomingPacket& packet,
                                     const Message& message) {
  if (message.type == MessageType::kAnnounce) stall_start_ = MonotonicTime::max();
  if (message.type == MessageType::kSignaling && message.is_addressed_to(port_->get_identity()))
    handle_signaling(now, message);
  if (message.reply) rate_limit_ = message.reply->rate_limit;
  // A shorter Sync passes store-and-forward switches in less than the link's minimum delay.
  return message.type == MessageType::kSync && is_undersized(event_format_, packet.payload.size())
             ? Admission::kRejected
             : Admission::kAccepted;
}

bool GrantClient::is_from_other_port(const Endpoint& source, const Message& message) const {
  // Replay protection keeps its state for each port.
  if (source.address != server_.address || !message.authentication.empty()) return false;
  // A synctree server always sends from its configured ports.
  if (message.session) return false;
  if (is_third_party_ && message.source_port == server_identity_) return true;
  return message.target_port == port_->get_identity() &&
         std::ranges::count(message.negotiations, NegotiationAction::kGrant,
                            &NegotiationTlv::action) > 0;
}

void GrantClient::handle_signaling(MonotonicTime now, const Message& message) {
  Message acknowledgement{.type = MessageType::kSignaling, .sequence_id = message.sequence_id};
  acknowledgement.target_port = message.source_port;
  // A synctree server names its target. Without one, it cancels its own grants as this node's
  // client.
  const bool is_from_client =
      demand_.session.is_relay && !is_third_party_ && message.target_port == kWildcardPort;
  for (const NegotiationTlv& tlv : message.negotiations) {
    auto* const grant = std::ranges::find(grants_, tlv.message_type, &Grant::message_type);
    if (grant == grants_.end()) continue;
    if (tlv.action == NegotiationAction::kGrant) {
      // A duplicate of the answer may be older than a reply.
      if (message.premises && message.sequence_id == sequence_id_ && grant->is_pending)
        premises_ = message.premises;
      if (!is_resume_grant(now, tlv)) handle_answer(now, message, tlv, *grant);
    } else if (tlv.action == NegotiationAction::kCancel && !is_from_client &&
               tlv.scope != CancelScope::kReceiversService) {
      grant->clear_grant();
      acknowledgement.negotiations.push_back(
          {NegotiationAction::kAcknowledgeCancel, tlv.message_type});
    }
  }
  if (!acknowledgement.negotiations.empty()) port_->send_message(server_, acknowledgement);
}

void GrantClient::classify_server(const Message& answer, const Grant& grant) {
  server_identity_ = answer.source_port;
  unanswered_count_ = 0;
  if (!answer.session && !grant.is_pending) return;  // A duplicate, or the late answer to a probe.
  if (answer.session) {
    announce_only_count_ = 0;
    grants_.front().search.end_search();  // The denial of a probe says nothing about rates.
  } else if (!needs_single_requests()) {
    announce_only_count_ =
        grant.message_type == MessageType::kAnnounce ? announce_only_count_ + 1 : 0;
  }
  if (std::exchange(is_third_party_, !answer.session) != !answer.session) update_preferred_rates();
}

void GrantClient::handle_answer(MonotonicTime now, const Message& message,
                                const NegotiationTlv& tlv, Grant& grant) {
  classify_server(message, grant);
  if (!message.session && !is_third_party_ && tlv.duration_s != 0) return;
  const bool was_pending = std::exchange(grant.is_pending, false);
  // IEEE 1588-2019 16.1.4.2: a zero duration denies the request.
  if (tlv.duration_s == 0) {
    if (is_third_party_) {
      if (!was_pending && grant.search.is_searching()) return;  // A duplicate.
      const bool keeps_grant = now < grant.expiry && grant.search.is_changing_rate();
      // A server that is full or not ready denies Announce too, whatever the rate.
      if (was_pending &&
          (grant.message_type == MessageType::kAnnounce || now < grants_.front().expiry)) {
        grant.search.add_denial();
      }
      if (keeps_grant) return;
    } else if (message.session && message.sequence_id != sequence_id_ && now < grant.expiry) {
      return;  // A late denial of an earlier request must not clear a newer grant.
    }
    grant.clear_grant();
    grant.is_denied = true;
    return;
  }
  accept_grant(now, tlv, grant);
  rate_limit_ = message.rate_limit;
  // A late grant of an earlier request is not the server's answer to the present rate.
  if (message.session && message.sequence_id != sequence_id_ && !grant.search.has_preferred_rate())
    grant.renewal_time = now;
  if (tlv.message_type == MessageType::kDelayResp)
    event_format_ = select_event_format(message.session);
}

void GrantClient::accept_grant(MonotonicTime now, const NegotiationTlv& tlv, Grant& grant) {
  if (!is_granted(now)) admission_time_ = now;
  const Duration duration = std::chrono::seconds{tlv.duration_s};
  grant.expiry = now + duration;
  const MonotonicTime previous_renewal_time =
      std::exchange(grant.renewal_time, now + draw_fraction(duration, 0.5, 0.75));
  grant.is_denied = false;
  if (!grant.search.add_grant(tlv.log_interval) && is_third_party_) grant.renewal_time = now;
  // The requests of a starved client must not postpone its next attempt at the preferred rate.
  if (is_third_party_ && !grant.search.has_preferred_rate() && now < previous_renewal_time)
    grant.renewal_time = std::min(grant.renewal_time, previous_renewal_time);
}

void GrantClient::cancel_grants() {
  Message cancellation;
  for (Grant& grant : grants_) {
    if (grant.expiry == MonotonicTime::min()) continue;
    cancellation.negotiations.push_back(
        NegotiationTlv::make_cancel(grant.message_type, CancelScope::kReceiversService));
    grant.clear_grant();
    if (needs_single_requests()) send_signaling(std::exchange(cancellation, {}));
  }
  if (!cancellation.negotiations.empty()) send_signaling(cancellation);
}

bool GrantClient::is_denied() const { return std::ranges::any_of(grants_, &Grant::is_denied); }

bool GrantClient::allows_retries() const {
  return !is_third_party_ || grants_.back().search.get_granted().value_or(0) <= kRetryLogInterval;
}

double GrantClient::limit_rate(double rate_hz) const {
  if (rate_limit_.is_stated())
    return std::min(rate_hz, std::max(rate_limit_.to_rate_hz(), kMinLimitedRateHz));
  const auto log_interval = grants_.back().search.get_granted();
  if (!log_interval) return rate_hz;
  // A synctree server has reserved the base rate, so a promoted standby need not wait for a grant.
  const double reserved_rate_hz = is_third_party_ ? 0 : get_base_rate_hz(demand_.session);
  if (rate_hz <= reserved_rate_hz) return rate_hz;
  return std::min(rate_hz, std::max(std::exp2(-*log_interval), reserved_rate_hz));
}

Duration GrantClient::draw_fraction(Duration duration, double low, double high) {
  return round_to_duration(to_nanoseconds(duration) *
                           std::uniform_real_distribution{low, high}(random_engine_));
}

}  // namespace synctree
