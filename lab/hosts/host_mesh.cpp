#include "lab/hosts/host_mesh.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/resource.h>

#include "lab/model/byte_archive.hpp"
#include "lab/report/report.hpp"
#include "linux/posix_clock.hpp"

namespace synctree::lab {
namespace {

constexpr Duration kPollInterval = 1ms;
/// Packets wait this long for others to share a wake-up.
constexpr Duration kPacketInterval = 2ms;
/// While packets cross, the connections carry only keep-alives and the end of the run.
constexpr Duration kQuietConnectionInterval = 20ms;
constexpr int kHighestPriority = -20;
constexpr Duration kKeepAliveInterval = 1s;
constexpr Duration kSilenceTimeout = 10s;
/// A host sends no keep-alive while it plans the run and creates its checker.
constexpr Duration kPreparationTimeout = 50s;
constexpr Duration kCloseTimeout = 2s;
constexpr std::size_t kMaxBacklogSize = 4 << 20;

}  // namespace

HostMesh::HostMesh(std::vector<HostAddress> hosts, HostIndex own_index,
                   std::vector<Connection> connections)
    : hosts_(std::move(hosts)),
      own_index_(own_index),
      connections_(std::move(connections)),
      peers_(connections_.size(), {.receive_time = read_monotonic_time() + kPreparationTimeout}) {}

void HostMesh::start_thread() {
  if (peers_.size() < 2) return;
  thread_ = std::jthread([this](const std::stop_token& token) { serve_connections(token); });
}

void HostMesh::set_gateway(Gateway* gateway) {
  const std::scoped_lock lock(mutex_);
  gateway_ = gateway;
}

void HostMesh::send_message(HostIndex host, FrameType type, std::span<const std::uint8_t> payload) {
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const std::scoped_lock lock(mutex_);
    if (const std::optional<RunExit>& exit = peers_[host].exit) throw RunEnded(*exit);
    if (connections_[host].get_unsent_size() > kMaxBacklogSize) continue;
    return connections_[host].queue_frame(type, payload);
  }
}

std::optional<HostMessage> HostMesh::take_message(HostIndex host) {
  const std::scoped_lock lock(mutex_);
  Peer& peer = peers_[host];
  if (peer.messages.empty()) {
    if (peer.exit) throw RunEnded(*peer.exit);
    return std::nullopt;
  }
  HostMessage message = std::move(peer.messages.front());
  peer.messages.pop_front();
  peer.queued_size -= message.payload.size();
  return message;
}

HostMessage HostMesh::wait_for_message(HostIndex host) {
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    if (std::optional<HostMessage> message = take_message(host)) return std::move(*message);
  }
}

void HostMesh::check_hosts() {
  const std::scoped_lock lock(mutex_);
  for (const Peer& peer : peers_) {
    if (peer.exit) throw RunEnded(*peer.exit);
  }
}

void HostMesh::close_connections(const RunExit& exit) {
  thread_ = {};
  for (Connection& connection : connections_) {
    connection.queue_frame(FrameType::kExit, serialize_values(exit));
  }
  // A close with unread input would reset the connection, and could discard the unsent frame.
  const MonotonicTime deadline = read_monotonic_time() + kCloseTimeout;
  while (std::ranges::any_of(connections_, &Connection::is_open) &&
         read_monotonic_time() < deadline) {
    for (Connection& connection : connections_) {
      if (!connection.send_bytes()) ::shutdown(connection.get_descriptor(), SHUT_WR);
      connection.receive_bytes();
      while (connection.take_frame()) {
      }
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  connections_.clear();
}

void HostMesh::serve_connections(const std::stop_token& stop_token) {
  // At a node's priority, this thread falls behind on a saturated host. Its late packets unlock the
  // nodes, which then send more. Without CAP_SYS_NICE, the call has no effect.
  ::setpriority(PRIO_PROCESS, ::gettid(), kHighestPriority);
  MonotonicTime connection_poll_time{};
  for (Duration interval{}; !stop_token.stop_requested(); std::this_thread::sleep_for(interval)) {
    const std::scoped_lock lock(mutex_);
    exchange_packets();
    interval = gateway_ != nullptr ? kPacketInterval : kPollInterval;
    const MonotonicTime now = read_monotonic_time();
    if (gateway_ != nullptr && now < connection_poll_time) continue;
    connection_poll_time = now + kQuietConnectionInterval;
    receive_frames();
    send_frames();
  }
}

void HostMesh::exchange_packets() {
  PacketChannel& channel = channel_.value();
  channel.receive_frames([this](HostIndex host, const Frame& frame) {
    if (gateway_ != nullptr) gateway_->handle_frame(host, frame);
  });
  if (gateway_ == nullptr) return;
  gateway_->deliver_packets();
  gateway_->collect_frames(channel);
  channel.send_datagrams();
}

void HostMesh::send_frames() {
  if (const MonotonicTime now = read_monotonic_time(); now >= keep_alive_time_) {
    keep_alive_time_ = now + kKeepAliveInterval;
    for (Connection& connection : connections_) connection.queue_frame(FrameType::kKeepAlive);
  }
  for (Connection& connection : connections_) connection.send_bytes();
}

void HostMesh::receive_frames() {
  const MonotonicTime now = read_monotonic_time();
  std::vector<pollfd> descriptors;
  descriptors.reserve(connections_.size());
  for (const Connection& connection : connections_) {
    descriptors.push_back({connection.get_descriptor(), POLLIN});
  }
  ::poll(descriptors.data(), descriptors.size(), 0);
  for (HostIndex host = 0; host < peers_.size(); ++host) {
    Peer& peer = peers_[host];
    if (host == own_index_ || peer.exit) continue;
    // With a backlog of messages, TCP holds the sender back, so its silence means nothing.
    if (peer.queued_size > kMaxBacklogSize ||
        (descriptors[host].revents != 0 && connections_[host].receive_bytes())) {
      peer.receive_time = now;
    }
    handle_frames(host);
    if (!connections_[host].is_open()) record_loss(host, "its connection closed");
    if (now - peer.receive_time > kSilenceTimeout) {
      record_loss(host, fmt::format("it was silent for {} s", kSilenceTimeout / 1s));
    }
  }
}

void HostMesh::handle_frames(HostIndex host) try {
  Peer& peer = peers_[host];
  while (const std::optional<Frame> frame = connections_[host].take_frame()) {
    if (frame->type == FrameType::kExit) {
      peer.exit = deserialize_value<RunExit>(frame->payload);
    } else if (frame->type != FrameType::kKeepAlive) {
      peer.messages.push_back({frame->type, {frame->payload.begin(), frame->payload.end()}});
      peer.queued_size += frame->payload.size();
    }
  }
} catch (const std::runtime_error& error) {
  record_loss(host, error.what());
}

void HostMesh::record_loss(HostIndex host, std::string_view cause) {
  if (peers_[host].exit) return;
  peers_[host].exit = {kExitVoid,
                       fmt::format("{} is lost: {}", describe_host(hosts_, host), cause)};
}

}  // namespace synctree::lab
