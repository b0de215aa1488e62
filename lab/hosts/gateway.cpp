#include "lab/hosts/gateway.hpp"

#include <linux/sock_diag.h>

#include "lab/model/byte_archive.hpp"
#include "lab/shared_state/true_time.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kStatusInterval = 100ms;
constexpr Duration kSkewWindow = 5s;

FileDescriptor open_gateway_socket(const SharedState& state) {
  FileDescriptor socket = create_datagram_socket(AF_INET);
  const sockaddr_in address = make_gateway_address(state.get_run_settings().addresses);
  check_system_call(
      ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
      "cannot bind the gateway's socket");
  return socket;
}

}  // namespace

Gateway::Gateway(SharedState& state, const Checker& checker, std::span<const HostIndex> node_hosts,
                 std::size_t host_count, HostIndex own_index, Duration clock_skew)
    : state_(state),
      checker_(checker),
      node_hosts_(node_hosts),
      own_index_(own_index),
      clock_skew_(clock_skew),
      socket_(open_gateway_socket(state)),
      writer_(std::make_unique<BundleWriter>(state, ::sendmmsg)),
      peers_(host_count) {}

void Gateway::collect_frames(PacketChannel& channel) {
  reader_.read_datagrams(socket_.get(),
                         [&](const auto& /*source*/, std::span<const std::uint8_t> bundle) {
                           while (const auto packet = take_packet(bundle)) {
                             if (packet->header.destination_node >= node_hosts_.size()) continue;
                             const HostIndex host = node_hosts_[packet->header.destination_node];
                             channel.queue_packet(host, packet->bytes);
                             // A host discards packets until it has started.
                             if (packet->header.egress_time >= kBootDuration)
                               ++peers_[host].sent_count;
                             ++statistics_.sent_packet_count;
                           }
                         });
  const ScenarioTime now = read_true_time(state_);
  if (now >= skew_window_end_) {
    skew_window_end_ = now + kSkewWindow;
    for (Peer& peer : peers_) peer.min_delay = std::exchange(peer.next_min_delay, kNever);
  }
  if (now >= latency_window_end_) {
    latency_window_end_ = now + kLatencyWindow;
    statistics_.add_window(std::exchange(window_latencies_, {}));
  }
  send_statuses(now, channel);
}

void Gateway::send_statuses(ScenarioTime now, PacketChannel& channel) {
  // The hosts take turns, because a write to each of them at once would hold back the packets.
  const std::uint64_t due_count = std::max(now, ScenarioTime{}) * peers_.size() / kStatusInterval;
  if (status_count_ >= due_count) return;
  if (due_count > peers_.size()) status_count_ = std::max(status_count_, due_count - peers_.size());
  statistics_.cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  statistics_.channel = channel.get_counters();
  Status status{.time = now, .clock_skew = clock_skew_, .progress = checker_.get_progress()};
  for (; status_count_ < due_count; ++status_count_) {
    const auto host = static_cast<HostIndex>((own_index_ + status_count_) % peers_.size());
    if (host == own_index_) continue;
    status.min_delay = peers_[host].min_delay;
    status.packet_count = peers_[host].sent_count;
    channel.send_status(host, serialize_values(status));
  }
}

void Gateway::handle_frame(HostIndex host, const Frame& frame) {
  const ScenarioTime now = read_true_time(state_);
  if (frame.type == FrameType::kPackets) {
    forward_packets(peers_[host], frame.payload, now);
  } else if (frame.type == FrameType::kStatus && frame.payload.size() == sizeof(Status)) {
    handle_status(peers_[host], deserialize_value<Status>(frame.payload), now);
  }
}

void Gateway::handle_status(Peer& peer, const Status& status, ScenarioTime now) {
  if (status.time <= peer.status_time) return;
  // Each host follows the fastest, as a Lamport clock does, so true time never steps back.
  const Duration lag = (status.time - status.clock_skew) - (now - clock_skew_);
  if (lag > 0ns) {
    state_.advance_time(lag);
    now += lag;
  }
  statistics_.max_status_age =
      std::max(statistics_.max_status_age, now - std::max(peer.status_time, kBootDuration));
  peer.status_time = status.time;
  peer.losses.record_status(status.time, status.packet_count);
  peer.next_min_delay = std::min(peer.next_min_delay, now - status.time);
  if (peer.min_delay != kNever && status.min_delay != kNever) {
    const Duration skew = std::chrono::abs(peer.min_delay - status.min_delay) / 2;
    statistics_.max_clock_skew = std::max(statistics_.max_clock_skew, skew);
  }
  const std::scoped_lock lock(progress_mutex_);
  peer.progress = status.progress;
}

void Gateway::forward_packets(Peer& peer, std::span<const std::uint8_t> bundle, ScenarioTime now) {
  while (const auto packet = take_packet(bundle)) {
    const PacketHeader& header = packet->header;
    if (std::max(header.source_node, header.destination_node) >= node_hosts_.size() ||
        !state_.is_local(header.destination_node)) {
      continue;
    }
    writer_->add_packet(socket_.get(), header, packet->get_payload());
    if (header.egress_time < kBootDuration) continue;
    peer.losses.record_packet();
    if (now - header.egress_time > kMaxTailLatency) ++peer.late_count;
    window_latencies_.add_latency(now - header.egress_time);
  }
}

CheckProgress Gateway::get_progress() const {
  CheckProgress total = checker_.get_progress();
  const std::scoped_lock lock(progress_mutex_);
  for (const Peer& peer : peers_) {
    total.locked_relay_count += peer.progress.locked_relay_count;
    total.locked_radio_count += peer.progress.locked_radio_count;
    total.max_abs_error_ns = std::max(total.max_abs_error_ns, peer.progress.max_abs_error_ns);
    total.failure_count += peer.progress.failure_count;
  }
  return total;
}

CrossingStatistics Gateway::get_statistics(ScenarioTime end_time) const {
  CrossingStatistics statistics = statistics_;
  statistics.latencies.merge(window_latencies_);
  std::uint64_t worst_count = 0;
  for (HostIndex host = 0; host < peers_.size(); ++host) {
    if (host == own_index_) continue;
    const Peer& peer = peers_[host];
    const Duration age = end_time - std::max(peer.status_time, kBootDuration);
    statistics.max_status_age = std::max(statistics.max_status_age, age);
    statistics.add_sender(host, peer.losses);
    statistics.late_packet_count += peer.late_count;
    if (const std::uint64_t count = peer.losses.get_lost_count() + peer.late_count;
        count > worst_count) {
      worst_count = count;
      statistics.worst_sender = host;
    }
  }
  std::array<std::uint32_t, SK_MEMINFO_VARS> counters{};
  socklen_t size = sizeof counters;
  check_system_call(::getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, counters.data(), &size),
                    "SO_MEMINFO");
  statistics.dropped_bundle_count = counters[SK_MEMINFO_DROPS];
  return statistics;
}

}  // namespace synctree::lab
