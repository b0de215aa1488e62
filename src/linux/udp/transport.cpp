#include "linux/udp/transport.hpp"

#include "linux/posix_clock.hpp"
#include "ptp/wire/codec.hpp"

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

/// Dropping a request costs a fraction of answering it. In overload, that keeps the receive buffer
/// from filling, which would lose the transmit timestamps and the parents' replies too.
bool is_stale_request(const IncomingPacket& packet, OscillatorTime now) {
  return packet.receive_time && now - *packet.receive_time > kMaxBacklogAge &&
         has_message_type(packet.payload, MessageType::kDelayReq);
}

}  // namespace

Transport::Transport(const RuntimeConfig& config, Role role, std::uint32_t worker_index,
                     Oscillator& oscillator, PacketBuffers& buffers, TransportHandler& handler,
                     FastPath* fast_path)
    : oscillator_(oscillator),
      buffers_(buffers),
      handler_(handler),
      sockets_(config, role, worker_index),
      local_addresses_(config),
      timestamp_mode_(config.timestamp_mode),
      is_server_(role != Role::kRadio),
      poll_interval_(config.poll_interval),
      fast_path_(fast_path != nullptr ? &fast_path->get_worker(worker_index) : nullptr),
      bound_address_(config.bind_endpoint.address),
      sender_(config, role, sockets_, local_addresses_, buffers, counters_,
              fast_path_ != nullptr ? &fast_path_->frame_sender : nullptr),
      load_meter_(config.max_cpu_percent / 100.0) {}

void Transport::attach_steering_program(const std::vector<sock_filter>& program) {
  sockets_.attach_steering_program(program);
  const auto previous_program = std::exchange(steering_program_, program);
  if (fast_path_ != nullptr && !std::ranges::equal(std::as_bytes(std::span(previous_program)),
                                                   std::as_bytes(std::span(program)))) {
    fast_path_->request_ring.revoke_permits();
  }
}

void Transport::poll_sockets() {
  poll_time_ = read_monotonic_time();
  if (is_server_ && load_meter_.is_sample_due(poll_time_)) sample_load();
  receive_timestamps();
  const bool has_event_packets = receive_event_packets();
  if (fast_path_ != nullptr) fast_path_->request_ring.renew_lease(poll_time_);
  has_backlog_ = has_event_backlog_;
  if (is_discarding() && !has_event_backlog_) --discarded_poll_count_;
  if (is_general_poll_due(has_event_packets)) {
    general_poll_time_ = poll_time_;
    has_backlog_ |= receive_packets(Channel::kGeneral) == kBatchCapacity;
  }
  const bool has_timeout_backlog = run_timeouts();
  has_backlog_ |= has_timeout_backlog;
  load_meter_.record_poll(has_event_backlog_ || has_timeout_backlog);
}

void Transport::sample_load() {
  // Without a trend, the first software timestamps of an idle worker would be milliseconds wide.
  oscillator_.prepare_conversion();
  Duration other_kernel_time{};
  if (load_meter_.needs_kernel_time()) {
    other_kernel_time = kernel_time_meter_.sample_other_kernel_time();
  } else {
    kernel_time_meter_.reset();
  }
  ServerLoad load =
      load_meter_.sample_load(poll_time_, read_clock(CLOCK_THREAD_CPUTIME_ID), other_kernel_time);
  load.max_timestamp_rate = sender_.sample_timestamp_rate(load.interval);
  handler_.handle_load(load);
  if (fast_path_ != nullptr) fast_path_->frame_sender.restore_binding();
}

bool Transport::receive_event_packets() {
  std::size_t cost = 0;
  std::size_t packet_count = 0;
  const std::uint64_t previous_shed_count = counters_.shed_request_count;
  const auto is_full_batch = [&](std::size_t count) {
    packet_count += count;
    const std::size_t shed_count = counters_.shed_request_count - previous_shed_count;
    cost = shed_count + (packet_count - shed_count) * kHandledPacketCost;
    return count == kBatchCapacity;
  };
  bool has_socket_backlog = true;
  bool has_ring_backlog = fast_path_ != nullptr;
  do {
    if (packet_count > 0) complete_batch(FlushScope::kBatch);
    // The ring is first. Otherwise, copies of a request that the filter passes to the socket, such
    // as oversized ones, would use up the client's rate limit before its own request is read.
    has_ring_backlog = has_ring_backlog && is_full_batch(receive_raw_requests());
    has_socket_backlog = has_socket_backlog && is_full_batch(receive_packets(Channel::kEvent));
  } while ((has_socket_backlog || has_ring_backlog) &&
           cost < kMaxEventPacketCount * kHandledPacketCost);
  has_event_backlog_ = has_socket_backlog || has_ring_backlog;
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
    complete_batch(FlushScope::kAll);
    return false;
  }
  for (int call_count = 0; call_count < kMaxTimeoutCount; ++call_count) {
    handler_.handle_timeout(oscillator_.read_instant());
    complete_batch(FlushScope::kAll);
    if (!is_due()) return false;
  }
  return true;
}

MonotonicTime Transport::get_next_poll_time() const {
  if (has_backlog_) return poll_time_;
  if (const auto interval = sender_.get_paced_poll_interval()) return poll_time_ + *interval;
  if (!is_server_) return handler_.get_next_timeout();
  // A server's schedule waits for a short time, which keeps its sends in batches.
  return std::min(std::max(handler_.get_next_schedule_time(), poll_time_ + kDefaultPollInterval),
                  poll_time_ + poll_interval_);
}

void Transport::complete_batch(FlushScope scope) {
  if (is_server_) {
    // General packets wait for the available timestamps, so that each Follow_Up can join them.
    do {
      sender_.flush_packets(Channel::kEvent, poll_time_, scope);
      receive_timestamps();
    } while (sender_.can_send_paced_packet());
  }
  flush_packets(scope);
}

std::size_t Transport::receive_packets(Channel channel) {
  ReceiveBatch& batch = buffers_.receive_batch;
  return handle_packets(batch, batch.receive_messages(sockets_.get_descriptor(channel)), channel);
}

std::size_t Transport::receive_raw_requests() {
  const std::size_t count = fast_path_->request_ring.receive_requests();
  counters_.raw_request_count += count;
  return handle_packets(fast_path_->request_ring, count, Channel::kEvent);
}

void Transport::prefetch_sources(auto& batch, std::size_t count, Channel channel) const {
  if (!is_server_) return;
  boost::container::static_vector<Endpoint, kBatchCapacity> sources;
  for (std::size_t index = 0; index < count; ++index)
    sources.push_back(batch.get_packet(index, channel).source);
  handler_.prefetch_sources({sources.data(), sources.size()});
}

std::size_t Transport::handle_packets(auto& batch, std::size_t count, Channel channel) {
  if (count == 0) return 0;
  load_meter_.record_work(count * kReceiveWork);
  prefetch_sources(batch, count, channel);
  if (channel == Channel::kEvent) {
    oscillator_.prepare_conversion();
  } else {
    general_packet_time_ = poll_time_;
  }
  const Instant now = oscillator_.read_instant();
  const bool is_valid = channel == Channel::kGeneral || handler_.check_timestamps();
  for (std::size_t index = 0; index < count; ++index) {
    auto&& packet = batch.get_packet(index, channel);
    if (sender_.is_counter_probe(packet)) continue;
    const auto local_address = batch.find_local_address(index);
    if (local_address && !local_addresses_.record_arrival(*local_address, packet.source)) continue;
    if (channel == Channel::kEvent) {
      set_receive_time(packet, batch.find_timestamp(index, timestamp_mode_), now.oscillator);
      if (!is_valid || is_discarding()) continue;
    }
    if constexpr (std::is_same_v<decltype(batch), ReceiveBatch&>)
      permit_client(packet, local_address.value_or(LocalAddress{bound_address_}).address, now);
    if (has_event_backlog_ && is_stale_request(packet, now.oscillator)) {
      ++counters_.shed_request_count;
      load_meter_.record_shed_request();
    } else {
      handler_.handle_packet(now, packet);
    }
  }
  return count;
}

void Transport::permit_client(const IncomingPacket& packet, const IpAddress& local_address,
                              Instant now) {
  // A plain reply shows that the client has a grant, and needs no IPsec, NAT or tunnel.
  if (fast_path_ == nullptr || !packet.receive_time ||
      !has_message_type(packet.payload, MessageType::kDelayReq) ||
      !fast_path_->frame_sender.has_next_hop(packet.source, local_address, now.monotonic)) {
    return;
  }
  fast_path_->request_ring.permit_client(packet.source, local_address,
                                         now.monotonic - (now.oscillator - *packet.receive_time));
}

inline void Transport::set_receive_time(IncomingPacket& packet, std::optional<Duration> timestamp,
                                        OscillatorTime now) {
  const auto time = timestamp ? oscillator_.convert_timestamp(*timestamp, PacketDirection::kReceive)
                              : std::nullopt;
  ++(time ? counters_.receive_timestamp_count : counters_.missing_receive_timestamp_count);
  if (time) packet.receive_time = std::min(*time, now);
}

void Transport::receive_timestamps() {
  const auto timestamps = sender_.receive_timestamps(poll_time_);
  if (timestamps.empty()) return;
  load_meter_.record_work(timestamps.size() * kTimestampWork);
  for (const TransmitTimestamp& entry : timestamps) handler_.prefetch_token(entry.token);
  oscillator_.prepare_conversion();
  const bool is_valid = handler_.check_timestamps() && !is_discarding();
  for (const auto& [token, timestamp] : timestamps) {
    if (const auto time = oscillator_.convert_timestamp(timestamp, PacketDirection::kTransmit)) {
      ++counters_.matched_transmit_timestamp_count;
      if (is_valid) handler_.handle_timestamp(token, *time);
    }
  }
}

void Transport::send_packet(const OutgoingPacket& packet) {
  if (packet.channel == Channel::kGeneral) general_packet_time_ = poll_time_;
  // Grants count each datagram, so a joined send appears as a lower cost of a work unit.
  if (sender_.enqueue_packet(packet, poll_time_)) load_meter_.record_work(kSendWork);
}

void Transport::prefetch_destinations(std::span<const Endpoint> destinations) const {
  if (fast_path_ == nullptr) return;
  for (const Endpoint& destination : destinations)
    fast_path_->frame_sender.prefetch_next_hop(destination);
}

void Transport::flush_packets(FlushScope scope) {
  sender_.flush_packets(Channel::kEvent, poll_time_, scope);
  sender_.flush_packets(Channel::kGeneral, poll_time_, scope);
}

}  // namespace synctree
