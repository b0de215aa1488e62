#include "ptp_client.hpp"

#include <utility>

namespace synctree::bench {
namespace {

constexpr int kStandbyRoundInterval = 4;
constexpr std::int8_t kStandbyLogInterval = -2;
constexpr std::uint32_t kGrantDurationS = 60;

}  // namespace

Message make_grant_request(bool short_exchange, bool is_standby) {
  const std::int8_t log_interval = is_standby ? kStandbyLogInterval : kExchangeLogInterval;
  Message message;
  message.type = MessageType::kSignaling;
  message.negotiations = {
      {NegotiationAction::kRequest, MessageType::kAnnounce, 0, kGrantDurationS},
      {NegotiationAction::kRequest, MessageType::kSync, log_interval, kGrantDurationS},
      {NegotiationAction::kRequest, MessageType::kDelayResp, log_interval, kGrantDurationS}};
  if (short_exchange)
    message.session = SessionTlv{
        .is_standby = is_standby, .short_exchange = true, .rate_need = RateNeed::kNormal};
  return message;
}

PtpClient::PtpClient(LoadContext& context, const PortConfig& port_config, PacketSink& sink,
                     bool is_standby)
    : context_(context),
      port_(port_config, sink),
      first_sequence_id_(static_cast<std::uint16_t>(port_config.identity)),
      is_standby_(is_standby),
      request_credit_(static_cast<float>(port_config.identity % kRoundsPerSecond) /
                      kRoundsPerSecond),
      next_grant_request_round_(static_cast<int>(port_config.identity % (kRoundsPerSecond + 1))) {}

void PtpClient::start_round(int round, Duration now) {
  round_ = round;
  const bool has_grant = round < grant_expiry_round_;
  if (round == context_.config.get_first_measured_round()) {
    // A standard client cannot check timestamps before its first Announce.
    is_measured_ = has_grant && (context_.config.uses_short_exchange() || timescale_offset_);
    if (std::exchange(is_standby_, false)) next_grant_request_round_ = round;
  }
  const auto sequence_id = static_cast<std::uint16_t>(round);
  if (round >= next_grant_request_round_) {
    Message message = make_grant_request(context_.config.uses_short_exchange(), is_standby_);
    message.sequence_id = sequence_id;
    port_.send_message(context_.config.server, message);
    next_grant_request_round_ = round + kRoundsPerSecond;
  }
  const ClockIdentity identity = port_.get_identity().clock_identity;
  if (!has_grant || (is_standby_ && (identity + round) % kStandbyRoundInterval != 0)) return;
  request_credit_ += request_share_;
  if (request_credit_ < 1) return;
  request_credit_ -= 1;
  requests_[sequence_id % kWindowSize] = {.round = round, .send_time = now};
  Message message;
  message.type = MessageType::kDelayReq;
  if (!context_.config.uses_short_exchange()) message.event_format = EventFormat::kThirdParty;
  message.sequence_id = sequence_id + first_sequence_id_;
  port_.send_message(context_.config.server, message);
}

void PtpClient::handle_packet(const IncomingPacket& packet, Duration receive_time) {
  Message message;
  if (!port_.receive_message(packet, message)) return;
  // ptp4u sends from ephemeral ports.
  if (packet.source.address != context_.config.server.address ||
      !handle_message(message, receive_time)) {
    ++context_.result.invalid_reply_count;
  }
}

void PtpClient::add_to_result() const {
  LoadResult& result = context_.result;
  const PortCounters& counters = port_.get_counters();
  result.invalid_reply_count += counters.malformed_count + counters.wrong_domain_count +
                                counters.authentication_failure_count + counters.replay_count;
  if (!is_measured_) return;
  result.add_client(std::min(reply_count_, sync_count_));
  if (is_cancelled_) ++result.cancelled_count;
}

bool PtpClient::handle_message(const Message& message, Duration receive_time) {
  switch (message.type) {
    case MessageType::kSignaling:
      return handle_signaling(message);
    case MessageType::kAnnounce: {
      const TimeProperties& properties = message.grandmaster.time_properties;
      timescale_offset_ = properties.ptp_timescale ? properties.current_utc_offset * 1s : 0s;
      return message.grandmaster.quality.clock_class == kClassLockedGrandmaster;
    }
    case MessageType::kDelayResp:
      return message.target_port == port_.get_identity() &&
             handle_reply(message.sequence_id, convert_timestamp(message), receive_time);
    case MessageType::kSync:
    case MessageType::kFollowUp:
      return context_.config.uses_short_exchange() ? handle_short_reply(message, receive_time)
                                                   : handle_sync_part(message, receive_time);
    default:
      return false;
  }
}

void PtpClient::apply_limit(RateLimit limit) {
  if (std::exchange(rate_limit_, limit) == limit) return;
  request_share_ = limit.is_stated()
                       ? std::min(static_cast<float>(limit.to_rate_hz()) / kRoundsPerSecond, 1.0F)
                       : 1;
}

bool PtpClient::handle_signaling(const Message& message) {
  apply_limit(message.rate_limit);
  for (const NegotiationTlv& answer : message.negotiations) {
    if (answer.message_type != MessageType::kDelayResp) continue;
    const int round_count = static_cast<int>(answer.duration_s) * kRoundsPerSecond;
    grant_expiry_round_ = round_ + round_count;
    if (answer.action == NegotiationAction::kCancel) {
      is_cancelled_ |= is_measured_;
    } else if (round_count == 0) {
      ++context_.result.denial_count;
    } else {
      next_grant_request_round_ = round_ + round_count * 3 / 4;
    }
  }
  return message.is_addressed_to(port_.get_identity());
}

bool PtpClient::handle_reply(std::uint16_t sequence_id, std::optional<Duration> server_time,
                             Duration receive_time) {
  Request* request = find_request(sequence_id);
  if (request == nullptr || request->reply_time) return false;
  if (!server_time) return true;
  if (!is_causal(request->send_time, *server_time, receive_time)) return false;
  request->reply_time = receive_time;
  if (context_.config.is_measured(request->round)) {
    ++reply_count_;
    context_.result.add_latency(receive_time - request->send_time);
  }
  return true;
}

bool PtpClient::handle_short_reply(const Message& message, Duration receive_time) {
  if (message.type == MessageType::kFollowUp) {
    const Request* request = find_request(message.sequence_id);
    return request != nullptr && message.raw_timestamp &&
           is_causal(request->send_time,
                     message.raw_timestamp->time_since_epoch() - context_.raw_offset, receive_time);
  }
  if (!message.reply || !message.status) return false;
  const ReplyTlv& reply = *message.reply;
  const Duration raw_receive_time = reply.request_receive_time.time_since_epoch();
  if (message.status->chain_expiry < OscillatorTime{raw_receive_time} ||
      !handle_reply(message.sequence_id, raw_receive_time - context_.raw_offset, receive_time)) {
    return false;
  }
  apply_limit(reply.rate_limit);
  if (!reply.previous_transmit_time) return true;
  Request* previous = find_request(reply.previous_sequence_id);
  if (previous == nullptr || !previous->reply_time) return true;  // That reply was lost.
  const Duration transmit_time =
      reply.previous_transmit_time->time_since_epoch() - context_.raw_offset;
  if (std::exchange(previous->has_transmit_time, true) ||
      !is_causal(previous->send_time, transmit_time, *previous->reply_time)) {
    return false;
  }
  if (context_.config.is_measured(previous->round)) {
    record_sync(*previous->reply_time - transmit_time);
  }
  return true;
}

bool PtpClient::handle_sync_part(const Message& message, Duration receive_time) {
  // ptp4l 3.1.1 numbers the Syncs of all clients with one counter, so the pairs are searched.
  auto* pair = std::ranges::find(sync_pairs_, message.sequence_id, &SyncPair::sequence_id);
  if (pair == sync_pairs_.end()) {
    std::shift_right(sync_pairs_.begin(), sync_pairs_.end(), 1);
    pair = sync_pairs_.begin();
    *pair = {.sequence_id = message.sequence_id};
  }
  const bool is_sync = message.type == MessageType::kSync;
  auto& time = is_sync ? pair->receive_time : pair->transmit_time;
  if (time) return false;
  time = is_sync ? receive_time : convert_timestamp(message);
  if (is_sync && !message.two_step) pair->transmit_time = convert_timestamp(message);
  if (!pair->receive_time || !pair->transmit_time) return true;
  if (!is_causal(*pair->receive_time - kRoundDuration / 2, *pair->transmit_time,
                 *pair->receive_time)) {
    return false;
  }
  if (context_.config.is_measured((*pair->receive_time - context_.start_time) / kRoundDuration)) {
    record_sync(*pair->receive_time - *pair->transmit_time);
  }
  return true;
}

void PtpClient::record_sync(Duration delay) {
  ++sync_count_;
  context_.result.add_sync_delay(delay);
}

PtpClient::Request* PtpClient::find_request(std::uint16_t sequence_id) {
  sequence_id -= first_sequence_id_;
  Request& request = requests_[sequence_id % kWindowSize];
  return request.round == sequence_id ? &request : nullptr;
}

std::optional<Duration> PtpClient::convert_timestamp(const Message& message) const {
  if (!timescale_offset_) return std::nullopt;
  return message.timestamp.time_since_epoch() - *timescale_offset_;
}

}  // namespace synctree::bench
