#include "ptp/multicast/server.hpp"

#include <utility>

#include "core/periodic_schedule.hpp"
#include "ptp/responder/standard_messages.hpp"

namespace synctree {

MulticastServer::MulticastServer(FramePort& port, const ServiceSnapshot& snapshot,
                                 MonotonicTime start_time)
    : port_(port),
      snapshot_(snapshot),
      next_announce_time_(start_time),
      next_sync_time_(start_time) {}

void MulticastServer::handle_message(Instant now, const IncomingFrame& frame,
                                     const Message& message) {
  if (message.type != MessageType::kDelayReq || !snapshot_.serving) return;
  if (!try_acquire_reply(now.monotonic, message.source_port)) {
    ++status_.rate_limited_count;
    return;
  }
  if (!frame.receive_time) {
    ++status_.missing_timestamp_count;
    return;
  }
  if (!snapshot_.can_serve(*frame.receive_time) ||
      now.oscillator - *frame.receive_time > kMaxRoundTrip) {
    return;
  }
  ++status_.reply_count;
  Message reply = make_delay_resp(snapshot_, message, *frame.receive_time);
  reply.log_interval = kEthernetTimingLogInterval;
  port_.send_message(reply);
}

bool MulticastServer::try_acquire_reply(MonotonicTime now, PortIdentity client_port) {
  if (clients_.size() == kMaxClientCount && !clients_.contains(client_port)) return false;
  Client& client = clients_[client_port];
  client.request_time = now;
  return client.reply_limiter.try_acquire(now, kMinReplyInterval, kMaxReplyBurstCount);
}

void MulticastServer::handle_timestamp(TimestampToken token, OscillatorTime transmit_time) {
  // A client pairs a Follow_Up only with the last Sync.
  if (token != make_token(sync_sequence_id_) || !std::exchange(awaits_timestamp_, false)) return;
  transmit_time = port_.apply_egress_latency(transmit_time);
  if (!snapshot_.can_serve(transmit_time)) return;
  Message follow_up = make_follow_up(snapshot_, sync_sequence_id_, transmit_time);
  follow_up.log_interval = kEthernetTimingLogInterval;
  port_.send_message(follow_up);
}

void MulticastServer::handle_timeout(Instant now, const std::optional<GrandmasterData>& announced) {
  const bool is_serving = announced && port_.has_link();
  // Announce is first, so that a client knows the quality of the time after a pause.
  if (advance_schedule(next_announce_time_, now.monotonic,
                       to_period(kEthernetAnnounceLogInterval))) {
    status_.announced.reset();
    if (is_serving) send_announce(*announced);
    const auto is_expired = [&](const auto& entry) {
      return now.monotonic - entry.second.request_time > kClientTimeout;
    };
    clients_.erase(std::remove_if(clients_.begin(), clients_.end(), is_expired), clients_.end());
  }
  if (advance_schedule(next_sync_time_, now.monotonic, to_period(kEthernetTimingLogInterval))) {
    if (std::exchange(awaits_timestamp_, false)) ++status_.missing_timestamp_count;
    if (is_serving && snapshot_.can_serve(now.oscillator)) send_sync();
  }
}

void MulticastServer::send_announce(const GrandmasterData& announced) {
  status_.announced = announced;
  Message announce = make_announce(snapshot_, announced);
  announce.sequence_id = announce_sequence_id_++;
  announce.log_interval = kEthernetAnnounceLogInterval;
  port_.send_message(announce);
}

void MulticastServer::send_sync() {
  awaits_timestamp_ = true;
  ++sync_sequence_id_;
  port_.send_message({.type = MessageType::kSync,
                      .sequence_id = sync_sequence_id_,
                      .log_interval = kEthernetTimingLogInterval,
                      .two_step = true},
                     make_token(sync_sequence_id_));
}

TimestampToken MulticastServer::make_token(std::uint16_t sequence_id) const {
  // The port number is never zero. It fits below `kClientTokenFlag`.
  return TimestampToken{port_.get_identity().port_number} << 48U |
         TimestampToken{snapshot_.status.oscillator_epoch} << 16U | sequence_id;
}

EthernetServerStatus MulticastServer::get_status() const {
  EthernetServerStatus status = status_;
  status.client_count = static_cast<std::uint32_t>(clients_.size());
  return status;
}

}  // namespace synctree
