#include "unicast/negotiator.hpp"

#include <algorithm>
#include <utility>

#include "unicast/transmitter.hpp"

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

bool contains_address(const IpNetwork& network, const IpAddress& address) {
  for (std::size_t index = 0; index < address.size(); ++index) {
    const int bit_count = std::clamp(network.prefix_length - 8 * static_cast<int>(index), 0, 8);
    if ((network.address[index] ^ address[index]) >> (8 - bit_count) != 0) return false;
  }
  return true;
}

bool is_for_server(const NegotiationTlv& negotiation) {
  return negotiation.action == NegotiationAction::kRequest ||
         negotiation.action == NegotiationAction::kCancel;
}

bool is_supported_rate(const NegotiationTlv& request) {
  const bool is_announce = request.message_type == MessageType::kAnnounce;
  return request.log_interval >= (is_announce ? kMinAnnounceLogInterval : kMinTimingLogInterval) &&
         request.log_interval <= kMaxGrantedLogInterval;
}

bool is_reordered(MonotonicTime now, const Grantee& grantee, const Message& message) {
  const auto lag = static_cast<std::uint16_t>(grantee.signaling_sequence_id - message.sequence_id);
  return grantee.session && grantee.identity == message.source_port && lag > 0 &&
         lag <= kReorderWindowSize && now < grantee.signaling_time + kReorderTimeout;
}

/// A standard client may hold a grant in silence, so only its renewals show that it exists. Its
/// grants grow with the time for which it has renewed them. A synctree client has an idle timeout.
std::chrono::seconds compute_max_duration(MonotonicTime now, const Grantee& grantee) {
  if (grantee.session) return kMaxGrantedDuration;
  const auto age = std::chrono::floor<std::chrono::seconds>(now - grantee.admission_time);
  return std::min(kFirstGrantDuration + 2 * age, kMaxGrantedDuration);
}

}  // namespace

Negotiator::Negotiator(ServerConfig config, MessagePort& port, GrantTable& table,
                       const ServiceSnapshot& snapshot, std::uint64_t random_seed)
    : config_(std::move(config)),
      port_(port),
      table_(table),
      snapshot_(snapshot),
      random_(random_seed) {}

void Negotiator::reconfigure(const ServerConfig& config) {
  config_ = config;
  std::vector<Grantee*> excluded;
  table_.visit_grantees([&](Grantee& grantee) {
    if (!is_allowed(grantee.endpoint.address)) excluded.push_back(&grantee);
  });
  for (Grantee* grantee : excluded) cancel_grantee(*grantee);
  while (table_.get_size() > config_.max_clients) cancel_grantee(table_.get_lowest_grantee());
}

void Negotiator::set_load(const ServerLoad& load) {
  load_ = load;
  while (load.is_overloaded && table_.get_work_rate() > load.max_work_rate) {
    cancel_grantee(table_.get_lowest_grantee());
  }
}

void Negotiator::handle_signaling(MonotonicTime now, const Endpoint& source,
                                  const Message& message) {
  if (!message.is_addressed_to(port_.get_identity()) ||
      std::ranges::none_of(message.negotiations, is_for_server)) {
    return;
  }
  if (!is_allowed(source.address)) {
    ++denial_count_;
    return;
  }
  Grantee* grantee = table_.find_grantee(source);
  if (grantee != nullptr) {
    if (is_reordered(now, *grantee, message) ||
        !grantee->signaling_limiter.try_acquire(now, kSignalingPeriod, kSignalingBurstCount)) {
      return;
    }
    if (grantee->identity != message.source_port) {  // Another clock now has this address.
      table_.remove_grantee(*std::exchange(grantee, nullptr));
    }
  }

  Message response;
  response.type = MessageType::kSignaling;
  response.sequence_id = message.sequence_id;
  response.target_port = message.source_port;
  response.session = message.session;
  if (grantee == nullptr) {
    handle_new_client(now, source, message, response);
  } else {
    handle_grantee(now, message, *grantee, response);
  }
  send_response(now, source, response, grantee != nullptr);
}

void Negotiator::cancel_grants() {
  while (table_.get_size() > 0) cancel_grantee(table_.get_lowest_grantee());
}

std::uint32_t Negotiator::allocate_generation() {
  return ++generation_ & SyncToken::kGenerationMask;
}

bool Negotiator::is_allowed(const IpAddress& address) const {
  return std::ranges::any_of(config_.allowed_networks, [&](const IpNetwork& network) {
    return contains_address(network, address);
  });
}

void Negotiator::handle_new_client(MonotonicTime now, const Endpoint& source,
                                   const Message& message, Message& response) {
  Grantee candidate{.endpoint = source, .identity = message.source_port, .admission_time = now};
  negotiate(now, message, candidate, response);
  const AdmissionRank rank = candidate.compute_rank(now);
  const bool is_admissible = candidate.compute_removal_time() > now && !snapshot_.status.draining;
  if (is_admissible &&
      reserve_work(rank, table_.get_work_rate(), candidate.compute_work_rate(now)) &&
      reserve_slot(rank)) {
    candidate.generation = allocate_generation();
    // A Follow_Up must not match a Sync that was sent under an earlier grant.
    candidate.sync.next_sequence_id = static_cast<std::uint16_t>(random_());
    table_.add_grantee(candidate, now);
    return;
  }
  if (is_admissible && rank == AdmissionRank::kActiveRadio) shedder_.add_denial(now);
  for (NegotiationTlv& answer : response.negotiations) answer.duration_s = 0;
}

void Negotiator::handle_grantee(MonotonicTime now, const Message& message, Grantee& grantee,
                                Message& response) {
  const Grantee previous = grantee;
  const std::uint64_t previous_total = table_.get_work_rate();
  negotiate(now, message, grantee, response);
  // With its new rank in the table, the grantee cannot preempt itself.
  table_.reindex_grantee(grantee, now);
  if (!grantee.in_table || grantee.work_rate <= previous.work_rate ||
      reserve_work(grantee.rank, previous_total, grantee.work_rate - previous.work_rate)) {
    return;
  }
  grantee.restore_grants(previous);
  for (NegotiationTlv& answer : response.negotiations) {
    answer.duration_s = 0;
    Grant* grant = grantee.find_grant(answer.message_type);
    if (grant != nullptr && answer.action == NegotiationAction::kAcknowledgeCancel) grant->cancel();
  }
  if (!grantee.session && grantee.is_standby(now)) grantee.pause_announce(now);
  table_.reindex_grantee(grantee, now);
}

void Negotiator::negotiate(MonotonicTime now, const Message& message, Grantee& grantee,
                           Message& response) {
  grantee.receive_time = now;
  grantee.signaling_time = now;
  grantee.signaling_sequence_id = message.sequence_id;
  for (const NegotiationTlv& negotiation : message.negotiations) {
    if (negotiation.action == NegotiationAction::kRequest) {
      if (snapshot_.serving) grantee.set_session(message.session);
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
}

std::chrono::seconds Negotiator::handle_request(MonotonicTime now, const NegotiationTlv& request,
                                                Grantee& grantee) {
  Grant* grant = grantee.find_grant(request.message_type);
  if (grant == nullptr) return 0s;
  if (!snapshot_.serving || !is_supported_rate(request) || request.duration_s == 0) {
    // After a denial, ptp4l requests Sync again only if it first loses this server's Announce.
    if (!grantee.session && grant != &grantee.announce) grantee.pause_announce(now);
    return 0s;
  }
  if (!grant->is_valid(now) || grant->log_interval != request.log_interval) {
    const MonotonicTime start_time = now + draw_phase(to_period(request.log_interval));
    if (grant == &grantee.announce) grantee.next_announce_time = start_time;
    if (grant == &grantee.sync) grantee.next_sync_time = start_time;
    if (grant == &grantee.delay_resp) grantee.request_limiter = {};
  }
  const auto duration =
      std::min(std::chrono::seconds{request.duration_s}, compute_max_duration(now, grantee));
  grant->log_interval = request.log_interval;
  grant->expiry = now + duration;
  return duration;
}

bool Negotiator::reserve_slot(AdmissionRank rank) {
  if (table_.get_size() < std::min(config_.max_clients, SyncToken::kSlotMask)) return true;
  Grantee* preempted = table_.find_preemptible_grantee(rank);
  if (preempted != nullptr) cancel_grantee(*preempted);
  return preempted != nullptr;
}

bool Negotiator::reserve_work(AdmissionRank rank, std::uint64_t previous_total,
                              std::uint32_t increase) {
  // A dip of the estimate below the granted total preempts no more than `increase` requires.
  const std::uint64_t free_rate = std::max(load_.max_work_rate, previous_total) - previous_total;
  if (increase <= free_rate) return true;
  const std::uint64_t deficit = increase - free_rate;
  if (deficit > table_.get_preemptible_work_rate(rank)) return false;
  const std::uint64_t target_rate = table_.get_work_rate() - deficit;
  while (table_.get_work_rate() > target_rate) cancel_grantee(table_.get_lowest_grantee());
  return true;
}

void Negotiator::cancel_grantee(Grantee& grantee) {
  Message message;
  message.type = MessageType::kSignaling;
  message.sequence_id = cancel_sequence_id_++;
  message.target_port = grantee.identity;
  message.session = grantee.session;
  for (const auto type : {MessageType::kAnnounce, MessageType::kSync, MessageType::kDelayResp}) {
    message.negotiations.push_back({NegotiationAction::kCancel, type});
  }
  port_.send_message(grantee.endpoint, message);
  table_.remove_grantee(grantee);
}

void Negotiator::send_response(MonotonicTime now, const Endpoint& destination,
                               const Message& response, bool is_grantee) {
  bool has_grant = false;
  bool has_denial = false;
  for (const NegotiationTlv& answer : response.negotiations) {
    has_grant |= answer.duration_s != 0;
    has_denial |= answer.action == NegotiationAction::kGrant && answer.duration_s == 0;
  }
  if (has_grant) ++grant_count_;
  if (has_denial) ++denial_count_;
  const int divisor = load_.cpu_share > kBusyCpuShare ? kBusyDenialDivisor : 1;
  if (is_grantee || has_grant ||
      denial_limiter_.try_acquire(now, kDenialPeriod * divisor, kDenialBurstCount / divisor)) {
    port_.send_message(destination, response);
  }
}

/// Random phases spread the streams over the period, even if all requests arrive together.
Duration Negotiator::draw_phase(Duration period) {
  const Duration max_phase = std::min<Duration>(period, 1s);
  return Duration{std::uniform_int_distribution<std::int64_t>(1, max_phase.count())(random_)};
}

}  // namespace synctree
