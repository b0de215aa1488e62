// Socket options and ancillary messages.
#pragma once

#include <sys/socket.h>

#include <array>
#include <cstring>

#include "linux/runtime_config.hpp"
#include "util/file_descriptor.hpp"

namespace synctree {

/// Throws std::system_error with `description` on failure.
template <typename Value>
void set_socket_option(int socket, int level, int option, const Value& value,
                       std::string_view description) {
  check_system_call(::setsockopt(socket, level, option, &value, sizeof(value)), description);
}

/// Without CAP_NET_ADMIN, the kernel limits the sizes to net.core.rmem_max and net.core.wmem_max.
void set_server_buffer_sizes(int socket);

/// Returns SO_TIMESTAMPING flags. With `returns_frame`, a transmit timestamp comes with its packet.
[[nodiscard]] int compute_timestamping_flags(TimestampMode mode, bool returns_frame);
void set_timestamping_flags(int socket, int flags);
/// Makes the kernel number transmit timestamps from zero again. `flags` are those of `socket`.
void restart_timestamp_counter(int socket, int flags);

/// One ancillary message for sendmsg.
template <typename Value>
class ControlMessage {
 public:
  ControlMessage() = default;
  ControlMessage(int level, int type, const Value& value) {
    const cmsghdr header{CMSG_LEN(sizeof(Value)), level, type};
    std::memcpy(bytes_.data(), &header, sizeof(header));
    std::memcpy(&bytes_[CMSG_LEN(0)], &value, sizeof(value));
  }

  void attach_to(msghdr& header) {
    header.msg_control = bytes_.data();
    header.msg_controllen = bytes_.size();
  }

 private:
  alignas(cmsghdr) std::array<unsigned char, CMSG_SPACE(sizeof(Value))> bytes_{};
};

}  // namespace synctree
