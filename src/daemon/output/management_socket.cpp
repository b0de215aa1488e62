#include "daemon/output/management_socket.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "daemon/control/unix_socket.hpp"
#include "daemon/event_log.hpp"
#include "linux/posix_clock.hpp"
#include "ptp/wire/codec.hpp"

namespace synctree {
namespace {

/// The port state is also polled: the deviation of a steered PHC changes it without an event.
constexpr Duration kPortStatePollInterval = 100ms;

/// `address` holds the bytes of a `sockaddr_un`.
bool has_bound_socket(const std::string& address) {
  const FileDescriptor probe(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const auto* const target = reinterpret_cast<const sockaddr*>(address.data());
  return connect(probe.get(), target, address.size()) == 0 ||
         (errno != ENOENT && errno != ECONNREFUSED);
}

bool is_send_buffer_full(const FileDescriptor& sender) {
  int used_size = 0;
  int capacity = 0;
  socklen_t option_size = sizeof capacity;
  return ioctl(sender.get(), SIOCOUTQ, &used_size) == 0 &&
         getsockopt(sender.get(), SOL_SOCKET, SO_SNDBUF, &capacity, &option_size) == 0 &&
         used_size >= capacity;
}

void log_failure(const std::exception& error) {
  log_event(LogLevel::kWarning, "management_socket_failed", {{"cause", error.what()}});
}

}  // namespace

ManagementSocket::ManagementSocket(EventLoop& loop, const std::string& path, PageFile& page_file,
                                   NodeReader read_node)
    : loop_(loop),
      page_file_(page_file),
      file_(loop, SOCK_DGRAM, path, "management socket", [this] { bind_socket(); }),
      read_node_(std::move(read_node)),
      node_config_(read_node_().config),
      responses_(loop, std::bind_front(&ManagementSocket::send_datagram, this)),
      notification_timer_(loop, [this] { poll_port_state(); }) {
  page_file.import_section(PageSection::kSubscribers, path + ".subscribers");
  subscribers_ = decode_subscribers(page_file.get_section(PageSection::kSubscribers));
  // The watchdog of a process that has just died may still hold the socket.
  const UnixAddress address(path);
  const std::string address_bytes(reinterpret_cast<const char*>(address.get()), UnixAddress::kSize);
  const MonotonicTime deadline = read_monotonic_time() + kLeaseDuration;
  while (!subscribers_.empty() && has_bound_socket(address_bytes) &&
         read_monotonic_time() < deadline)
    std::this_thread::sleep_for(10ms);
  bind_socket();
  notification_timer_.set_period(kPortStatePollInterval);
}

ManagementSocket::~ManagementSocket() {
  notify_subscribers(make_stopped_node());
  loop_.unwatch_descriptor(socket_.get());
}

FileDescriptor ManagementSocket::bind_socket() {
  FileDescriptor previous = std::exchange(socket_, file_.bind_socket());
  watchdog_.reset();
  if (previous.is_open()) loop_.unwatch_descriptor(previous.get());
  loop_.watch_descriptor(socket_.get(), [this] {
    answer_request(socket_);
    replace_full_socket();
  });
  return previous;
}

// The kernel charges each unread datagram to its sender, so a client that does not read can block
// the sends to all others. A second socket cannot send instead: a connected client rejects it.
void ManagementSocket::replace_full_socket() {
  if (!is_send_buffer_full(socket_)) return;
  try {
    const FileDescriptor previous = bind_socket();
    constexpr int kMaxQueuedRequestCount = 512;  // A connected client can add more without end.
    for (int count = 0; count < kMaxQueuedRequestCount && answer_request(previous); ++count) {
    }
  } catch (const std::system_error& error) {
    log_failure(error);
  }
}

bool ManagementSocket::answer_request(const FileDescriptor& receiver) {
  MessageBuffer request;
  sockaddr_un source{};
  socklen_t source_size = sizeof source;
  const ssize_t size = recvfrom(receiver.get(), request.data(), request.size(), 0,
                                reinterpret_cast<sockaddr*>(&source), &source_size);
  if (size < 0) return false;
  const std::string address(reinterpret_cast<const char*>(&source),
                            std::min<std::size_t>(source_size, sizeof source));
  // phc2sys stores the state of a response without acting on it, and then ignores its notification.
  const ManagedNode node = read_node_();
  update_subscribers(node);
  SubscriptionAccess subscription{.try_update = [&](const Subscription& requested) {
    return update_subscription(address, requested);
  }};
  if (const auto entry = subscribers_.find(address); entry != subscribers_.end()) {
    const Subscriber& subscriber = entry->second;
    subscription.current = {subscriber.identity,
                            std::max(subscriber.expiry - read_monotonic_time(), 0ns),
                            subscriber.events};
  }
  responses_.send_responses(
      address, answer_management_request(std::span(request).first(size), node, subscription));
  return true;
}

bool ManagementSocket::update_subscription(const std::string& address,
                                           const Subscription& subscription) {
  if (subscription.duration == 0s) {
    subscribers_.erase(address);
  } else {
    if (subscribers_.size() >= kMaxSubscriberCount && !subscribers_.contains(address)) {
      std::erase_if(subscribers_, [](const auto& entry) { return !has_bound_socket(entry.first); });
      if (subscribers_.size() >= kMaxSubscriberCount) return false;
    }
    if (subscribers_.empty()) notification_timer_.set_period(kPortStatePollInterval);
    // A new subscriber is notified once, because it may hold the state of an earlier process.
    Subscriber& subscriber = subscribers_[address];
    subscriber.identity = subscription.identity;
    subscriber.events = subscription.events;
    subscriber.expiry = subscription.duration == kUnlimitedDuration
                            ? MonotonicTime::max()
                            : read_monotonic_time() + subscription.duration;
  }
  page_file_.store_section(PageSection::kSubscribers, encode_subscribers(subscribers_));
  return true;
}

void ManagementSocket::poll_port_state() {
  update_subscribers(read_node_());
  replace_full_socket();
  if (!subscribers_.empty()) return;
  notification_timer_.cancel();
  watchdog_.reset();
}

void ManagementSocket::update_subscribers(const ManagedNode& node) {
  upstream_port_number_ = node.find_upstream_port();
  port_count_ = node.get_port_count();
  update_watchdog();
  notify_subscribers(node);
}

ManagedNode ManagementSocket::make_stopped_node() const {
  ManagedNode node{node_config_};  // A node without a status has no parent and does not serve.
  for (std::uint16_t number = kUnicastPortNumber + 1; number <= port_count_; ++number)
    node.status.ethernet_ports.push_back({.port_number = number});
  return node;
}

void ManagementSocket::update_watchdog() {
  if (subscribers_.empty()) return;
  const ManagedNode stopped_node = make_stopped_node();
  std::vector<SubscriberWatchdog::Notification> notifications;
  for (const auto& [address, subscriber] : subscribers_) {
    for (std::size_t index = 0; index < kEventDataSets.size(); ++index) {
      if (!subscriber.events[index]) continue;
      const ManagementId data_set = kEventDataSets.at(index);
      // phc2sys follows the upstream port.
      const std::uint16_t port_number =
          is_port_data_set(data_set) ? upstream_port_number_ : kUnicastPortNumber;
      notifications.emplace_back(
          address, encode_notification(stopped_node, data_set, port_number, subscriber.identity));
    }
  }
  if (watchdog_ && watchdog_->set_notifications(notifications)) return;
  // The previous watchdog may have notified another state.
  for (auto& [address, subscriber] : subscribers_) subscriber.notifications = {};
  try {
    std::ignore = watchdog_.emplace(socket_).set_notifications(notifications);
  } catch (const std::system_error& error) {
    log_failure(error);
  }
}

void ManagementSocket::notify_subscribers(const ManagedNode& node) {
  const MonotonicTime now = read_monotonic_time();
  std::erase_if(subscribers_, [now](const auto& entry) { return entry.second.expiry <= now; });
  for (auto& [address, subscriber] : subscribers_) {
    for (std::size_t index = 0; index < kEventDataSets.size(); ++index) {
      if (!subscriber.events[index]) continue;
      const ManagementId data_set = kEventDataSets.at(index);
      const std::uint16_t port_count = is_port_data_set(data_set) ? node.get_port_count() : 1;
      for (std::uint16_t number = 1; number <= port_count; ++number) {
        Datagram payload = encode_notification(node, data_set, number, subscriber.identity);
        Datagram& previous = subscriber.notifications[{data_set, number}];
        if (payload != previous && send_datagram(address, payload)) previous = std::move(payload);
      }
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
