// The readiness and watchdog protocol of systemd, sd_notify(3). libsystemd is not linked for two
// datagrams, because its dependencies would add to every radio's memory.
#pragma once

#include <string>

#include "linux/loop/event_loop.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

/// Ends a pending `systemctl start`, and then resets the watchdog for as long as `loop` runs. Does
/// nothing unless NOTIFY_SOCKET is set.
class ServiceNotifier {
 public:
  explicit ServiceNotifier(EventLoop& loop);

 private:
  void send_message(std::string_view message) const;

  std::string socket_path_;
  FileDescriptor socket_;
  Timer watchdog_timer_;
};

/// Throws std::system_error if the unit's RuntimeDirectory was deleted. Only systemd can create it,
/// and make it writable in the unit's mount namespace, which takes a restart.
void require_runtime_directory();

}  // namespace synctree
