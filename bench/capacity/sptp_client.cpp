#include "sptp_client.hpp"

#include "ptp/wire/codec.hpp"

namespace synctree::bench {
namespace {

constexpr std::size_t kFlagFieldOffset = 6;
constexpr std::uint8_t kProfileSpecific1Flag = 0x20;
constexpr Duration kUtcOffset = 37s;

}  // namespace

void SptpClient::start_round(int round, Duration now) {
  requests_[round % kWindowSize] = {round, now};
  MessageBuffer buffer;
  const auto payload = encode_message({.type = MessageType::kDelayReq,
                                       .source_port = {identity_, 1},
                                       .sequence_id = static_cast<std::uint16_t>(round)},
                                      buffer);
  payload[kFlagFieldOffset] |= kProfileSpecific1Flag;
  sink_.send_packet({context_.config.server, Channel::kEvent, payload});
}

void SptpClient::handle_packet(const IncomingPacket& packet, Duration receive_time) {
  Message reply;
  if (!decode_message(packet.payload, reply) || !handle_reply(reply, receive_time)) {
    ++context_.result.invalid_reply_count;
  }
}

bool SptpClient::handle_reply(const Message& reply, Duration receive_time) {
  Request& request = requests_[reply.sequence_id % kWindowSize];
  if (request.round != reply.sequence_id) return false;
  const Duration server_time = reply.timestamp.time_since_epoch() - kUtcOffset;
  if (reply.type == MessageType::kSync && !request.sync_receive_time) {
    if (!is_causal(request.send_time, server_time, receive_time)) return false;
    request.sync_receive_time = receive_time;
  } else if (reply.type == MessageType::kAnnounce && !request.sync_transmit_time) {
    request.sync_transmit_time = server_time;
  } else {
    return false;
  }
  if (!request.sync_receive_time || !request.sync_transmit_time) return true;
  const Duration sync_receive_time = *request.sync_receive_time;
  const Duration sync_transmit_time = *request.sync_transmit_time;
  if (!is_causal(request.send_time, sync_transmit_time, sync_receive_time)) return false;
  if (context_.config.is_measured(request.round)) {
    ++exchange_count_;
    context_.result.add_latency(sync_receive_time - request.send_time);
    context_.result.add_sync_delay(sync_receive_time - sync_transmit_time);
  }
  return true;
}

}  // namespace synctree::bench
