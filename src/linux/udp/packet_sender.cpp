#include "linux/udp/packet_sender.hpp"

#include "linux/posix_clock.hpp"
#include "ptp/wire/codec.hpp"

namespace synctree {
namespace {

// IEEE 1588-2019 D.1: two bytes after the message let a transparent clock fix the UDP checksum.
constexpr std::size_t kIpv6PaddingSize = 2;
constexpr Duration kSegmentationRetryInterval = 1s;
// The measurement of a NIC's slots starts from this count.
constexpr std::size_t kMaxSlotCount = 128;

/// Returns where a socket that is bound to `endpoint` reaches itself.
Endpoint select_probe_endpoint(Endpoint endpoint) {
  if (endpoint.address == IpAddress{} || endpoint.address == kIpv4AnyAddress) {
    endpoint.address = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF, 127, 0, 0, 1};
  }
  return endpoint;
}

std::size_t select_padding_size(const OutgoingPacket& packet) {
  const bool is_padded = packet.channel == Channel::kEvent &&
                         get_address_family(packet.destination.address) == AF_INET6;
  return is_padded ? kIpv6PaddingSize : 0;
}

}  // namespace

PacketSender::PacketSender(const RuntimeConfig& config, Role role, PortSockets& sockets,
                           const LocalAddressTable& local_addresses, PacketBuffers& buffers,
                           RuntimeCounters& counters, FrameSender* frame_sender)
    : sockets_(sockets),
      local_addresses_(local_addresses),
      buffers_(buffers),
      counters_(counters),
      family_(get_address_family(config.bind_endpoint.address)),
      probe_endpoint_(select_probe_endpoint(config.bind_endpoint)),
      timestamp_mode_(config.timestamp_mode),
      timestamp_table_(role == Role::kRadio ? TransmitTimestampTable::kRadioCapacity
                                            : TransmitTimestampTable::kServerCapacity),
      has_configured_slot_count_(config.transmit_timestamp_slot_count > 0),
      is_paced_(has_configured_slot_count_),
      frame_sender_(frame_sender) {
  if (has_configured_slot_count_) {
    pacer_ = std::make_unique<TransmitPacer>(config.transmit_timestamp_slot_count);
  }
}

TransmitPacer& PacketSender::get_pacer() {
  if (!pacer_) pacer_ = std::make_unique<TransmitPacer>(kMaxSlotCount);
  return *pacer_;
}

bool PacketSender::enqueue_packet(const OutgoingPacket& packet, MonotonicTime now) {
  const bool is_paced = is_paced_ && packet.channel == Channel::kEvent && packet.token != 0;
  if (packet.payload.size() + kIpv6PaddingSize > kMaxDatagramSize ||
      (family_ == AF_INET && get_address_family(packet.destination.address) != AF_INET) ||
      (is_paced && !pacer_->enqueue_packet(packet))) {
    ++counters_.send_failure_count;
    return false;
  }
  if (is_paced || append_segment(packet, now)) return true;
  if (is_full(packet.channel)) {
    send_raw_frames(packet.channel, now);
    if (get_batch(packet.channel).is_full()) send_datagrams(packet.channel, now);
  }
  append_packet(packet, now);
  return true;
}

bool PacketSender::is_full(Channel channel) {
  return get_batch(channel).is_full() ||
         (frame_sender_ != nullptr && frame_sender_->is_full(channel));
}

bool PacketSender::append_segment(const OutgoingPacket& packet, MonotonicTime now) {
  if (packet.channel != Channel::kGeneral ||
      !has_message_type(packet.payload, MessageType::kFollowUp) || now < segmentation_retry_time_) {
    return false;
  }
  return (frame_sender_ != nullptr && frame_sender_->append_segment(packet)) ||
         buffers_.general_batch.append_segment(
             SocketAddress::create(family_, packet.destination, packet.channel), packet.payload,
             local_addresses_.select_packet_info(packet.destination));
}

void PacketSender::append_packet(const OutgoingPacket& packet, MonotonicTime now) {
  if (frame_sender_ == nullptr ||
      !frame_sender_->append_packet(packet, select_padding_size(packet),
                                    local_addresses_.find_address(packet.destination), now)) {
    append_datagram(packet);
  }
}

void PacketSender::append_datagram(const OutgoingPacket& packet) {
  SendBatch& batch = get_batch(packet.channel);
  batch.append_message(SocketAddress::create(family_, packet.destination, packet.channel),
                       packet.payload, packet.token, select_padding_size(packet),
                       local_addresses_.select_packet_info(packet.destination));
  // A packet without a timestamp is not numbered, so its failure does not restart the counter.
  if (const std::size_t index = batch.size() - 1;
      packet.channel == Channel::kEvent &&
      (packet.token == 0 || failed_routes_.has_route(batch, index))) {
    batch.suppress_timestamp(index);
    if (is_paced_) pacer_->cancel_slot(packet.token);
  }
}

void PacketSender::flush_packets(Channel channel, MonotonicTime now, FlushScope scope) {
  while (channel == Channel::kEvent && is_paced_ && !is_full(channel)) {
    // `now` is the start of the poll, which may be longer ago than the slot timeout.
    const auto packet = pacer_->dequeue_packet(read_monotonic_time());
    if (!packet) break;
    append_packet(*packet, now);
  }
  const std::uint64_t previous_count = counters_.requested_transmit_timestamp_count;
  send_raw_frames(channel, now);
  if (scope == FlushScope::kAll || frame_sender_ == nullptr || is_paced_)
    send_datagrams(channel, now);
  if (pacer_ && !is_paced_ && counters_.requested_transmit_timestamp_count != previous_count)
    pacer_->record_unpaced_packet(read_monotonic_time());
}

void PacketSender::send_raw_frames(Channel channel, MonotonicTime now) {
  if (frame_sender_ == nullptr) return;
  frame_sender_->send_frames(channel, now, counters_, [this, now](const OutgoingPacket& packet) {
    if (get_batch(packet.channel).is_full()) send_datagrams(packet.channel, now);
    append_datagram(packet);
  });
}

void PacketSender::send_datagrams(Channel channel, MonotonicTime now) {
  const bool is_event = channel == Channel::kEvent;
  SendBatch& batch = get_batch(channel);
  const int descriptor = sockets_.get_descriptor(channel);
  for (std::size_t index = 0; index < batch.size(); ++index) {
    if (is_event)
      sockets_.set_frame_reports(frame_sender_ != nullptr || timestamp_table_.needs_frames(), now);
    const auto sent_count =
        static_cast<std::size_t>(std::max(batch.send_messages(descriptor, index), 0));
    if (is_event) record_sends(index, sent_count);
    index += sent_count;
    if (index == batch.size()) break;
    if (is_event) {
      handle_event_failure(index, now);
    } else {
      handle_general_failure(index, now);
    }
  }
  batch.clear();
}

void PacketSender::record_sends(std::size_t first_index, std::size_t count) {
  // An entry must not expire early, and the process may have paused since the start of the poll.
  const MonotonicTime now = read_monotonic_time();
  for (std::size_t index = first_index; index < first_index + count; ++index) {
    failed_routes_.add_success(buffers_.event_batch, index);
    const TimestampToken token = buffers_.event_batch.get_token(index);
    if (token == 0) continue;
    timestamp_table_.record_send(token, now, buffers_.event_batch.get_payload(index));
    ++counters_.requested_transmit_timestamp_count;
  }
}

void PacketSender::handle_event_failure(std::size_t index, MonotonicTime now) {
  ++counters_.send_failure_count;
  const TimestampToken token = buffers_.event_batch.get_token(index);
  if (token == 0) return;
  failed_routes_.add_failure(buffers_.event_batch, index);
  if (is_paced_) pacer_->cancel_slot(token);
  if (!restart_batch_) restart_batch_ = std::make_unique<ReceiveBatch>();
  // The packet may or may not have consumed a timestamp identifier.
  if (const auto next_id = probe_counter()) return timestamp_table_.set_next_id(*next_id);
  sockets_.restart_timestamp_counter();
  timestamp_table_.restart_counter();
  // Takes the available timestamps before their identifiers are reused.
  read_error_queue(sockets_.get_descriptor(Channel::kEvent), *restart_batch_, timestamp_table_,
                   now);
}

std::optional<std::uint32_t> PacketSender::probe_counter() {
  const int descriptor = sockets_.get_descriptor(Channel::kEvent);
  const MonotonicTime now = read_monotonic_time();
  if (now < probe_retry_time_ ||
      !send_counter_probe(descriptor,
                          SocketAddress::create(family_, probe_endpoint_, Channel::kEvent))) {
    return std::nullopt;
  }
  probe_id_.reset();
  drain_error_queue(descriptor, *restart_batch_, timestamp_table_, now);
  if (probe_id_) return *probe_id_ + 1;
  // A late report must not count as that of the next probe.
  probe_retry_time_ = read_monotonic_time() + TransmitTimestampTable::kTimestampTimeout;
  return std::nullopt;
}

void PacketSender::handle_general_failure(std::size_t index, MonotonicTime now) {
  const SendBatch& batch = buffers_.general_batch;
  // A long Announce may need fragmentation. Segmentation fails with IPsec, and before Linux 6.11 on
  // a device without checksum offload.
  sockets_.set_general_fragmentation(true);
  if (!batch.send_unsegmented(sockets_.get_descriptor(Channel::kGeneral), index)) {
    ++counters_.send_failure_count;
  } else if (batch.get_segments(index).size() > 1) {
    segmentation_retry_time_ = now + kSegmentationRetryInterval;
  }
  sockets_.set_general_fragmentation(false);
}

std::span<const TransmitTimestamp> PacketSender::receive_timestamps(MonotonicTime now) {
  ReceiveBatch& batch = buffers_.receive_batch;
  read_error_queue(sockets_.get_descriptor(Channel::kEvent), batch, timestamp_table_, now);
  if (frame_sender_) {
    read_error_queue(frame_sender_->get_event_descriptor(), batch,
                     frame_sender_->get_timestamp_table(), now);
  }
  buffers_.transmit_timestamps.clear();
  buffers_.transmit_timestamps.swap(matched_timestamps_);
  return buffers_.transmit_timestamps;
}

void PacketSender::read_error_queue(int descriptor, ReceiveBatch& batch,
                                    TransmitTimestampTable& table, MonotonicTime now) {
  if (table.expects_reports()) drain_error_queue(descriptor, batch, table, now);
}

void PacketSender::drain_error_queue(int descriptor, ReceiveBatch& batch,
                                     TransmitTimestampTable& table, MonotonicTime now) {
  for (std::size_t count = kBatchCapacity; count == kBatchCapacity;) {
    count = batch.receive_reports(descriptor, &table == &timestamp_table_ || table.needs_frames());
    if (is_paced_ && count > 0) now = read_monotonic_time();
    for (std::size_t index = 0; index < count; ++index) {
      handle_report(batch, index, table, now);
    }
  }
}

void PacketSender::handle_report(ReceiveBatch& batch, std::size_t index,
                                 TransmitTimestampTable& table, MonotonicTime now) {
  const auto [kind, id, timestamp] = batch.parse_transmit_report(index, timestamp_mode_);
  if (kind == TransmitReport::Kind::kProbe) probe_id_ = id;
  if (kind != TransmitReport::Kind::kPacket) return;
  if (timestamp == 0ns) {
    ++counters_.refused_transmit_timestamp_count;
    handle_refusal(table.mark_unstamped(id), now);
    return;
  }
  if (is_paced_ && table.is_marked_unstamped(id)) {
    reports_refusals_ = false;
    is_paced_ = has_configured_slot_count_;
    if (!is_paced_) pacer_.reset();
  }
  const TimestampToken token = table.take_token(id, batch.get_payload(index));
  if (is_paced_) pacer_->release_slot(token, now);
  if (token == 0) return;
  if (frame_sender_ && &table == &timestamp_table_ && (token & kClientTokenFlag) == 0) {
    frame_sender_->learn_next_hop(batch.get_payload(index), now);
  }
  matched_timestamps_.push_back({token, timestamp});
}

void PacketSender::handle_refusal(TimestampToken token, MonotonicTime now) {
  if (!reports_refusals_) return;
  is_paced_ = true;
  get_pacer().record_refusal(token, now);
}

}  // namespace synctree
