#include "daemon/service_manager.hpp"

#include <cstdlib>
#include <cstring>
#include <string_view>

#include "daemon/control/unix_socket.hpp"

namespace synctree {

ServiceNotifier::ServiceNotifier(EventLoop& loop)
    : watchdog_timer_(loop, [this] { send_message("WATCHDOG=1"); }) {
  const char* socket_path = secure_getenv("NOTIFY_SOCKET");
  if (socket_path == nullptr) return;
  socket_path_ = socket_path;
  socket_ = create_unix_socket(SOCK_DGRAM | SOCK_NONBLOCK);
  send_message("READY=1");
  if (const char* timeout_us = secure_getenv("WATCHDOG_USEC")) {
    const std::chrono::microseconds timeout(std::strtoll(timeout_us, nullptr, 10));
    watchdog_timer_.set_period(std::min<std::chrono::microseconds>(timeout / 4, 1min));
  }
}

// The service manager reports lost messages as a timeout.
void ServiceNotifier::send_message(std::string_view message) const {
  sendto(socket_.get(), message.data(), message.size(), 0, UnixAddress(socket_path_).get(),
         UnixAddress::kSize);
}

void require_runtime_directory() {
  const char* const paths = secure_getenv("RUNTIME_DIRECTORY");
  if (paths == nullptr) return;
  const std::string path(paths, std::strcspn(paths, ":"));  // A drop-in file can append paths.
  check_system_call(access(path.c_str(), W_OK), "cannot write to the runtime directory " + path);
}

}  // namespace synctree
