#include "ptp/session/parent_session.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/leap_second.hpp"

namespace synctree {
namespace {

constexpr int kSequenceBitCount = 16;
/// Both directions at the highest rate, for the longest Announce interval.
constexpr std::size_t kMaxUnconfirmedSampleCount = 2048;
/// Three missed messages at the slowest rate of the profile.
constexpr Duration kSyncTimeout = 3500ms;
/// With this much of its lease left, the next Announce is at least 250 ms late.
constexpr Duration kOverdueAnnounceMargin = 500ms;
/// Above this rate, a lease outlasts a chain of nine hops at any phase of the requests.
constexpr double kMaxAlignedRateHz = 6;
/// A renewal passes eight hops in this time if each asks at every tick.
constexpr Duration kRenewalMargin = 500ms;
/// Linux corrects the frequency of the timer clock by up to 500 ppm.
constexpr double kMaxTimerRatio = 1.0005;
/// No copy of a reply is expected after this time. It also limits the silence of a parent whose
/// oscillator steps back without a new epoch.
constexpr Duration kMaxPacketLifetime = 60s;

/// Returns whether `reply` is from a synctree server.
bool has_link_status(const Message& reply) { return reply.status || reply.link; }

}  // namespace

ParentSession::ParentSession(ParentConfig config, std::unique_ptr<ParentService> service,
                             std::uint32_t session_id, std::uint32_t random_seed,
                             const LeapTable& leap_table)
    : service_(std::move(service)),
      token_prefix_(kClientTokenFlag | (TimestampToken{session_id} << kSequenceBitCount)),
      sequence_id_(static_cast<std::uint16_t>(random_seed * kShortFollowUpPeriod - 1)),
      config_(std::move(config)),
      announce_(config_.third_party, leap_table) {}

void ParentSession::send_requests(MonotonicTime now, Duration tick_period,
                                  const ServiceDemand& demand) {
  // When ptpd misses a timer signal, it sends the Announce only after it receives a message.
  const bool is_announce_overdue = is_third_party() && now < announce_.get_expiry() &&
                                   now + kOverdueAnnounceMargin >= announce_.get_expiry();
  service_->maintain_grants(now, demand, losses_.is_starved(now) || is_announce_overdue);
  requested_rate_hz_ = demand.rate_hz;
  if (!service_->is_granted(now)) {
    rate_hz_ = 0;
    request_credit_ = 1;
    return;
  }
  rate_hz_ = service_->limit_rate(demand.rate_hz);
  request_credit_ += rate_hz_ * to_seconds(tick_period);
  if (!demand.session.is_standby) advance_slow_request(now, tick_period);
  if (request_credit_ >= 1) {
    request_credit_ = std::min(request_credit_ - 1, std::nextafter(1.0, 0.0));
    send_request(now);
    // A third party may police its granted rate, and a standby's rate is no promise.
    if (link_reply_ && !is_third_party() && !demand.session.is_standby) {
      replacements_.add_request(now, round_to_duration(1e9 / rate_hz_));
    }
  }
}

// A lease ages at each hop until the next request. Slow requests therefore move forward, once, to
// just after the parent's renewals. A lease older than a period means that the parent is slower.
// A lost exchange or a long chain can still delay a renewal, so each tick asks for one that is due.
void ParentSession::advance_slow_request(MonotonicTime now, Duration tick_period) {
  if (rate_hz_ > kMaxAlignedRateHz) return;
  if (reply_ && service_->allows_retries()) {
    // No request renews the part of a third party's lease that Announce gives.
    const MonotonicTime expiry =
        reply_->is_third_party ? reply_->get_edge_expiry() : reply_->chain_expiry;
    if (now < expiry && now + kRenewalMargin >= expiry) request_credit_ = 1;
  }
  // Half a tick remains, because the ticks of both ends are dithered.
  const Duration excess =
      (std::exchange(lease_age_, {}) - tick_period / 2) / tick_period * tick_period;
  if (const double credit = rate_hz_ * to_seconds(excess); credit < 1) request_credit_ += credit;
}

void ParentSession::send_replacement(MonotonicTime now) {
  if (replacements_.take_due_replacement(now)) send_request(now);
}

void ParentSession::send_request(MonotonicTime now) {
  ++sequence_id_;
  losses_.add_request();
  matcher_.reserve_requests(static_cast<std::size_t>(rate_hz_ * to_seconds(kMaxRoundTrip)));
  matcher_.add_request(now, sequence_id_);
  const EventFormat format = service_->get_event_format();
  Message request{.type = MessageType::kDelayReq,
                  .sequence_id = sequence_id_,
                  .event_format = format,
                  .synchronization_uncertain = is_acquiring_ && format == EventFormat::kFixedSize};
  if (const auto claim = std::move(claim_); claim && is_link_only()) {
    request.claim = *claim;
    claim_sequence_id_ = sequence_id_;
  }
  service_->send_request(request, token_prefix_ | sequence_id_);
}

bool ParentSession::try_reconfigure(const ParentConfig& config) {
  ParentConfig renamed = config_;
  renamed.name = config.name;
  renamed.local_priority = config.local_priority;
  renamed.path = config.path;
  renamed.rejected_clock_classes = config.rejected_clock_classes;
  if (!config.interface_name.empty())
    renamed.endpoint.interface_index = config.endpoint.interface_index;
  if (renamed != config) return false;
  config_ = config;
  service_->reconfigure(config);
  return true;
}

bool ParentSession::owns_token(TimestampToken token) const {
  return token >> kSequenceBitCount == token_prefix_ >> kSequenceBitCount;
}

void ParentSession::describe_working_set(WorkingSet& working_set) const {
  working_set.add_range(this, &reply_);
  service_->describe_working_set(working_set);
  working_set.add_object(config_.short_exchange);
  if (get_unanswered_count() == 0) return;
  working_set.add_object(config_.delay_asymmetry_ns);
  matcher_.describe_working_set(working_set);
  working_set.add_object(gain_meter_);
  working_set.add_object(reply_receive_time_);
}

SampleList ParentSession::handle_timestamp(TimestampToken token, OscillatorTime transmit_time) {
  if (!owns_token(token)) return {};
  return admit_samples(
      matcher_.add_transmit_time(static_cast<std::uint16_t>(token), transmit_time));
}

MessageResult ParentSession::handle_message(MonotonicTime now, const IncomingPacket& packet,
                                            const Message& message) {
  const bool was_granted = service_->is_granted(now);
  const Admission admission = service_->admit_message(now, packet, message);
  if (admission == Admission::kRejected) return {};
  if (admission == Admission::kNewParent) {
    discard_exchanges();
    announce_filter_ = {};
    announce_.discard_announce();
    sync_expiry_ = MonotonicTime::min();
  }
  const std::optional<OscillatorTime>& receive_time = packet.receive_time;
  key_id_ = message.key_id;
  switch (message.type) {
    case MessageType::kDelayResp:
      if (message.target_port != service_->get_port_identity()) return {};
      return handle_reply(now, message, receive_time);
    case MessageType::kSync:
      if (message.reply)
        return has_link_status(message) ? handle_reply(now, message, receive_time)
                                        : MessageResult{};
      [[fallthrough]];
    case MessageType::kFollowUp:
      handle_sync(now, message, receive_time);
      return {};
    case MessageType::kAnnounce:
      return {false, handle_announce(now, message)};
    case MessageType::kSignaling:
      if (was_granted && !service_->is_granted(now) && service_->is_synctree_server())
        losses_.add_cancellation();
      return {};
    default:
      return {};
  }
}

SampleList ParentSession::handle_announce(MonotonicTime now, const Message& message) {
  // It has passed replay protection, and another restart would only repeat its qualification.
  counter_restart_time_.reset();
  const Duration period = service_->get_announce_period();
  if (!announce_filter_.accept_announce(
          now, message,
          {period, announce_.get_expiry(), service_->is_synctree_server(), has_time_}))
    return {};
  announce_.store_announce(now, message, period);
  if (!reply_ || !reply_->is_third_party ||
      reply_->status.oscillator_epoch != announce_.get_epoch())
    return {};
  // At low rates, the lease would expire before the next reply.
  if (!reply_->has_grandmaster_in_holdover())
    reply_->chain_expiry = std::min(reply_->get_edge_expiry(), announce_.get_expiry());
  if (announce_.has_changed_timescale()) {
    unconfirmed_samples_.clear();
    return {};
  }
  confirmed_time_ = reply_receive_time_;
  // A later one-step Sync may have overtaken this Announce, because it has another socket.
  return release_samples(confirmed_time_);
}

void ParentSession::handle_sync(MonotonicTime now, const Message& message,
                                std::optional<OscillatorTime> receive_time) {
  has_two_step_clock_ |= message.type == MessageType::kFollowUp && message.get_correction() > 0ns;
  SampleList samples = matcher_.add_sync(now, message, receive_time);
  if (samples.empty()) return;
  sync_expiry_ = now + kSyncTimeout;
  // Only a current reply shows which oscillator epoch the timestamp belongs to.
  if (!link_reply_ || now >= link_reply_->get_expiry() ||
      message.source_port != link_reply_->identity)
    return;
  if (is_third_party()) {
    samples[0].response_time = response_time_;
    samples[0].transmit_jitter_ns =
        sync_phase_.add_transmit_time(samples[0].remote_time, service_->get_sync_period());
  }
  // The last reply does not show that the parent was still on its reference when the Sync left.
  if (samples[0].remote_time >= epoch_start_time_) hold_samples(samples);
}

MessageResult ParentSession::handle_reply(MonotonicTime now, const Message& message,
                                          std::optional<OscillatorTime> receive_time) {
  matcher_.check_repeated_reply(message);
  const auto request_time = matcher_.find_unanswered_request(message.sequence_id);
  if (!request_time || now >= *request_time + kLeaseDuration ||
      answers_earlier_session(message, *request_time))
    return {};
  announce_filter_.record_reply();
  // G.8275.2 signal fail: a parent that omits one of its message streams counts as silent.
  if (!message.reply && now >= sync_expiry_) return {};
  if (!has_link_status(message)) {
    if (now >= announce_.get_expiry()) {
      if (!message.authentication.empty()) restart_message_counters(now);
      return {};
    }
    counter_restart_time_.reset();
  }

  const bool is_newest = !link_reply_ || *request_time >= link_reply_->request_time;
  if (link_reply_) {
    replacements_.add_reply(static_cast<std::int16_t>(message.sequence_id - reply_sequence_id_));
  }
  std::optional<ParentReply> reply;
  if (!message.link) reply = read_reply(now, message, *request_time);
  const LinkReply link_reply{message.source_port,
                             reply ? reply->status.get_link_status() : message.link.value(),
                             *request_time, !reply};
  if (!link_reply_ || link_reply.identity != link_reply_->identity ||
      link_reply.status.oscillator_epoch != link_reply_->status.oscillator_epoch) {
    if (!is_newest) return {};
    matcher_.discard_remote_times();
    gain_meter_ = {};
    unconfirmed_samples_.clear();
    confirmed_time_ = epoch_start_time_ = get_request_receive_time(message);
    epoch_arrival_time_ = now;
  }
  if (is_newest) {
    link_reply_ = link_reply;
    store_reply(message, reply);
  }
  response_time_ = round_to_duration(to_nanoseconds(now - *request_time) * kMaxTimerRatio);
  losses_.add_reply(now);
  ++exchange_count_;
  return {is_newest, admit_samples(matcher_.add_reply(message, receive_time))};
}

void ParentSession::store_reply(const Message& message, const std::optional<ParentReply>& reply) {
  reply_sequence_id_ = message.sequence_id;
  reply_receive_time_ = get_request_receive_time(message);
  if (reply) {
    reply_ = reply;
    if (reply->is_third_party && confirmed_time_ > epoch_start_time_)
      announce_.store_status(reply->status);
    lease_age_ = std::chrono::milliseconds{reply->status.lease_age_ms};
  } else if (is_third_party()) {
    reply_.reset();  // A synctree relay has replaced it.
  }
  epoch_start_time_ = std::min(epoch_start_time_, reply_receive_time_);
}

// A new session can reuse a sequenceId of the previous one. But the server cannot have received a
// request before one whose reply had arrived when that request was sent.
bool ParentSession::answers_earlier_session(const Message& message,
                                            MonotonicTime request_time) const {
  if (request_time >= epoch_arrival_time_ + kMaxPacketLifetime ||
      request_time <= epoch_arrival_time_ || !link_reply_ || !has_link_status(message) ||
      message.source_port != link_reply_->identity)
    return false;
  const std::uint32_t epoch =
      message.link ? message.link->oscillator_epoch : message.status.value().oscillator_epoch;
  if (epoch != link_reply_->status.oscillator_epoch) return false;
  const RemoteTime receive_time = get_request_receive_time(message);
  return receive_time < epoch_start_time_ && receive_time + kMaxPacketLifetime > epoch_start_time_;
}

// ptp4l restarts the sequenceId of Announce with each new grant or rate, but replay protection
// accepts that only together with a restart of Sync's. New grants of both restart both.
void ParentSession::restart_message_counters(MonotonicTime now) {
  if (!counter_restart_time_)
    counter_restart_time_ = now + 1s + 2 * service_->get_announce_period();
  if (now < *counter_restart_time_) return;
  counter_restart_time_.reset();
  service_->cancel_grants();
}

ParentReply ParentSession::read_reply(MonotonicTime now, const Message& message,
                                      MonotonicTime request_time) {
  const RemoteTime receive_time = get_request_receive_time(message);
  ParentReply reply{.identity = message.source_port, .request_time = request_time};
  if (message.status) {
    reply.status = *message.status;
  } else {
    reply.warning = announce_.check_reply(request_time, receive_time);
    const bool is_same_epoch = reply_ && reply_->status.oscillator_epoch == announce_.get_epoch();
    reply.status = announce_.derive_status(
        now, receive_time, is_same_epoch ? std::min(confirmed_time_, receive_time) : receive_time);
    reply.is_third_party = true;
    reply.is_undeclared = !announce_.find_max_error_ns();
    reply.is_descendant = announce_.has_in_path(service_->get_port_identity().clock_identity);
  }
  if (!is_possible_date(reply.status.estimate.time)) reply.warning = TimeWarning::kImpossibleDate;
  // The lease is passed on as a remaining duration, so it does not depend on anyone's time being
  // right. The request left before the server received it, so the local expiry is never late.
  const Duration remaining =
      std::max(reply.status.chain_expiry.time_since_epoch(), receive_time.time_since_epoch()) -
      receive_time.time_since_epoch();
  reply.chain_expiry = request_time + std::clamp(remaining, Duration{}, kLeaseDuration);
  return reply;
}

SampleList ParentSession::admit_samples(SampleList samples) {
  if (!has_usable_reply()) {
    unconfirmed_samples_.clear();
    return {};
  }
  if (is_third_party()) {
    hold_samples(samples);
    return {};
  }
  for (Sample& sample : samples) sample = release_sample(sample);
  if (unconfirmed_samples_.empty()) return samples;
  const SampleList released = release_samples(reply_receive_time_);
  samples.insert(samples.begin(), released.begin(), released.end());
  return samples;
}

void ParentSession::hold_samples(const SampleList& samples) {
  if (has_usable_reply() && unconfirmed_samples_.size() < kMaxUnconfirmedSampleCount)
    unconfirmed_samples_.insert(unconfirmed_samples_.end(), samples.begin(), samples.end());
}

SampleList ParentSession::release_samples(RemoteTime end_time) {
  SampleList released;
  for (const Sample& sample : std::exchange(unconfirmed_samples_, {})) {
    if (sample.remote_time <= end_time) {
      released.push_back(release_sample(sample));
    } else if (sample.remote_time < end_time + kLeaseDuration) {  // Else the clock stepped back.
      unconfirmed_samples_.push_back(sample);
    }
  }
  return released;
}

Sample ParentSession::release_sample(Sample sample) {
  gain_meter_.add_sample(sample);
  sample.remote_time += round_to_duration(config_.delay_asymmetry_ns);
  return sample;
}

}  // namespace synctree
