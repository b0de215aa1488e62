#include "ptp/responder/transmitter.hpp"

#include <utility>

#include "ptp/responder/standard_messages.hpp"
#include "ptp/responder/sync_token.hpp"

namespace synctree {
namespace {

RemoteTime to_remote_time(OscillatorTime time) { return RemoteTime{time.time_since_epoch()}; }

TimestampToken make_token(const Grantee& grantee, std::uint16_t sequence_id) {
  return SyncToken{grantee.slot_index, grantee.generation, sequence_id}.pack();
}

/// Returns whether `grantee` gets the flag of a forwarded drain. A relay that has left keeps it,
/// or it would return. Other standbys include this node's ancestors, which need it as a parent.
bool update_forwarded_drain(Grantee& grantee, bool forwards_drain) {
  grantee.has_forwarded_drain = forwards_drain && grantee.session && grantee.session->is_relay &&
                                (!grantee.session->is_standby || grantee.has_forwarded_drain);
  return grantee.has_forwarded_drain;
}

/// Returns whether the next reply to `grantee` has the draining flag.
bool update_drain(const ServiceSnapshot& snapshot, Grantee& grantee,
                  std::uint8_t overflow_distance) {
  return snapshot.serving &&
         (update_forwarded_drain(grantee, snapshot.forwards_drain) || overflow_distance != 0);
}

/// Adds the status item to a reply, or only the link item while the node is not serving.
void add_status(const ServiceSnapshot& snapshot, const SessionTlv& session, bool is_draining,
                std::uint8_t overflow_distance, Message& reply) {
  reply.has_version_2 = session.has_version_2;
  if (!snapshot.serving) {
    reply.link = snapshot.link.value();
    return;
  }
  reply.status = snapshot.status;
  reply.status->is_drain_forwarded =
      is_draining && overflow_distance == 0 && !snapshot.status.draining;
  reply.status->draining |= is_draining;
  reply.status->overflow_distance = overflow_distance;
}

}  // namespace

void Transmitter::send_announce(OscillatorTime now, Grantee& grantee) {
  GrandmasterData grandmaster = snapshot_.status.grandmaster;
  if (!grantee.session) {
    degrade_for_standard_client(snapshot_.status, now, port_.get_identity().clock_identity,
                                grandmaster);
  }
  Message message = make_announce(snapshot_, grandmaster);
  message.sequence_id = grantee.announce.next_sequence_id++;
  message.log_interval = grantee.announce.log_interval;
  port_.send_message(grantee.endpoint, message);
}

void Transmitter::send_sync(Grantee& grantee) {
  Message message;
  message.type = MessageType::kSync;
  message.two_step = true;
  message.event_format = select_event_format(grantee.session);
  // ptp4l 3.1 rejects a Sync that has a TLV.
  message.prefers_no_signature = !grantee.session && grantee.key_id == 0;
  message.sequence_id = grantee.sync.next_sequence_id++;
  port_.send_message(grantee.endpoint, message, make_token(grantee, message.sequence_id),
                     grantee.event_port);
}

void Transmitter::send_follow_up(const Grantee& grantee, std::uint16_t sequence_id,
                                 OscillatorTime transmit_time) {
  Message message = make_follow_up(snapshot_, sequence_id, transmit_time);
  if (grantee.session) message.raw_timestamp = to_remote_time(transmit_time);
  port_.send_message(grantee.endpoint, message);
}

void Transmitter::send_delay_resp(Grantee& grantee, const Message& request,
                                  OscillatorTime receive_time, std::uint8_t overflow_distance) {
  Message message = make_delay_resp(snapshot_, request, receive_time);
  if (grantee.session) {
    message.raw_timestamp = to_remote_time(receive_time);
    add_status(snapshot_, *grantee.session, update_drain(snapshot_, grantee, overflow_distance),
               overflow_distance, message);
  }
  port_.send_message(grantee.endpoint, message);
}

void Transmitter::send_short_reply(Grantee& grantee, const PendingReply& reply,
                                   std::uint8_t overflow_distance, bool is_stamped,
                                   RateLimit rate_limit) {
  port_.send_reply(
      grantee.endpoint,
      select_template(grantee.session.value(), update_drain(snapshot_, grantee, overflow_distance),
                      overflow_distance),
      reply.token.sequence_id,
      {to_remote_time(reply.receive_time - reply.correction), grantee.take_transmit_time(),
       grantee.reply_sequence_id, abs(reply.correction), grantee.generation, rate_limit},
      is_stamped ? reply.token.pack() : 0, grantee.event_port);
}

ReplyTemplate& Transmitter::select_template(const SessionTlv& session, bool is_draining,
                                            std::uint8_t overflow_distance) {
  const std::size_t index = (session.has_version_2 ? 2 : 0) + (is_draining ? 1 : 0);
  if (std::exchange(overflow_distances_[index], overflow_distance) != overflow_distance ||
      !has_template_[index] || !port_.is_current(templates_[index])) {
    // twoStepFlag stays clear: no Follow_Up follows, so a transparent clock must correct the Sync.
    Message message{.type = MessageType::kSync};
    add_status(snapshot_, session, is_draining, overflow_distance, message);
    templates_[index] = port_.encode_template(message);
    has_template_.set(index);
  }
  return templates_[index];
}

}  // namespace synctree
