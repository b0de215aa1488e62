#include "linux/server_worker.hpp"

#include <algorithm>

#include "linux/posix_clock.hpp"
#include "ptp/monitor/probe_port.hpp"

namespace synctree {
namespace {

constexpr std::size_t kMaxQueuedPacketCount = 256;

}  // namespace

void SnapshotChannel::store_snapshot(const ServiceSnapshot& snapshot) {
  const std::scoped_lock lock(mutex_);
  snapshot_ = snapshot;
  ++version_;
}

void SnapshotChannel::update_server(Server& server, std::uint64_t& version,
                                    std::uint32_t& oscillator_epoch) const {
  if (version == version_) return;
  const std::scoped_lock lock(mutex_);
  server.set_snapshot(snapshot_);
  version = version_;
  oscillator_epoch = snapshot_.status.oscillator_epoch;
}

ServerWorker::ServerWorker(const RuntimeConfig& runtime_config, const NodeConfig& node_config,
                           std::uint32_t worker_index, std::uint64_t random_seed,
                           const SnapshotChannel& snapshots, FastPath* fast_path)
    : snapshots_(snapshots),
      oscillator_(runtime_config, node_config.role),
      transport_(runtime_config, node_config.role, worker_index, oscillator_, buffers_, *this,
                 fast_path),
      port_(node_config.port, transport_, random_seed),
      server_(node_config.server, port_, random_seed),
      parent_addresses_(node_config.server.steered_addresses) {}

void ServerWorker::start_thread(std::function<bool()> is_oscillator_continuous) {
  is_oscillator_continuous_ = std::move(is_oscillator_continuous);
  std::packaged_task<void(std::stop_token)> task(
      [this](const std::stop_token& stop_token) { run_thread(stop_token); });
  result_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

void ServerWorker::run_thread(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    auto lock = lock_state();
    update_snapshot();
    port_.expire_peers(read_monotonic_time());
    transport_.poll_sockets();
    const MonotonicTime poll_time = transport_.get_next_poll_time();
    lock.unlock();
    std::this_thread::sleep_for(poll_time - read_monotonic_time());
  }
}

std::unique_lock<std::mutex> ServerWorker::lock_state() const {
  // A waiting thread holds `fairness_mutex_`, so a saturated worker cannot starve it.
  const std::scoped_lock fairness_lock(fairness_mutex_);
  return std::unique_lock(state_mutex_);
}

void ServerWorker::check_thread() {
  if (result_.valid() && result_.wait_for(0s) == std::future_status::ready) result_.get();
}

void ServerWorker::reconfigure(const NodeConfig& node_config) {
  const auto lock = lock_state();
  port_.reconfigure(node_config.port);
  server_.reconfigure(node_config.server);
  parent_addresses_ = node_config.server.steered_addresses;
}

void ServerWorker::replace_interface(const std::string& name, std::uint32_t index) {
  const auto lock = lock_state();
  transport_.get_local_addresses().replace_interface(name, index);
}

void ServerWorker::attach_steering_program(const std::vector<sock_filter>& program) {
  const auto lock = lock_state();
  transport_.attach_steering_program(program);
}

void ServerWorker::cancel_grants() {
  thread_ = {};  // Otherwise it could admit a client that then gets no CANCEL.
  const auto lock = lock_state();
  server_.cancel_grants();
  transport_.flush_packets();
}

void ServerWorker::accumulate_counters(NodeStatus& status) const {
  const auto lock = lock_state();
  status.port += port_.get_counters();
  status.server += server_.get_counters();
}

void ServerWorker::accumulate_counters(RuntimeCounters& counters) const {
  const auto lock = lock_state();
  counters += transport_.get_counters();
}

std::vector<ClientStatus> ServerWorker::list_clients() const {
  const auto lock = lock_state();
  return server_.list_clients(oscillator_.read_instant());
}

void ServerWorker::append_objections(ClientObjections& objections) const {
  const auto lock = lock_state();
  std::ranges::copy(server_.get_objections(), std::back_inserter(objections));
}

std::optional<HoldoverOffset> ServerWorker::find_holdover_offset(MonotonicTime now) {
  const auto lock = lock_state();
  return server_.get_anchors().get_offsets().find_median(now);
}

void ServerWorker::append_client_contacts(std::vector<ClientContact>& contacts) {
  const auto lock = lock_state();
  append_contacts(server_.list_clients(oscillator_.read_instant()),
                  transport_.get_local_addresses(), contacts);
}

bool ServerWorker::update_snapshot() {
  const std::uint32_t previous_epoch = oscillator_epoch_;
  snapshots_.update_server(server_, snapshot_version_, oscillator_epoch_);
  if (oscillator_epoch_ != previous_epoch) transport_.discard_queued_timestamps();
  return oscillator_epoch_ == previous_epoch;
}

// In this order: the node shares a new epoch before its page shows a continuous oscillator again.
bool ServerWorker::check_timestamps() { return is_oscillator_continuous_() && update_snapshot(); }

void ServerWorker::handle_packet(Instant now, const IncomingPacket& packet) {
  // The loop rule requires that the snapshot in a reply was current after its request was sent.
  // The transport has checked the oscillator only for event packets.
  if (!(packet.channel == Channel::kEvent ? update_snapshot() : check_timestamps())) return;
  Message message;
  if (!port_.receive_message(packet, message)) return;
  if (!is_monitor_message(message)) return server_.handle_message(now, packet, message);
  const std::scoped_lock lock(queue_mutex_);
  if (monitor_packets_.size() < kMaxQueuedPacketCount)
    monitor_packets_.push_back({packet, {packet.payload.begin(), packet.payload.end()}});
}

void ServerWorker::forward_packets(const std::function<void(const IncomingPacket&)>& handler) {
  std::unique_lock lock(queue_mutex_);
  std::vector<QueuedPacket> packets = std::exchange(monitor_packets_, {});
  lock.unlock();
  for (auto& [packet, payload] : packets) {
    packet.payload = payload;
    if (!parent_addresses_.contains(packet.source.address)) handler(packet);
  }
}

void ServerWorker::handle_timestamp(TimestampToken token, OscillatorTime transmit_time) {
  server_.handle_timestamp(token, transmit_time);
}

void ServerWorker::handle_timeout(Instant now) {
  if (check_timestamps()) {
    server_.handle_timeout(now);
  } else {
    retry_time_ = now.monotonic + kDefaultPollInterval;
  }
}

MonotonicTime ServerWorker::get_next_timeout() const {
  return std::max(server_.get_next_timeout(), retry_time_);
}

}  // namespace synctree
