#include "daemon/management_socket.hpp"

#include "daemon/control/unix_socket.hpp"
#include "linux/posix_clock.hpp"
#include "ptp/management/responder.hpp"
#include "ptp/wire/codec.hpp"

namespace synctree {
namespace {

/// The port state is polled, because the deviation of a steered PHC changes it without an event.
constexpr Duration kPortStatePollInterval = 100ms;
/// A further subscription gets no response.
constexpr std::size_t kMaxSubscriberCount = 64;

}  // namespace

ManagementSocket::ManagementSocket(EventLoop& loop, std::string path, NodeReader read_node)
    : loop_(loop),
      path_(std::move(path)),
      read_node_(std::move(read_node)),
      socket_(bind_unix_socket(SOCK_DGRAM, path_, "cannot create the management socket " + path_)),
      notification_timer_(loop, [this] { notify_subscribers(); }) {
  loop_.watch_descriptor(socket_.get(), [this] { answer_request(); });
}

ManagementSocket::~ManagementSocket() {
  loop_.unwatch_descriptor(socket_.get());
  unlink(path_.c_str());
}

void ManagementSocket::answer_request() {
  MessageBuffer request;
  sockaddr_un source{};
  socklen_t source_size = sizeof source;
  const ssize_t size = recvfrom(socket_.get(), request.data(), request.size(), 0,
                                reinterpret_cast<sockaddr*>(&source), &source_size);
  if (size < 0) return;
  const std::string address(reinterpret_cast<const char*>(&source),
                            std::min<std::size_t>(source_size, sizeof source));
  const ManagedNode node = read_node_();
  const ManagementResponse response =
      answer_management_request(std::span(request).first(size), node);
  if (const auto& subscription = response.subscription) {
    if (subscribers_.size() == kMaxSubscriberCount && !subscribers_.contains(address)) return;
    if (subscribers_.empty()) notification_timer_.set_period(kPortStatePollInterval);
    // A new subscriber is notified once, because it may hold the state of an earlier process.
    Subscriber& subscriber = subscribers_[address];
    subscriber.identity = subscription->identity;
    subscriber.expiry = read_monotonic_time() + subscription->duration;
  }
  if (!response.payload.empty()) send_datagram(address, response.payload);
}

void ManagementSocket::notify_subscribers() {
  const MonotonicTime now = read_monotonic_time();
  std::erase_if(subscribers_, [now](const auto& entry) { return entry.second.expiry <= now; });
  if (subscribers_.empty()) return notification_timer_.cancel();
  const ManagedNode node = read_node_();
  const PortState state = node.get_port_state();
  for (auto& [address, subscriber] : subscribers_) {
    if (subscriber.notified_state != state &&
        send_datagram(address, encode_port_notification(node, subscriber.identity))) {
      subscriber.notified_state = state;
    }
  }
}

// The socket does not block, so a client that has exited, or does not read, loses the datagram.
bool ManagementSocket::send_datagram(const std::string& address,
                                     std::span<const std::uint8_t> payload) {
  return sendto(socket_.get(), payload.data(), payload.size(), MSG_NOSIGNAL,
                reinterpret_cast<const sockaddr*>(address.data()), address.size()) >= 0;
}

}  // namespace synctree
