#include "lab/hosts/gateway.hpp"

#include <linux/sock_diag.h>

#include "lab/model/byte_archive.hpp"
#include "lab/shared_state/true_time.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kStatusInterval = 100ms;
/// For the clock skew and the median latency.
constexpr Duration kWindowDuration = 5s;
/// Lets the other direction and the keep-alive run while the nodes flood the gateway.
constexpr int kMaxBatchCount = 64;

FileDescriptor open_gateway_socket(const SharedState& state) {
  FileDescriptor socket(check_system_call(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0),
                                          "cannot create a UDP socket"));
  check_system_call(::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &kBundleReceiveBufferSize,
                                 sizeof kBundleReceiveBufferSize),
                    "SO_RCVBUF");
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
      peers_(host_count),
      window_end_(kBootDuration) {}

void Gateway::collect_frames(std::span<Connection> connections) {
  receive_bundles();
  for (HostIndex host = 0; host < peers_.size(); ++host) {
    std::vector<std::uint8_t>& bundle = peers_[host].bundle;
    if (bundle.empty()) continue;
    connections[host].queue_frame(FrameType::kPackets, bundle);
    statistics_.sent_byte_count += bundle.size();
    bundle.clear();
  }
  const ScenarioTime now = read_true_time(state_);
  if (now >= window_end_) {
    window_end_ = now + kWindowDuration;
    for (Peer& peer : peers_) peer.min_delay = std::exchange(peer.next_min_delay, kNever);
    statistics_.max_median_latency =
        std::max(statistics_.max_median_latency, window_latencies_.compute_quantile(0.5));
    statistics_.latencies.merge(std::exchange(window_latencies_, {}));
    statistics_.retransmission_count = 0;
    for (const Connection& connection : connections) {
      statistics_.retransmission_count += connection.count_retransmissions();
    }
  }
  if (now >= status_time_) queue_statuses(now, connections);
}

void Gateway::receive_bundles() {
  std::array<iovec, kBatchSize> vectors{};
  std::array<mmsghdr, kBatchSize> messages{};
  for (std::size_t index = 0; index < kBatchSize; ++index) {
    vectors[index] = {buffers_[index].data(), kMaxBundleSize};
    messages[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
  }
  int count = kBatchSize;
  for (int batch_count = 0; count == kBatchSize && batch_count < kMaxBatchCount; ++batch_count) {
    count = ::recvmmsg(socket_.get(), messages.data(), kBatchSize, MSG_DONTWAIT, nullptr);
    for (int index = 0; index < count; ++index) {
      std::span<const std::uint8_t> bundle(buffers_[index].data(), messages[index].msg_len);
      while (const auto packet = take_packet(bundle)) {
        if (packet->header.destination_node >= node_hosts_.size()) continue;
        std::vector<std::uint8_t>& output =
            peers_[node_hosts_[packet->header.destination_node]].bundle;
        output.insert(output.end(), packet->bytes.begin(), packet->bytes.end());
        ++statistics_.sent_packet_count;
      }
    }
  }
}

void Gateway::queue_statuses(ScenarioTime now, std::span<Connection> connections) {
  status_time_ = now + kStatusInterval;
  statistics_.cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
  for (HostIndex host = 0; host < peers_.size(); ++host) {
    const Status status{now, clock_skew_, peers_[host].min_delay, checker_.get_progress()};
    connections[host].queue_frame(FrameType::kStatus, serialize_values(status));
  }
}

void Gateway::handle_frame(HostIndex host, const Frame& frame) {
  const ScenarioTime now = read_true_time(state_);
  if (frame.type == FrameType::kPackets) return forward_packets(frame.payload, now);
  handle_status(peers_[host], deserialize_value<Status>(frame.payload), now);
}

void Gateway::handle_status(Peer& peer, const Status& status, ScenarioTime now) {
  // Each host follows the fastest, as a Lamport clock does, so true time never steps back.
  const Duration lag = (status.time - status.clock_skew) - (now - clock_skew_);
  if (lag > 0ns) {
    state_.advance_time(lag);
    now += lag;
  }
  peer.status_time = status.time;
  peer.next_min_delay = std::min(peer.next_min_delay, now - status.time);
  if (peer.min_delay != kNever && status.min_delay != kNever) {
    const Duration skew = std::chrono::abs(peer.min_delay - status.min_delay) / 2;
    statistics_.max_clock_skew = std::max(statistics_.max_clock_skew, skew);
  }
  statistics_.max_status_delay =
      std::max(statistics_.max_status_delay, now - std::max(status.time, kBootDuration));
  const std::scoped_lock lock(progress_mutex_);
  peer.progress = status.progress;
}

void Gateway::forward_packets(std::span<const std::uint8_t> bundle, ScenarioTime now) {
  while (const auto packet = take_packet(bundle)) {
    const PacketHeader& header = packet->header;
    if (std::max(header.source_node, header.destination_node) >= node_hosts_.size() ||
        !state_.is_local(header.destination_node)) {
      continue;
    }
    writer_->add_packet(socket_.get(), header, packet->get_payload());
    if (now < kBootDuration) continue;
    window_latencies_.add_latency(now - std::max(header.egress_time, kBootDuration));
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
  for (HostIndex host = 0; host < peers_.size(); ++host) {
    if (host == own_index_) continue;
    const Duration delay = end_time - std::max(peers_[host].status_time, kBootDuration);
    statistics.max_status_delay = std::max(statistics.max_status_delay, delay);
  }
  std::array<std::uint32_t, SK_MEMINFO_VARS> counters{};
  socklen_t size = sizeof counters;
  check_system_call(::getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, counters.data(), &size),
                    "SO_MEMINFO");
  statistics.dropped_bundle_count = counters[SK_MEMINFO_DROPS];
  return statistics;
}

}  // namespace synctree::lab
