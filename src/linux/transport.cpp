#include "linux/transport.hpp"

#include "linux/event_loop.hpp"
#include "linux/posix_clock.hpp"
#include "wire/message.hpp"

namespace synctree {
namespace {

// A poll reads this many event packets to one general batch, so exchanges take priority over a
// flood of grant requests, and the timeout is delayed by a few milliseconds at most.
constexpr std::size_t kMaxEventPacketCount = 512;
// Answering a request takes about as long as dropping this many.
constexpr std::size_t kHandledPacketCost = 8;
// A server's timeout serves at most 128 clients, so Sync and Delay_Req get equal shares of a poll.
constexpr int kMaxTimeoutCount = 4;
// Longer than the longest Announce interval of G.8275.2.
constexpr Duration kGeneralIdleTimeout = 1500ms;
constexpr Duration kIdleGeneralPollInterval = 500ms;
// A NIC delivers a transmit timestamp in tens of microseconds.
constexpr Duration kPacedPollInterval = 10us;
// IEEE 1588-2019 D.1: two bytes after the message let a transparent clock fix the UDP checksum.
constexpr std::size_t kIpv6PaddingSize = 2;
constexpr Duration kSegmentationRetryInterval = 1s;

bool has_type(std::span<const std::uint8_t> payload, MessageType type) {
  return !payload.empty() && static_cast<MessageType>(payload[0] & 0x0FU) == type;
}

/// Dropping a request costs a fraction of answering it. In overload, that keeps the receive buffer
/// from filling, which would lose the transmit timestamps and the parents' replies too.
bool is_stale_request(const IncomingPacket& packet, OscillatorTime now) {
  constexpr Duration kMaxRequestAge = 25ms;
  return packet.receive_time && now - *packet.receive_time > kMaxRequestAge &&
         has_type(packet.payload, MessageType::kDelayReq);
}

/// Returns true for the errors of the route look-up, which precedes the numbering of a packet.
bool is_route_error(int error_number) {
  return error_number == ENETUNREACH || error_number == EHOSTUNREACH || error_number == EACCES ||
         error_number == EINVAL || error_number == EADDRNOTAVAIL;
}

}  // namespace

Transport::Transport(const RuntimeConfig& config, Role role, std::uint32_t worker_index,
                     Oscillator& oscillator, PacketBuffers& buffers, TransportHandler& handler)
    : oscillator_(oscillator),
      buffers_(buffers),
      handler_(handler),
      sockets_(config, role, worker_index),
      family_(get_address_family(config.bind_endpoint.address)),
      timestamp_mode_(config.timestamp_mode),
      is_server_(role != Role::kRadio),
      poll_interval_(config.poll_interval),
      timestamp_table_(is_server_ ? TransmitTimestampTable::kServerCapacity
                                  : TransmitTimestampTable::kRadioCapacity),
      load_meter_(config.max_cpu_percent / 100.0) {
  if (config.transmit_timestamp_slot_count > 0) {
    pacer_ = std::make_unique<TransmitPacer>(config.transmit_timestamp_slot_count);
  }
  if (config.raw_frames) frame_sender_ = std::make_unique<FrameSender>(config);
}

void Transport::poll_sockets() {
  poll_time_ = read_monotonic_time();
  if (is_server_ && load_meter_.is_sample_due(poll_time_)) {
    handler_.handle_load(load_meter_.sample_load(poll_time_, read_clock(CLOCK_THREAD_CPUTIME_ID)));
  }
  receive_timestamps();
  const bool has_event_packets = receive_event_packets();
  has_backlog_ = has_event_backlog_;
  if (is_general_poll_due(has_event_packets)) {
    general_poll_time_ = poll_time_;
    has_backlog_ |= receive_packets(Channel::kGeneral) == kBatchCapacity;
  }
  const bool has_timeout_backlog = run_timeouts();
  has_backlog_ |= has_timeout_backlog;
  load_meter_.record_poll(has_event_backlog_ || has_timeout_backlog);
}

bool Transport::receive_event_packets() {
  std::size_t cost = 0;
  std::size_t count = 0;
  do {
    if (count > 0) complete_batch();
    const std::uint64_t previous_shed_count = counters_.shed_request_count;
    count = receive_packets(Channel::kEvent);
    const std::size_t shed_count = counters_.shed_request_count - previous_shed_count;
    cost += shed_count + (count - shed_count) * kHandledPacketCost;
  } while (count == kBatchCapacity && cost < kMaxEventPacketCount * kHandledPacketCost);
  has_event_backlog_ = count == kBatchCapacity;
  return cost > 0;
}

bool Transport::is_general_poll_due(bool has_event_packets) const {
  // In the short exchange, a radio expects general packets only after a request of its own, or as
  // the CANCEL that explains a missing reply.
  return is_server_ || !has_event_packets ||
         poll_time_ < general_packet_time_ + kGeneralIdleTimeout ||
         poll_time_ >= general_poll_time_ + kIdleGeneralPollInterval;
}

bool Transport::run_timeouts() {
  const auto is_due = [&] { return handler_.get_next_timeout() <= poll_time_; };
  if (!is_due()) {
    complete_batch();
    return false;
  }
  for (int call_count = 0; call_count < kMaxTimeoutCount; ++call_count) {
    handler_.handle_timeout(oscillator_.read_instant());
    complete_batch();
    if (!is_due()) return false;
  }
  return true;
}

MonotonicTime Transport::get_next_poll_time() const {
  if (has_backlog_) return poll_time_;
  if (pacer_ && pacer_->has_backlog()) return poll_time_ + kPacedPollInterval;
  // A server's timeouts wait for its next poll, which keeps its sends in batches.
  return is_server_ ? poll_time_ + poll_interval_ : handler_.get_next_timeout();
}

void Transport::complete_batch() {
  if (is_server_) {
    // General packets wait for the available timestamps, so that each Follow_Up can join them.
    flush_event_packets();
    receive_timestamps();
  }
  flush_packets();
}

std::size_t Transport::receive_packets(Channel channel) {
  ReceiveBatch& batch = buffers_.receive_batch;
  const std::size_t count = batch.receive_messages(sockets_.get_descriptor(channel));
  if (count == 0) return 0;
  load_meter_.record_work(count * kReceiveWork);
  for (std::size_t index = 0; index < count; ++index) {
    handler_.prefetch_source(batch.get_packet(index, channel).source);
  }
  if (channel == Channel::kEvent) {
    oscillator_.prepare_conversion();
  } else {
    general_packet_time_ = poll_time_;
  }
  const Instant now = oscillator_.read_instant();
  for (std::size_t index = 0; index < count; ++index) {
    IncomingPacket packet = batch.get_packet(index, channel);
    if (channel == Channel::kEvent) {
      packet.receive_time = read_timestamp(index, PacketDirection::kReceive);
      if (packet.receive_time) {
        packet.receive_time = std::min(*packet.receive_time, now.oscillator);
      } else {
        ++counters_.missing_receive_timestamp_count;
      }
    }
    if (has_event_backlog_ && is_stale_request(packet, now.oscillator)) {
      ++counters_.shed_request_count;
      load_meter_.record_shed_request();
    } else {
      handler_.handle_packet(now, packet);
    }
  }
  return count;
}

void Transport::receive_timestamps() {
  receive_timestamps(sockets_.get_descriptor(Channel::kEvent), timestamp_table_);
  if (!frame_sender_) return;
  receive_timestamps(frame_sender_->get_event_descriptor(), frame_sender_->get_timestamp_table());
}

void Transport::receive_timestamps(int descriptor, TransmitTimestampTable& table) {
  if (!table.is_newest_pending()) return;
  ReceiveBatch& batch = buffers_.receive_batch;
  for (std::size_t count = kBatchCapacity; count == kBatchCapacity;) {
    count = batch.receive_messages(descriptor, MSG_ERRQUEUE);
    load_meter_.record_work(count * kTimestampWork);
    if (count > 0) oscillator_.prepare_conversion();
    for (std::size_t index = 0; index < count; ++index) {
      const auto id = batch.find_timestamp_id(index);
      const auto transmit_time = read_timestamp(index, PacketDirection::kTransmit);
      const TimestampToken token = id ? table.take_token(*id) : 0;
      if (pacer_) pacer_->release_slot(token);
      if (token == 0 || !transmit_time) continue;
      ++counters_.matched_transmit_timestamp_count;
      if (frame_sender_ && (token & kClientTokenFlag) == 0) {
        frame_sender_->learn_next_hop(batch.get_payload(index), poll_time_);
      }
      handler_.handle_timestamp(token, *transmit_time);
    }
  }
}

std::optional<OscillatorTime> Transport::read_timestamp(std::size_t index,
                                                        PacketDirection direction) {
  const auto timestamp = buffers_.receive_batch.find_timestamp(index, timestamp_mode_);
  return timestamp ? oscillator_.convert_timestamp(*timestamp, direction) : std::nullopt;
}

void Transport::send_packet(const OutgoingPacket& packet) {
  if (packet.channel == Channel::kGeneral) general_packet_time_ = poll_time_;
  if (packet.payload.size() + kIpv6PaddingSize > kMaxDatagramSize ||
      (family_ == AF_INET && get_address_family(packet.destination.address) != AF_INET)) {
    ++counters_.send_failure_count;
  } else if (pacer_ && packet.channel == Channel::kEvent) {
    if (!pacer_->enqueue_packet(packet)) ++counters_.send_failure_count;
  } else if (append_segment(packet)) {
    // Grants count each datagram, so the saving appears as a lower cost of a work unit.
    load_meter_.record_work(kSendWork);
  } else {
    if (get_batch(packet.channel).is_full()) flush_batch(packet.channel);
    append_packet(get_batch(packet.channel), packet);
  }
}

bool Transport::append_segment(const OutgoingPacket& packet) {
  return packet.channel == Channel::kGeneral && has_type(packet.payload, MessageType::kFollowUp) &&
         poll_time_ >= segmentation_retry_time_ &&
         buffers_.general_batch.append_segment(
             SocketAddress::create(family_, packet.destination, packet.channel), packet.payload);
}

void Transport::append_packet(SendBatch& batch, const OutgoingPacket& packet) const {
  const bool is_padded = packet.channel == Channel::kEvent &&
                         get_address_family(packet.destination.address) == AF_INET6;
  batch.append_message(SocketAddress::create(family_, packet.destination, packet.channel),
                       packet.payload, packet.token, is_padded ? kIpv6PaddingSize : 0);
}

void Transport::flush_packets() {
  flush_event_packets();
  flush_batch(Channel::kGeneral);
}

void Transport::flush_event_packets() {
  while (pacer_ && !buffers_.event_batch.is_full()) {
    const auto packet = pacer_->dequeue_packet(read_monotonic_time());
    if (!packet) break;
    append_packet(buffers_.event_batch, *packet);
  }
  flush_batch(Channel::kEvent);
}

void Transport::flush_batch(Channel channel) {
  SendBatch& batch = get_batch(channel);
  load_meter_.record_work(batch.size() * kSendWork);
  if (frame_sender_) send_raw_frames(channel);
  const int descriptor = sockets_.get_descriptor(channel);
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const auto sent_count =
        static_cast<std::size_t>(std::max(batch.send_messages(descriptor, index), 0));
    if (channel == Channel::kEvent) record_sends(index, sent_count);
    index += sent_count;
    if (index < batch.size()) handle_send_failure(channel, index);
  }
  batch.clear();
}

void Transport::send_raw_frames(Channel channel) {
  SendBatch& batch = get_batch(channel);
  const MessageSet sent_messages = frame_sender_->send_messages(batch, channel, poll_time_);
  counters_.raw_frame_count += sent_messages.count();
  for (std::size_t index = 0; index < batch.size(); ++index) {
    if (sent_messages[index] && batch.get_token(index) != 0) {
      ++counters_.requested_transmit_timestamp_count;
    }
  }
  batch.erase_messages(sent_messages);
}

void Transport::handle_send_failure(Channel channel, std::size_t index) {
  SendBatch& batch = get_batch(channel);
  const msghdr& header = batch.get_header(index);
  const int descriptor = sockets_.get_descriptor(channel);
  if (channel == Channel::kEvent) {
    ++counters_.send_failure_count;
    // The packet may have consumed a timestamp identifier unless it has no route. sendmmsg
    // discards the error of a partial send, so MSG_PROXY, which the kernel names MSG_PROBE, repeats
    // the route look-up without sending.
    if (::sendmsg(descriptor, &header, MSG_PROXY) < 0 && is_route_error(errno)) return;
    sockets_.restart_timestamp_counter();
    timestamp_table_.restart_counter();
    return;
  }
  // A long Announce may need fragmentation. Segmentation fails with IPsec, and before Linux 6.11 on
  // a device without checksum offload.
  sockets_.set_general_fragmentation(true);
  if (!batch.send_unsegmented(descriptor, index)) {
    ++counters_.send_failure_count;
  } else if (header.msg_iovlen > 1) {
    segmentation_retry_time_ = poll_time_ + kSegmentationRetryInterval;
  }
  sockets_.set_general_fragmentation(false);
}

void Transport::record_sends(std::size_t first_index, std::size_t count) {
  for (std::size_t index = first_index; index < first_index + count; ++index) {
    const TimestampToken token = buffers_.event_batch.get_token(index);
    timestamp_table_.record_send(token, poll_time_);
    if (token != 0) ++counters_.requested_transmit_timestamp_count;
  }
}

}  // namespace synctree
