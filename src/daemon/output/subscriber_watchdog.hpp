// A child process that notifies the subscribers of the management socket when the daemon cannot.
#pragma once

#include <sys/types.h>
#include <sys/un.h>

#include <array>
#include <cstdint>
#include <span>
#include <string>

#include "util/file_descriptor.hpp"

namespace synctree {

class SubscriberWatchdog {
 public:
  struct Notification {
    Notification() = default;
    /// `destination` holds the bytes of a `sockaddr_un`.
    Notification(const std::string& destination, std::span<const std::uint8_t> message);

    sockaddr_un address{};
    std::size_t address_size = 0;
    std::array<std::uint8_t, 128> payload{};
    std::size_t payload_size = 0;
  };

  /// The child sends from `sender`, because phc2sys directs its requests to the last sender.
  /// Throws std::system_error on failure.
  explicit SubscriberWatchdog(const FileDescriptor& sender);
  SubscriberWatchdog(const SubscriberWatchdog&) = delete;
  SubscriberWatchdog& operator=(const SubscriberWatchdog&) = delete;
  ~SubscriberWatchdog();

  /// The child sends `notifications`, and exits, if this process dies or makes no further call for
  /// `kLeaseDuration`. Returns false if the child has exited.
  [[nodiscard]] bool set_notifications(std::span<const Notification> notifications) const;

 private:
  FileDescriptor channel_;
  pid_t pid_ = 0;
};

}  // namespace synctree
