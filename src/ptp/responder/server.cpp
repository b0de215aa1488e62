#include "ptp/responder/server.hpp"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "core/periodic_schedule.hpp"
#include "core/phase_walk.hpp"
#include "ptp/responder/sync_token.hpp"
#include "telemetry/report_store.hpp"

#include "integrity/time_claims.hpp"

namespace synctree {
namespace {

/// Bounds one `handle_timeout`, so that requests and timestamps are read between batches.
constexpr int kMaxBatchSize = 128;
constexpr int kReplyGroupSize = 32;
/// Above a third of its capacity, a server sends Sync when the client's Delay_Req arrives. The
/// Follow_Up and the Delay_Resp then share one pass through the kernel. See journal/packet-io.md.
constexpr double kAlignmentLoadDivisor = 3;

/// A port with keys still accepts unsigned messages if it is permissive, or from unsigned networks.
bool may_be_forged(const MessagePort& port, const Message& message) {
  return port.has_keys() && message.key_id == 0;
}

bool needs_high_rate(const std::optional<SessionTlv>& session) {
  return session && !session->is_standby && session->rate_need == RateNeed::kHigh;
}

}  // namespace

Server::Server(const ServerConfig& config, MessagePort& port, std::uint64_t random_seed)
    : port_(port),
      table_(random_seed),
      transmitter_(port, snapshot_),
      random_(~random_seed),
      admission_(config, port, table_),
      rates_(port, table_),
      negotiator_(admission_, rates_, port, table_, snapshot_, random_seed),
      anchors_(port) {
  update_capacity();
}

void Server::update_capacity() {
  rates_.set_capacity(last_event_time_, admission_.get_load(),
                      admission_.get_configured_work_rate());
}

void Server::reconfigure(const ServerConfig& config) {
  admission_.reconfigure(last_event_time_, config);
  update_capacity();
}

void Server::set_snapshot(const ServiceSnapshot& snapshot) {
  if (snapshot.status.oscillator_epoch != snapshot_.status.oscillator_epoch) {
    table_.visit_grantees([&](Grantee& grantee) { start_generation(grantee); });
  }
  snapshot_ = snapshot;
  transmitter_.discard_templates();
}

void Server::start_generation(Grantee& grantee) {
  grantee.reply_transmit_time = Grantee::kNoTransmitTime;
  grantee.generation = negotiator_.allocate_generation();
}

void Server::set_load(const ServerLoad& load) {
  schedule_lag_ = {};
  timestamp_budget_.set_load(load);
  admission_.set_load(load);
  update_capacity();
}

void Server::cancel_grants() { admission_.cancel_grants(); }

void Server::handle_message(Instant now, const IncomingPacket& packet, const Message& message) {
  last_event_time_ = now.monotonic;
  if (message.type == MessageType::kDelayReq) {
    // Otherwise they would wait behind all requests of this poll.
    if (has_due_reply(now.monotonic)) send_due_replies(now);
    handle_delay_req(now, packet, message);
  } else if (message.anchor_demand_s != 0) {
    anchors_.handle_request(now.monotonic,
                            table_.find_grantee(packet.source, message.source_port.clock_identity),
                            message, snapshot_);
  } else if (message.type == MessageType::kSignaling) {
    negotiator_.handle_signaling(now.monotonic, packet.source, message);
    Grantee* grantee = table_.find_grantee(packet.source, message.source_port.clock_identity);
    if (grantee == nullptr) return;
    grantee->key_id = message.key_id;
    if (message.session && message.sequence_id == grantee->signaling_sequence_id &&
        !may_be_forged(port_, message)) {
      objections_.update_objection(
          now.monotonic,
          {grantee->identity.clock_identity, message.objection_ns, grantee->delay_resp.expiry,
           port_.is_link_key(message.key_id) ? std::optional(packet.source.address)
                                             : std::nullopt});
    }
  }
  rates_.update_limits(now.monotonic);
}

void Server::handle_delay_req(Instant instant, const IncomingPacket& packet,
                              const Message& request) {
  const MonotonicTime now = instant.monotonic;
  Grantee* grantee = table_.find_grantee(packet.source, request.source_port.clock_identity);
  if (grantee == nullptr) return;
  // The client has missed the grant, or a standard client has replaced it and needs it to time out.
  if (is_undersized(select_event_format(grantee->session), packet.payload.size())) return;
  if (now >= std::exchange(grantee->receive_time, now) + Grantee::kMinSilenceDuration &&
      grantee->demand.is_silent) {
    table_.reindex_grantee(*grantee, now);
    if (!grantee->in_table) return;
  }
  grantee->key_id = request.key_id;
  if (grantee->session || grantee->endpoint.event_port != admission_.get_config().event_port) {
    grantee->event_port = packet.source.event_port;
  }
  if (!grantee->session) {
    // A synctree client whose probe alone has arrived must not get unpadded Sync implicitly.
    const bool is_padded = !is_undersized(EventFormat::kFixedSize, packet.payload.size());
    if (!is_padded) grantee->request_rate.add_request(now, grantee->request_time);
    const bool was_idle = grantee->is_idle(now);
    grantee->has_sent_request = true;
    grantee->discard_contradicted_cancel();
    grantee->request_time = now;
    if (was_idle) {
      grantee->next_sync_time = now;
      table_.reindex_grantee(*grantee, now);
    }
  }
  if (!packet.receive_time || !snapshot_.can_answer(grantee->session, *packet.receive_time)) return;
  const Duration request_age = instant.oscillator - *packet.receive_time;
  if (request_age > kMaxRoundTrip || !rates_.try_acquire_reply(now, *grantee)) return;
  const RequestOrder order =
      grantee->uses_short_exchange()
          ? grantee->request_window.add_request(now, request.sequence_id, grantee->request_time)
          : RequestOrder::kNewest;
  if (order == RequestOrder::kDuplicate) return;
  if (order == RequestOrder::kFirst) start_generation(*grantee);
  if (order != RequestOrder::kEarlier) {
    grantee->request_time = now;
    grantee->endpoint.interface_index = packet.source.interface_index;
    store_report(now, *grantee, request);
    check_claim(*grantee, request);
  }
  ++reply_count_;
  if (needs_high_rate(grantee->session)) high_need_time_.store(now, std::memory_order_relaxed);
  if (!grantee->uses_short_exchange()) {
    transmitter_.send_delay_resp(*grantee, request, *packet.receive_time,
                                 admission_.select_overflow_distance(now, *grantee));
    send_aligned_sync(now, *grantee, request_age);
    return;
  }
  grantee->is_acquiring = request.synchronization_uncertain;
  // Requests arrive at the start of a slotted link's upstream slot, so prompt replies would all
  // miss its downstream slot.
  const PendingReply reply{
      now - request_age + draw_dither(admission_.get_config().max_reply_dither),
      *packet.receive_time,
      request.get_correction(),
      {grantee->slot_index, grantee->generation, request.sequence_id},
      order != RequestOrder::kEarlier};
  if (reply.due_time <= now) {
    send_short_reply(instant, reply);
  } else {
    pending_replies_.push(reply);
  }
}

void Server::store_report(MonotonicTime now, const Grantee& grantee, const Message& request) const {
  ReportStore* const store = admission_.get_config().report_store;
  if (request.report.empty() || store == nullptr || may_be_forged(port_, request)) return;
  store->add_section(now, grantee.endpoint.address, grantee.identity.clock_identity,
                     request.report);
}

void Server::check_claim(const Grantee& grantee, const Message& request) {
  if (!request.claim || !snapshot_.is_link_only(grantee.session) || !snapshot_.checks_claims ||
      request.claim->oscillator_epoch != snapshot_.status.oscillator_epoch)
    return;
  const double objection_ns = find_objection_ns(*request.claim, snapshot_.status.served.time);
  if (objection_ns == 0) return;
  port_.send_message(grantee.endpoint, {.type = MessageType::kSignaling,
                                        .sequence_id = request.sequence_id,
                                        .target_port = request.source_port,
                                        .objection_ns = Interval{}.widen(objection_ns)});
}

void Server::send_short_reply(Instant now, const PendingReply& reply) {
  Grantee* grantee = table_.find_slot(reply.token.slot_index);
  if (grantee == nullptr || !snapshot_.can_grant(grantee->session) ||
      grantee->generation != reply.token.generation || !grantee->uses_short_exchange() ||
      now.oscillator - reply.receive_time > kMaxRoundTrip) {
    return;
  }
  grantee->needs_follow_up |= reply.token.sequence_id % kShortFollowUpPeriod == 0;
  const bool is_stamped =
      reply.may_be_stamped && timestamp_budget_.try_acquire(now.monotonic, *grantee);
  transmitter_.send_short_reply(*grantee, reply,
                                admission_.select_overflow_distance(now.monotonic, *grantee),
                                is_stamped, rates_.get_stated_limit(*grantee));
}

Duration Server::draw_dither(Duration max_dither) {
  return max_dither * static_cast<std::int64_t>(random_()) / std::int64_t{std::minstd_rand::max()};
}

void Server::send_sync(Grantee& grantee) {
  timestamp_budget_.record_required_timestamp();
  transmitter_.send_sync(grantee);
}

void Server::send_aligned_sync(MonotonicTime now, Grantee& grantee, Duration request_age) {
  if (rates_.get_work_rate() <= admission_.get_max_work_rate() / kAlignmentLoadDivisor) return;
  schedule_lag_ = std::clamp(request_age, 0ns, kMaxBacklogAge);
  if (grantee.align_sync(now - schedule_lag_)) send_sync(grantee);
  table_.reindex_grantee(grantee, now);
}

void Server::handle_timestamp(TimestampToken token, OscillatorTime transmit_time) {
  const SyncToken sync = SyncToken::unpack(token);
  Grantee* grantee = table_.find_slot(sync.slot_index);
  if (grantee == nullptr || !snapshot_.can_answer(grantee->session, transmit_time) ||
      grantee->generation != sync.generation)
    return;
  if (!grantee->uses_short_exchange() || std::exchange(grantee->needs_follow_up, false)) {
    transmitter_.send_follow_up(*grantee, sync.sequence_id, transmit_time);
  }
  if (!grantee->uses_short_exchange()) return;
  if (grantee->reply_transmit_time == Grantee::kNoTransmitTime ||
      static_cast<std::int16_t>(sync.sequence_id - grantee->reply_sequence_id) > 0) {
    grantee->reply_transmit_time = RemoteTime{transmit_time.time_since_epoch()};
    grantee->reply_sequence_id = sync.sequence_id;
  }
}

// The clients' state has left the cache since their requests, so it is loaded for a group at once.
void Server::send_due_replies(Instant now) {
  boost::container::static_vector<PendingReply, kReplyGroupSize> replies;
  boost::container::static_vector<Endpoint, kReplyGroupSize> destinations;
  for (int count = 0; count < kMaxBatchSize && has_due_reply(now.monotonic);
       count += kReplyGroupSize) {
    replies.clear();
    destinations.clear();
    for (; replies.size() < kReplyGroupSize && has_due_reply(now.monotonic);
         pending_replies_.pop()) {
      replies.push_back(pending_replies_.top());
      table_.prefetch_slot(replies.back().token.slot_index);
    }
    for (const PendingReply& reply : replies) {
      if (const Grantee* grantee = table_.find_slot(reply.token.slot_index))
        destinations.push_back(grantee->endpoint);
    }
    port_.prefetch_peers({destinations.data(), destinations.size()});
    for (const PendingReply& reply : replies) send_short_reply(now, reply);
  }
}

void Server::handle_timeout(Instant now) {
  last_event_time_ = now.monotonic;
  send_due_replies(now);
  rates_.send_grant_updates(now.monotonic);
  now.monotonic -= schedule_lag_;
  for (int batch_size = 0; batch_size < kMaxBatchSize; ++batch_size) {
    Grantee* grantee = table_.find_due_grantee(now.monotonic);
    if (grantee == nullptr) break;
    send_due_messages(now, *grantee);
    table_.reindex_grantee(*grantee, now.monotonic);
  }
  rates_.update_limits(last_event_time_);
}

// The schedule also runs while the server is not serving, so no grant can outlive its timer.
void Server::send_due_messages(Instant now, Grantee& grantee) {
  if (now.monotonic >= grantee.compute_cancel_time())
    negotiator_.apply_deferred_cancel(now.monotonic, grantee);
  if (grantee.receives_sync(now.monotonic) &&
      advance_schedule(grantee.next_sync_time, now.monotonic - abs(grantee.sync_dither),
                       grantee.compute_sync_period(now.monotonic))) {
    const Duration period = grantee.sync.get_period();
    const auto draw = [this](Duration max) { return draw_dither(max); };
    if (grantee.session) {
      grantee.sync_dither = advance_dither(grantee.sync_dither, period, draw);
      grantee.next_sync_time += draw_phase_step(period, draw);
    } else {
      // IEEE 1588 keeps 90% of the intervals within 30% of the period.
      grantee.sync_dither = draw(std::min(kDitherRange, period / 4));
    }
    if (snapshot_.can_answer(grantee.session, now.oscillator)) send_sync(grantee);
  }
  if (grantee.receives_announce(now.monotonic) &&
      advance_schedule(grantee.next_announce_time, now.monotonic, grantee.announce.get_period()) &&
      snapshot_.serving) {
    transmitter_.send_announce(now.oscillator, grantee);
    negotiator_.renew_implicit_grants(now.monotonic, grantee);
  }
}

MonotonicTime Server::get_next_schedule_time() const {
  const MonotonicTime deadline = table_.get_next_deadline();
  return std::min(deadline == MonotonicTime::max() ? deadline : deadline + schedule_lag_,
                  rates_.get_next_timeout());
}

MonotonicTime Server::get_next_timeout() const {
  const MonotonicTime deadline = get_next_schedule_time();
  return pending_replies_.empty() ? deadline : std::min(deadline, pending_replies_.top().due_time);
}

ServerCounters Server::get_counters() const {
  const std::size_t active_count =
      table_.get_count(AdmissionRank::kActiveRadio) + table_.get_count(AdmissionRank::kActiveRelay);
  return {.active_client_count = static_cast<std::uint32_t>(active_count),
          .standby_client_count = static_cast<std::uint32_t>(table_.get_size() - active_count),
          .grant_count = negotiator_.get_grant_count(),
          .denial_count = negotiator_.get_denial_count(),
          .preemption_count = admission_.get_preemption_count(),
          .reply_count = reply_count_,
          .granted_capacity_ratio =
              std::max(table_.get_base_work_rate() / admission_.get_max_work_rate(),
                       table_.get_reservation().timestamps /
                           admission_.get_load().compute_planned_timestamp_rate()),
          .radio_timestamp_ratio = timestamp_budget_.get_radio_share(),
          .radio_rate_limit_hz = rates_.get_radio_limit_hz()};
}

std::vector<ClientStatus> Server::list_clients(Instant now) const {
  std::vector<ClientStatus> clients;
  clients.reserve(table_.get_size());
  table_.visit_grantees([&](const Grantee& grantee) {
    const Grant& grant =
        grantee.delay_resp.is_valid(now.monotonic) ? grantee.delay_resp : grantee.sync;
    double rate_hz = grant.get_rate_hz(now.monotonic);
    if (grantee.reads_reply_limits())
      rate_hz = std::min(rate_hz, rates_.get_stated_limit(grantee).to_rate_hz());
    clients.push_back({grantee.endpoint, grantee.identity, grantee.session, rate_hz,
                       std::max(grantee.get_last_expiry(), now.monotonic) - now.monotonic,
                       grantee.is_standby(now.monotonic), port_.has_keys() ? grantee.key_id : 0});
  });
  return clients;
}

}  // namespace synctree
