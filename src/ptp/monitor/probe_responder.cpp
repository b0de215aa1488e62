#include "ptp/monitor/probe_responder.hpp"

#include <utility>

namespace synctree {

bool ProbeResponder::try_acquire_answer(MonotonicTime now, std::size_t probe_size) {
  return (probe_size >= kMaxAnswerSize ||
          short_probe_limiter_.try_acquire(now, kMinShortProbeInterval, kMaxBurstCount)) &&
         limiter_.try_acquire(now, kMinAnswerInterval, kMaxBurstCount);
}

void ProbeResponder::send_answer(const ProbePort& port, const Endpoint& source,
                                 const Message& probe, ReferenceTime receive_time,
                                 const MonitorResponse& response) {
  const MonitorResponseBytes bytes = encode_monitor_response(response);
  Message reply{.type = MessageType::kDelayResp,
                .sequence_id = probe.sequence_id,
                .correction_scaled_ns = probe.correction_scaled_ns,
                .timestamp = receive_time,
                .target_port = probe.source_port};
  reply.monitor_response = {bytes.data(), bytes.size()};
  port.send_message(source, reply);
  const TimestampToken token = kAnswerToken | ++answer_count_;
  pending_answers_[token % pending_answers_.size()] = {token, port, source, probe.sequence_id};
  port.send_message(
      source, {.type = MessageType::kSync, .sequence_id = probe.sequence_id, .two_step = true},
      token);
}

void ProbeResponder::handle_timestamp(TimestampToken token, ReferenceTime transmit_time) {
  PendingAnswer& answer = pending_answers_[token % pending_answers_.size()];
  if (answer.token != token) return;
  answer.token = 0;
  answer.port.send_message(answer.destination, {.type = MessageType::kFollowUp,
                                                .sequence_id = answer.sequence_id,
                                                .timestamp = transmit_time});
}

}  // namespace synctree
