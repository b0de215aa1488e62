#include "daemon/service_manager.hpp"

#include <cstdlib>
#include <string_view>

#include "daemon/control/unix_socket.hpp"

namespace synctree {

void notify_service_manager() {
  constexpr std::string_view kMessage = "READY=1";
  const char* socket_path = secure_getenv("NOTIFY_SOCKET");
  if (socket_path == nullptr) return;
  // After a failure, the service manager reports a start timeout.
  sendto(create_unix_socket(SOCK_DGRAM).get(), kMessage.data(), kMessage.size(), 0,
         UnixAddress(socket_path).get(), UnixAddress::kSize);
}

}  // namespace synctree
