// Options, addresses and readiness. The data paths are in socket_send.cpp and socket_receive.cpp.
#include "lab/device/simulated_socket.hpp"

#include <linux/net_tstamp.h>
#include <poll.h>

#include "lab/device/address_translation.hpp"
#include "lab/device/host_calls.hpp"

namespace synctree::lab {

SimulatedSocket::~SimulatedSocket() {
  if (!uses_bundle_socket_) return;
  const std::scoped_lock lock(mutex_);
  bundle_socket_.load()->remove_inbox(inbox_);
}

void SimulatedSocket::send_bundles() {
  if (bundle_socket_ == nullptr) return;
  const std::scoped_lock lock(mutex_);
  bundle_socket_.load()->send_packets();
}

void SimulatedSocket::receive_bundles() {
  if (bundle_socket_ == nullptr) return;
  const std::scoped_lock lock(mutex_);
  bundle_socket_.load()->receive_packets(get_device().read_true_time());
}

bool SimulatedSocket::set_option(int level, int name, int value) {
  const std::scoped_lock lock(mutex_);
  if (level == IPPROTO_IP) {
    if (name == IP_PKTINFO) reports_packet_info_ = value != 0;
    // Links are point to point, so the multicast options have no effect.
    return name == IP_PKTINFO || name == IP_MULTICAST_IF || name == IP_ADD_MEMBERSHIP;
  }
  if (level != SOL_SOCKET) return false;
  switch (name) {
    case SO_TIMESTAMPING:
    case SO_TIMESTAMPING_NEW:
      if (!has_timestamping(SOF_TIMESTAMPING_OPT_ID)) next_packet_id_ = 0;
      timestamping_flags_ = static_cast<unsigned>(value);
      return true;
    case SO_TIMESTAMP:
    case SO_TIMESTAMPNS:
      receive_timestamp_option_ = value != 0 ? name : 0;
      return true;
    case SO_SELECT_ERR_QUEUE:
      selects_error_queue_ = value != 0;
      return true;
    default:
      return false;
  }
}

int SimulatedSocket::bind_to_node(SimulatedNode& node, in_port_t port) {
  sockaddr_in address = to_host_address(make_node_address(node.index, port));
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  if (enable_kernel_timestamps(descriptor_) < 0 ||
      SYNCTREE_HOST(bind)(descriptor_, generic_address, size) < 0 ||
      SYNCTREE_HOST(getsockname)(descriptor_, generic_address, &size) < 0) {
    return -1;
  }
  local_address_ = to_program_address(address);
  bind_time_ = get_device().read_true_time();
  if (requires_bundles(get_device().get_state(), node.index, port) &&
      join_bundle_socket(node.index) < 0) {
    return -1;
  }
  node_ = &node;
  return link_peer_ ? bind_to_link(*link_peer_) : 0;
}

int SimulatedSocket::join_bundle_socket(NodeIndex node) {
  const std::scoped_lock lock(mutex_);
  if (bundle_socket_ == nullptr) {
    auto socket = std::make_unique<BundleSocket>();
    const NodeIndex primary_node = get_device().get_state().get_node_settings(node).primary_node;
    if (socket->open_socket(primary_node) < 0) return -1;
    bundle_socket_ = socket.release();
  }
  // Allocated now, the inbox is in the radio's own arena. It holds three replies.
  inbox_.reserve(1280);
  // A packet socket without a protocol only sends.
  if (!ethernet_ || ethernet_->protocol != 0)
    bundle_socket_.load()->add_inbox(ethernet_ ? link_peer_.value() : node, local_address_.sin_port,
                                     inbox_);
  uses_bundle_socket_ = true;
  return 0;
}

int SimulatedSocket::bind_to_link(NodeIndex peer) {
  link_peer_ = peer;
  if (!is_bound()) return 0;  // connect() would bind the host socket to an ephemeral port.
  // Of the host sockets that share a port, the kernel prefers the one connected to the source.
  const sockaddr_in address = make_node_address(peer, 0);
  return SYNCTREE_HOST(connect)(descriptor_, reinterpret_cast<const sockaddr*>(&address),
                                sizeof address);
}

void SimulatedSocket::connect_to_peer(const std::optional<sockaddr_in>& address) {
  const std::scoped_lock lock(mutex_);
  connected_peer_ = address;
}

ScenarioTime SimulatedSocket::get_next_arrival_time() {
  const std::scoped_lock lock(mutex_);
  return packets_.get_ready_time();
}

SocketReadiness SimulatedSocket::poll_events(std::int16_t requested_events) {
  const std::scoped_lock lock(mutex_);
  const bool selects_input = (requested_events & POLLIN) != 0;
  if (selects_input) uses_bundle_socket_ ? drain_inbox() : drain_host_socket();
  const ScenarioTime now = get_device().read_true_time();
  const ScenarioTime packet_time = selects_input ? packets_.get_ready_time() : kNever;
  int events = POLLOUT;
  if (packet_time <= now) events |= POLLIN;
  if (timestamps_.get_ready_time() <= now) events |= POLLERR | (selects_error_queue_ ? POLLPRI : 0);
  return {static_cast<std::int16_t>(events & (requested_events | POLLERR)),
          std::min(packet_time, timestamps_.get_ready_time())};
}

}  // namespace synctree::lab
