#include "ptp/responder/negotiator.hpp"

#include <algorithm>
#include <utility>

#include "ptp/responder/sync_token.hpp"
#include "ptp/wire/network_match.hpp"

namespace synctree {
namespace {

/// A denial costs more to send than a request to receive. 5,000 per second is about 4% of a core;
/// a client that gets no answer retries as it does after a denial.
constexpr Duration kDenialPeriod = 200us;
constexpr int kDenialBurstCount = 1000;
/// Above this load, a tenth as many denials are sent, which leaves the headroom to the grantees.
constexpr double kBusyCpuShare = 0.6;
constexpr int kBusyDenialDivisor = 10;
/// ptp4l sends up to three Signaling messages in each query interval.
constexpr Duration kSignalingPeriod = 50ms;
constexpr int kSignalingBurstCount = 32;
/// A late standby request must not undo the promotion that was sent after it. The window is small,
/// so that a restarted client rarely starts inside it and soon leaves it.
constexpr std::uint16_t kReorderWindowSize = 16;
constexpr Duration kReorderTimeout = 10s;
/// The sequenceId of a synctree client's CANCEL is at most this far after that of its last request.
constexpr std::uint16_t kCancelWindowSize = 1024;
/// The default and the least duration of a grant in G.8275.2.
constexpr std::chrono::seconds kFirstGrantDuration = 300s;
constexpr std::chrono::seconds kFirstOneWayGrantDuration = 60s;
/// Implicit grants last this much longer than an Announce period.
constexpr Duration kImplicitGrantMargin = 2s;
/// With ECMP, Signaling can arrive on another interface than Delay_Req. It redirects the timing
/// messages only after this time without a Delay_Req.
constexpr Duration kEventInterfaceTimeout = 4s;
/// Where the ephemeral range of Linux starts. That of Windows and BSD lies within it or above it.
constexpr std::uint16_t kFirstEphemeralPort = 32'768;

bool is_for_server(const NegotiationTlv& negotiation) {
  return negotiation.action == NegotiationAction::kRequest ||
         (negotiation.action == NegotiationAction::kCancel &&
          negotiation.scope != CancelScope::kSendersService);
}

bool is_supported_rate(const NegotiationTlv& request) {
  const bool is_announce = request.message_type == MessageType::kAnnounce;
  return request.log_interval >= (is_announce ? kMinAnnounceLogInterval : kMinTimingLogInterval) &&
         request.log_interval <= kMaxGrantedLogInterval;
}

bool is_reordered(MonotonicTime now, const Grantee& grantee, const Message& message) {
  const auto lag = static_cast<std::uint16_t>(grantee.signaling_sequence_id - message.sequence_id);
  return grantee.session && lag > 0 && lag <= kReorderWindowSize &&
         now < grantee.signaling_time + kReorderTimeout;
}

/// A synctree client draws its first sequenceId at random.
bool has_restarted(const Grantee& grantee, const Message& message) {
  return std::abs(static_cast<std::int16_t>(message.sequence_id - grantee.signaling_sequence_id)) >
         kReorderWindowSize;
}

/// A synctree client sends requests without the session item until it has recognized the server, so
/// one can arrive after its grant, in or out of order. It must not change the size of Sync.
bool is_probe(const Grantee& grantee, const Message& message) {
  return grantee.session && !message.session && message.has_action(NegotiationAction::kRequest);
}

/// A synctree client names no target. The server of a relay does, when it cancels this node's
/// grants.
bool is_unmatched_cancel(const Endpoint& source, const Grantee& grantee, const Message& message) {
  const auto lead = static_cast<std::int16_t>(message.sequence_id - grantee.signaling_sequence_id);
  const bool matches_session =
      source.event_port == grantee.signaling_port && message.source_port == grantee.identity &&
      lead >= 0 &&
      (!grantee.session || (lead <= kCancelWindowSize && message.target_port == kWildcardPort));
  return !matches_session && message.has_action(NegotiationAction::kCancel);
}

/// A third party's signed message may be a recording, because it has no nonce.
bool may_be_replayed(const Message& message) { return message.key_id != 0 && !message.freshness; }

bool has_request(const Message& message, MessageType type) {
  return std::ranges::any_of(message.negotiations, [type](const NegotiationTlv& negotiation) {
    return negotiation.action == NegotiationAction::kRequest && negotiation.message_type == type;
  });
}

/// A standard client may hold a grant in silence, so its grants grow with the time for which it has
/// renewed them.
std::chrono::seconds compute_max_duration(MonotonicTime now, const Grantee& grantee,
                                          std::chrono::seconds first_duration) {
  if (grantee.session) return kMaxGrantedDuration;
  const auto age = std::chrono::floor<std::chrono::seconds>(now - grantee.admission_time);
  return std::min(first_duration + 2 * age, kMaxGrantedDuration);
}

/// `Grantee::is_idle` cannot slow Sync that outlasts the Delay_Resp grant, so that starts shorter.
void limit_one_way_sync(MonotonicTime now, Grantee& grantee, Message& response) {
  const auto max_duration = std::max(
      compute_max_duration(now, grantee, kFirstOneWayGrantDuration),
      std::chrono::ceil<std::chrono::seconds>(std::max(grantee.delay_resp.expiry, now) - now));
  for (NegotiationTlv& answer : response.negotiations) {
    if (answer.message_type != MessageType::kSync || answer.duration_s <= max_duration.count())
      continue;
    answer.duration_s = static_cast<std::uint32_t>(max_duration.count());
  }
  // Also applies to an earlier Sync grant, if Delay_Resp was shortened or cancelled.
  grantee.sync.expiry = std::min(grantee.sync.expiry, now + max_duration);
}

/// ptpd halves its rate at each denial, for good, and ptp4l does not repeat an unanswered renewal.
/// After a CANCEL, both repeat their request unchanged.
void replace_denials_with_cancels(Message& response) {
  for (NegotiationTlv& answer : response.negotiations) {
    if (answer.action == NegotiationAction::kGrant)
      answer = NegotiationTlv::make_cancel(answer.message_type, CancelScope::kSendersService);
  }
}

}  // namespace

Negotiator::Negotiator(AdmissionControl& admission, RateAllocator& rates, MessagePort& port,
                       GrantTable& table, const ServiceSnapshot& snapshot,
                       std::uint64_t random_seed)
    : admission_(admission),
      rates_(rates),
      port_(port),
      table_(table),
      snapshot_(snapshot),
      random_(random_seed),
      generation_(static_cast<std::uint32_t>(random_seed)) {}

void Negotiator::handle_signaling(MonotonicTime now, const Endpoint& source,
                                  const Message& message) {
  if (std::ranges::none_of(message.negotiations, is_for_server)) return;
  if (!admission_.is_allowed(source.address)) {
    ++denial_count_;
    return;
  }
  const Endpoint client = select_client_endpoint(source, message);
  Grantee* grantee = table_.find_grantee(client, message.source_port.clock_identity);
  if (grantee != nullptr &&
      (is_probe(*grantee, message) || is_reordered(now, *grantee, message) ||
       is_unmatched_cancel(source, *grantee, message) ||
       is_unproven_move(now, client, *grantee, message) ||
       !grantee->signaling_limiter.try_acquire(now, kSignalingPeriod, kSignalingBurstCount))) {
    return;
  }

  Message response;
  response.type = MessageType::kSignaling;
  response.sequence_id = message.sequence_id;
  response.target_port = message.source_port;
  if (message.session) response.session = admission_.accept_session(now, *message.session);
  if (grantee == nullptr) {
    handle_new_client(now,
                      {.endpoint = client,
                       .identity = message.source_port,
                       .signaling_port = source.event_port,
                       .admission_time = now},
                      message, response);
  } else {
    const Endpoint previous = std::exchange(grantee->endpoint, client);
    if (now < grantee->request_time + kEventInterfaceTimeout) {
      grantee->endpoint.interface_index = previous.interface_index;
    }
    grantee->identity = message.source_port;
    grantee->signaling_port = source.event_port;
    handle_grantee(now, message, *grantee, response);
  }
  send_response(now, client, message, response, grantee != nullptr);
}

void Negotiator::renew_implicit_grants(MonotonicTime now, Grantee& grantee) {
  // A renewal would override or postpone the CANCEL.
  if (grantee.deferred_cancel_mask != 0) return;
  const bool has_new_request = grantee.request_rate.take_new_request();
  const bool is_new = grantee.is_standby(now);
  if (is_new ? !has_new_request : !grantee.has_implicit_grants || grantee.is_idle(now)) return;
  const Duration period = grantee.announce.get_period();
  const std::int8_t log_interval = grantee.request_rate.estimate_log_interval();
  Message request;
  for (const MessageType type : {MessageType::kSync, MessageType::kDelayResp}) {
    request.negotiations.push_back(
        {NegotiationAction::kRequest, type, log_interval,
         static_cast<std::uint32_t>((period + kImplicitGrantMargin) / 1s)});
  }
  Message response;
  const MonotonicTime request_time = grantee.request_time;
  const RequestRateMeter request_rate = grantee.request_rate;
  handle_grantee(now, request, grantee, response);
  grantee.request_rate = request_rate;
  grantee.request_time = request_time;  // Only the client restarts its idle timeout.
  grantee.has_implicit_grants = response.negotiations.back().duration_s != 0;
}

void Negotiator::apply_deferred_cancel(MonotonicTime now, Grantee& grantee) {
  Message notice{.type = MessageType::kSignaling,
                 .sequence_id = grantee.signaling_sequence_id,
                 .target_port = grantee.identity};
  notice.add_cancellations();
  for (const NegotiationTlv& cancel : std::exchange(notice.negotiations, {})) {
    if ((grantee.deferred_cancel_mask & to_cancel_bit(cancel.message_type)) == 0) continue;
    grantee.find_grant(cancel.message_type)->cancel();
    if (cancel.message_type != MessageType::kAnnounce) grantee.has_implicit_grants = false;
    notice.negotiations.push_back(cancel);
  }
  grantee.deferred_cancel_mask = 0;
  limit_one_way_sync(now, grantee, notice);
  // A client that did not cancel then requests again. With only Announce, it gets implicit grants.
  if (!grantee.announce.is_valid(now) || !grantee.is_standby(now) || !grantee.has_sent_request)
    port_.send_message(grantee.endpoint, notice);
}

std::uint32_t Negotiator::allocate_generation() {
  return ++generation_ & SyncToken::kGenerationMask;
}

/// The signature does not cover the UDP source port. Only a client behind a NAT needs to move.
bool Negotiator::is_unproven_move(MonotonicTime now, const Endpoint& client, const Grantee& grantee,
                                  const Message& message) const {
  const std::uint16_t own_port = admission_.get_config().event_port;
  return may_be_replayed(message) && grantee.endpoint.event_port == own_port &&
         client.event_port != own_port && !grantee.is_idle(now);
}

/// A standard client may send from an ephemeral port, but it receives on the PTP ports.
Endpoint Negotiator::select_client_endpoint(Endpoint source, const Message& message) const {
  const std::uint16_t own_port = admission_.get_config().event_port;
  const Grantee* grantee = table_.find_grantee(source, message.source_port.clock_identity);
  const bool is_synctree = message.session || (grantee != nullptr && grantee->session);
  if (!is_synctree && source.event_port + 1 >= kFirstEphemeralPort &&
      own_port < kFirstEphemeralPort) {
    source.event_port = own_port;
  }
  return source;
}

/// A client addresses a restarted server by its previous identity. ptp4l 3.1 learns the new one
/// only from a grant that follows a CANCEL, and until then it requests no Sync.
void Negotiator::cancel_previous_identity(const Endpoint& client, const Message& message) {
  const ClockIdentity target = message.target_port.clock_identity;
  if (target == 0 || target == kWildcardPort.clock_identity ||
      target == port_.get_identity().clock_identity ||
      !has_request(message, MessageType::kAnnounce)) {
    return;
  }
  port_.send_message(client, {.type = MessageType::kSignaling,
                              .sequence_id = message.sequence_id,
                              .target_port = message.source_port,
                              .negotiations = {NegotiationTlv::make_cancel(
                                  MessageType::kAnnounce, CancelScope::kSendersService)}});
}

void Negotiator::handle_new_client(MonotonicTime now, Grantee candidate, const Message& message,
                                   Message& response) {
  negotiate(now, message, candidate, response);
  if (candidate.compute_removal_time() > now && admission_.admit_client(now, candidate)) {
    candidate.generation = allocate_generation();
    // A Follow_Up must not match a Sync that was sent under an earlier grant.
    candidate.sync.next_sequence_id = static_cast<std::uint16_t>(random_());
    apply_rate_limit(now, table_.add_grantee(candidate, now), response);
    return;
  }
  for (NegotiationTlv& answer : response.negotiations) answer.duration_s = 0;
}

void Negotiator::handle_grantee(MonotonicTime now, const Message& message, Grantee& grantee,
                                Message& response) {
  const Grantee previous = grantee;
  negotiate(now, message, grantee, response);
  if (admission_.admit_change(now, grantee)) {
    if (grantee.in_table) apply_rate_limit(now, grantee, response);
    return;
  }
  grantee.restore_grants(previous);
  for (NegotiationTlv& answer : response.negotiations) {
    answer.duration_s = 0;
    Grant* grant = grantee.find_grant(answer.message_type);
    if (grant != nullptr && answer.action == NegotiationAction::kAcknowledgeCancel) grant->cancel();
  }
  limit_one_way_sync(now, grantee, response);
  if (!grantee.session && grantee.is_standby(now)) grantee.pause_announce(now);
  table_.reindex_grantee(grantee, now);
}

void Negotiator::apply_rate_limit(MonotonicTime now, Grantee& grantee, Message& response) {
  rates_.update_limits(now);
  // `response` may answer only one of the two grants.
  const bool has_new_intervals = rates_.limit_grants(now, grantee);
  if (has_new_intervals && response.negotiations.size() == 1)
    rates_.send_grant_update(now, grantee);
  response.rate_limit = rates_.get_stated_limit(grantee);
  for (NegotiationTlv& answer : response.negotiations) {
    if (answer.duration_s == 0) continue;
    answer.log_interval = grantee.find_grant(answer.message_type)->log_interval;
  }
}

void Negotiator::negotiate(MonotonicTime now, const Message& message, Grantee& grantee,
                           Message& response) {
  grantee.is_in_relay_network =
      contains_address(admission_.get_config().relay_networks, grantee.endpoint.address);
  grantee.receive_time = now;
  grantee.signaling_time = now;
  if (message.has_action(NegotiationAction::kRequest)) {
    if (has_restarted(grantee, message)) grantee.request_window = {};
    grantee.signaling_sequence_id = message.sequence_id;
  }
  for (NegotiationTlv negotiation : message.negotiations) {
    if (!is_for_server(negotiation)) continue;
    if (negotiation.action == NegotiationAction::kCancel && may_be_replayed(message)) {
      grantee.deferred_cancel_mask |= to_cancel_bit(negotiation.message_type);
      response.negotiations.push_back(
          {NegotiationAction::kAcknowledgeCancel, negotiation.message_type});
      continue;
    }
    if (negotiation.message_type != MessageType::kAnnounce) {
      grantee.has_implicit_grants = false;
      grantee.request_rate = {};
    }
    if (negotiation.action == NegotiationAction::kRequest) {
      grantee.deferred_cancel_mask &= ~to_cancel_bit(negotiation.message_type);
      if (snapshot_.can_grant(response.session)) {
        grantee.set_session(response.session);
      } else if (grantee.session) {
        grantee.session->accepts_link_only = false;  // Its earlier grants outlast this denial.
      }
      negotiation.duration_s = std::min<std::uint32_t>(
          negotiation.duration_s, compute_max_duration(now, grantee, kFirstGrantDuration).count());
      const auto duration = handle_request(now, negotiation, grantee);
      response.negotiations.push_back({NegotiationAction::kGrant, negotiation.message_type,
                                       negotiation.log_interval,
                                       static_cast<std::uint32_t>(duration.count())});
    } else if (negotiation.action == NegotiationAction::kCancel) {
      if (Grant* grant = grantee.find_grant(negotiation.message_type)) grant->cancel();
      response.negotiations.push_back(
          {NegotiationAction::kAcknowledgeCancel, negotiation.message_type});
    }
  }
  limit_one_way_sync(now, grantee, response);
}

std::chrono::seconds Negotiator::handle_request(MonotonicTime now, const NegotiationTlv& request,
                                                Grantee& grantee) {
  Grant* grant = grantee.find_grant(request.message_type);
  if (grant == nullptr) return 0s;
  if (!snapshot_.can_grant(grantee.session) || !is_supported_rate(request) ||
      request.duration_s == 0) {
    // After a denial, ptp4l requests Sync again only if it first loses this server's Announce.
    if (!grantee.session && grant != &grantee.announce) grantee.pause_announce(now);
    return 0s;
  }
  std::int8_t& requested_log_interval = grant == &grantee.sync ? grantee.requested_sync_log_interval
                                        : grant == &grantee.delay_resp
                                            ? grantee.requested_delay_log_interval
                                            : grant->log_interval;
  if (!grant->is_valid(now) || requested_log_interval != request.log_interval) {
    requested_log_interval = grant->log_interval = request.log_interval;
    const MonotonicTime start_time = now + draw_phase(to_period(request.log_interval));
    if (grant == &grantee.announce) grantee.next_announce_time = start_time;
    if (grant == &grantee.sync) grantee.next_sync_time = start_time;
    if (grant == &grantee.delay_resp) grantee.request_limiter = {};
  }
  if (grant == &grantee.delay_resp && !grantee.session) grantee.request_time = now;
  const std::chrono::seconds duration{request.duration_s};
  grant->expiry = now + duration;
  return duration;
}

void Negotiator::send_response(MonotonicTime now, const Endpoint& destination,
                               const Message& message, Message& response, bool is_grantee) {
  bool has_grant = false;
  bool has_denial = false;
  for (const NegotiationTlv& answer : response.negotiations) {
    has_grant |= answer.duration_s != 0;
    has_denial |= answer.action == NegotiationAction::kGrant && answer.duration_s == 0;
  }
  // A server that will send no time can still revoke the time that it gave.
  if (response.session && (!snapshot_.serving || has_denial) &&
      snapshot_.status.premises.limit_digest != 0)
    response.premises = snapshot_.status.premises;
  if (has_grant) ++grant_count_;
  if (has_denial) ++denial_count_;
  const int divisor = admission_.get_load().cpu_share > kBusyCpuShare ? kBusyDenialDivisor : 1;
  if (is_grantee || has_grant ||
      denial_limiter_.try_acquire(now, kDenialPeriod * divisor, kDenialBurstCount / divisor)) {
    if (has_grant) cancel_previous_identity(destination, message);
    if (!snapshot_.serving && !message.session) replace_denials_with_cancels(response);
    port_.send_message(destination, response);
  }
}

/// Random phases spread the streams over the period, even if all requests arrive together.
Duration Negotiator::draw_phase(Duration period) {
  const Duration max_phase = std::min<Duration>(period, 1s);
  return Duration{std::uniform_int_distribution<std::int64_t>(1, max_phase.count())(random_)};
}

}  // namespace synctree
