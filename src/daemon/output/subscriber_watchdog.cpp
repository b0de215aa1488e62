#include "daemon/output/subscriber_watchdog.hpp"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "daemon/output/subscriber_table.hpp"
#include "ptp/wire/source_status.hpp"

namespace synctree {
namespace {

/// The parent has other threads, so this makes only async-signal-safe calls.
[[noreturn]] void run_child(int channel, int sender) {
  prctl(PR_SET_NAME, "synctree-notify");
  // The next daemon needs the locks and the ports.
  const auto [low, high] = std::minmax(channel, sender);
  if (low > 0) close_range(0, low - 1, 0);
  close_range(low + 1, high - 1, 0);
  close_range(high + 1, ~0U, 0);

  std::array<SubscriberWatchdog::Notification, kMaxSubscriberCount * kEventDataSets.size()>
      notifications;
  std::size_t count = 0;
  pollfd request{.fd = channel, .events = POLLIN};
  while (poll(&request, 1, kLeaseDuration / 1ms) > 0) {
    const ssize_t size = recv(channel, notifications.data(), sizeof notifications, 0);
    if (size <= 0) break;
    count = size / sizeof notifications[0];
  }
  for (const auto& item : std::span(notifications).first(count)) {
    sendto(sender, item.payload.data(), item.payload_size, MSG_NOSIGNAL,
           reinterpret_cast<const sockaddr*>(&item.address), item.address_size);
  }
  _exit(0);
}

}  // namespace

SubscriberWatchdog::Notification::Notification(const std::string& destination,
                                               std::span<const std::uint8_t> message)
    : address_size(destination.copy(reinterpret_cast<char*>(&address), sizeof address)),
      payload_size(std::min(message.size(), payload.size())) {
  std::copy_n(message.begin(), payload_size, payload.begin());
}

SubscriberWatchdog::SubscriberWatchdog(const FileDescriptor& sender) {
  std::array<int, 2> descriptors{};
  check_system_call(
      socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, descriptors.data()),
      "socketpair");
  channel_ = FileDescriptor(descriptors[0]);
  const FileDescriptor child_channel(descriptors[1]);
  pid_ = check_system_call(fork(), "cannot start the subscriber watchdog");
  if (pid_ == 0) run_child(child_channel.get(), sender.get());
}

SubscriberWatchdog::~SubscriberWatchdog() {
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

bool SubscriberWatchdog::set_notifications(std::span<const Notification> notifications) const {
  return send(channel_.get(), notifications.data(), notifications.size_bytes(), MSG_NOSIGNAL) >=
             0 ||
         errno == EAGAIN;
}

}  // namespace synctree
