// Replaces the socket calls. An IPv4 UDP socket is simulated once it has a node's address, and a
// packet socket always.
#include <fcntl.h>
#include <sys/socket.h>

#include <cstring>

#include "lab/device/address_translation.hpp"
#include "lab/device/descriptor_table.hpp"
#include "lab/device/host_calls.hpp"
#include "lab/device/readiness.hpp"
#include "lab/device/simulated_socket.hpp"

namespace synctree::lab {
namespace {

bool is_node_address(const sockaddr_in& address) {
  return to_node_index(address) < get_device().get_state().get_node_count();
}

/// Like `find_bound_socket`, but first binds an unbound socket if `destination` is a node.
SimulatedSocket* find_sending_socket(int descriptor, const void* destination, socklen_t size) {
  SimulatedSocket* socket = socket_table.find_entry(descriptor);
  if (socket == nullptr || socket->is_bound()) return socket;
  if (socket->is_packet_socket()) {
    return socket->bind_to_interface(destination, size, /*sets_protocol=*/false) == 0 ? socket
                                                                                      : nullptr;
  }
  const std::optional<sockaddr_in> address = read_ipv4_address(destination, size);
  SimulatedNode* node = get_device().get_primary_node();
  if (!address || !is_node_address(*address) || node == nullptr) return nullptr;
  return socket->bind_to_node(*node, 0) == 0 ? socket : nullptr;
}

bool is_timestamp_option(int level, int name) {
  constexpr std::array kNames{SO_TIMESTAMP_OLD,   SO_TIMESTAMP_NEW,    SO_TIMESTAMPNS_OLD,
                              SO_TIMESTAMPNS_NEW, SO_TIMESTAMPING_OLD, SO_TIMESTAMPING_NEW};
  return level == SOL_SOCKET && std::ranges::count(kNames, name) != 0;
}

/// Emulates SO_BINDTODEVICE.
int bind_to_interface(SimulatedSocket& socket, std::string_view interface_name) {
  const std::optional<NodeIndex> peer = parse_node_name(kLinkInterfacePrefix, interface_name);
  if (!peer || socket.is_packet_socket()) return 0;
  if (*peer >= get_device().get_state().get_node_count()) return fail_with_errno(ENODEV);
  return socket.bind_to_link(*peer);
}

ScenarioTime compute_receive_deadline(int descriptor) {
  timeval timeout{};
  socklen_t size = sizeof timeout;
  ::getsockopt(descriptor, SOL_SOCKET, SO_RCVTIMEO, &timeout, &size);
  timespec precise_timeout{};
  TIMEVAL_TO_TIMESPEC(&timeout, &precise_timeout);
  return compute_deadline(timerisset(&timeout) ? &precise_timeout : nullptr);
}

/// Blocks, unless `flags` or the descriptor forbid it, until one message can be received.
int wait_and_receive(int descriptor, SimulatedSocket& socket, std::span<mmsghdr> messages,
                     int flags) {
  int count = socket.receive_messages(messages, flags);
  if (count > 0 || (flags & (MSG_DONTWAIT | MSG_ERRQUEUE)) != 0) return count;
  if ((::fcntl(descriptor, F_GETFL) & O_NONBLOCK) != 0) return fail_with_errno(EAGAIN);
  const ScenarioTime deadline = compute_receive_deadline(descriptor);
  while (count < 0 && get_device().read_true_time() < deadline) {
    pollfd host_socket{socket.get_host_descriptor(), POLLIN};
    const ScenarioTime wake_time = std::min(deadline, socket.get_next_arrival_time());
    if (poll_host({&host_socket, 1}, wake_time, nullptr) < 0) return -1;
    count = socket.receive_messages(messages, flags);
  }
  return count;
}

}  // namespace

SYNCTREE_INTERPOSE int socket(int domain, int type, int protocol) noexcept {
  const int flags = type & (SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (domain == AF_PACKET) {
    // A real packet socket needs a capability, and would see the host's interfaces.
    const int descriptor = SYNCTREE_HOST(socket)(AF_INET, SOCK_DGRAM | flags, 0);
    if (descriptor < 0) return descriptor;
    return socket_table.add_entry(
        descriptor, std::make_unique<SimulatedSocket>(descriptor, type & ~flags, protocol));
  }
  const int descriptor = SYNCTREE_HOST(socket)(domain, type, protocol);
  const bool is_udp = domain == AF_INET && (type & ~flags) == SOCK_DGRAM;
  if (descriptor < 0 || !is_udp) return descriptor;
  return socket_table.add_entry(descriptor, std::make_unique<SimulatedSocket>(descriptor));
}

SYNCTREE_INTERPOSE int setsockopt(int descriptor, int level, int name, const void* value,
                                  socklen_t size) noexcept {
  int integer_value = 0;
  if (size >= sizeof integer_value) std::memcpy(&integer_value, value, sizeof integer_value);
  SimulatedSocket* socket = socket_table.find_entry(descriptor);
  if (socket != nullptr && level == SOL_SOCKET && name == SO_BINDTODEVICE) {
    const auto* interface_name = static_cast<const char*>(value);
    return bind_to_interface(*socket, {interface_name, ::strnlen(interface_name, size)});
  }
  if (socket != nullptr && socket->is_packet_socket()) {
    // Links are point to point and return no outgoing frame, so these options have no effect.
    if (level == SOL_PACKET) return 0;
    if (level == SOL_SOCKET && name == SO_ATTACH_FILTER && size == sizeof(sock_fprog)) {
      return socket->attach_filter(*static_cast<const sock_fprog*>(value));
    }
  }
  if (socket != nullptr && socket->set_option(level, name, integer_value)) return 0;
  // On any other socket, kernel timestamps would reveal the host's clock.
  if (is_timestamp_option(level, name)) return fail_with_errno(ENOPROTOOPT);
  return SYNCTREE_HOST(setsockopt)(descriptor, level, name, value, size);
}

SYNCTREE_INTERPOSE int bind(int descriptor, const sockaddr* address, socklen_t size) noexcept {
  SimulatedSocket* socket = socket_table.find_entry(descriptor);
  if (socket != nullptr && socket->is_packet_socket())
    return socket->bind_to_interface(address, size, /*sets_protocol=*/true);
  const std::optional<sockaddr_in> local = read_ipv4_address(address, size);
  const bool is_wildcard = local && local->sin_addr.s_addr == INADDR_ANY;
  if (socket == nullptr || !local || !(is_wildcard || is_node_address(*local))) {
    return SYNCTREE_HOST(bind)(descriptor, address, size);
  }
  SimulatedNode* node =
      is_wildcard ? get_device().get_primary_node() : get_device().find_node(to_node_index(*local));
  if (node == nullptr) return fail_with_errno(EADDRNOTAVAIL);
  return socket->bind_to_node(*node, local->sin_port);
}

SYNCTREE_INTERPOSE int connect(int descriptor, const sockaddr* address, socklen_t size) {
  SimulatedSocket* socket = find_sending_socket(descriptor, address, size);
  if (socket == nullptr) return SYNCTREE_HOST(connect)(descriptor, address, size);
  socket->connect_to_peer(read_ipv4_address(address, size));
  return 0;
}

SYNCTREE_INTERPOSE int getsockname(int descriptor, sockaddr* address, socklen_t* size) noexcept {
  const SimulatedSocket* socket = find_bound_socket(descriptor);
  if (socket == nullptr) return SYNCTREE_HOST(getsockname)(descriptor, address, size);
  copy_address(socket->get_local_address(), address, *size);
  return 0;
}

SYNCTREE_INTERPOSE int sendmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags) {
  if (count == 0) return 0;
  const msghdr& first = messages->msg_hdr;
  SimulatedSocket* socket = find_sending_socket(descriptor, first.msg_name, first.msg_namelen);
  if (socket == nullptr) return SYNCTREE_HOST(sendmmsg)(descriptor, messages, count, flags);
  return socket->send_messages({messages, count});
}

SYNCTREE_INTERPOSE ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  SimulatedSocket* socket =
      find_sending_socket(descriptor, message->msg_name, message->msg_namelen);
  if (socket == nullptr) return SYNCTREE_HOST(sendmsg)(descriptor, message, flags);
  mmsghdr entry{*message};
  return socket->send_messages({&entry, 1}) < 0 ? -1 : ssize_t{entry.msg_len};
}

SYNCTREE_INTERPOSE ssize_t sendto(int descriptor, const void* data, std::size_t size, int flags,
                                  const sockaddr* address, socklen_t address_size) {
  iovec buffer{const_cast<void*>(data), size};
  const msghdr message{const_cast<sockaddr*>(address), address_size, &buffer, 1};
  return lab::sendmsg(descriptor, &message, flags);
}

SYNCTREE_INTERPOSE ssize_t send(int descriptor, const void* data, std::size_t size, int flags) {
  return lab::sendto(descriptor, data, size, flags, nullptr, 0);
}

/// On a simulated socket it behaves as with MSG_WAITFORONE.
SYNCTREE_INTERPOSE int recvmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags,
                                timespec* timeout) {
  SimulatedSocket* socket = find_bound_socket(descriptor);
  if (socket == nullptr || count == 0) {
    return SYNCTREE_HOST(recvmmsg)(descriptor, messages, count, flags, timeout);
  }
  return wait_and_receive(descriptor, *socket, {messages, count}, flags);
}

SYNCTREE_INTERPOSE ssize_t recvmsg(int descriptor, msghdr* message, int flags) {
  SimulatedSocket* socket = find_bound_socket(descriptor);
  if (socket == nullptr) return SYNCTREE_HOST(recvmsg)(descriptor, message, flags);
  mmsghdr entry{*message};
  if (wait_and_receive(descriptor, *socket, {&entry, 1}, flags) < 0) return -1;
  *message = entry.msg_hdr;
  return entry.msg_len;
}

SYNCTREE_INTERPOSE ssize_t recvfrom(int descriptor, void* data, std::size_t size, int flags,
                                    sockaddr* address, socklen_t* address_size) {
  iovec buffer{data, size};
  msghdr message{address, address != nullptr ? *address_size : 0, &buffer, 1};
  const ssize_t result = lab::recvmsg(descriptor, &message, flags);
  if (result >= 0 && address != nullptr) *address_size = message.msg_namelen;
  return result;
}

SYNCTREE_INTERPOSE ssize_t recv(int descriptor, void* data, std::size_t size, int flags) {
  return lab::recvfrom(descriptor, data, size, flags, nullptr, nullptr);
}

SYNCTREE_INTERPOSE ssize_t read(int descriptor, void* data, std::size_t size) {
  if (find_bound_socket(descriptor) != nullptr) return lab::recv(descriptor, data, size, 0);
  return SYNCTREE_HOST(read)(descriptor, data, size);
}

SYNCTREE_INTERPOSE ssize_t write(int descriptor, const void* data, std::size_t size) {
  if (find_bound_socket(descriptor) != nullptr) return lab::send(descriptor, data, size, 0);
  return SYNCTREE_HOST(write)(descriptor, data, size);
}

// Programs built with _FORTIFY_SOURCE call the `_chk` variants.
SYNCTREE_INTERPOSE ssize_t __recvfrom_chk(int descriptor, void* data, std::size_t size,
                                          std::size_t buffer_size, int flags, sockaddr* address,
                                          socklen_t* address_size) {
  return lab::recvfrom(descriptor, data, std::min(size, buffer_size), flags, address, address_size);
}

SYNCTREE_INTERPOSE ssize_t __recv_chk(int descriptor, void* data, std::size_t size,
                                      std::size_t buffer_size, int flags) {
  return lab::recv(descriptor, data, std::min(size, buffer_size), flags);
}

}  // namespace synctree::lab
