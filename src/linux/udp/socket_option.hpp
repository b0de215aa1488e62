// Socket options and ancillary messages.
#pragma once

#include <linux/filter.h>
#include <sys/socket.h>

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

/// `option` is SO_ATTACH_FILTER or SO_ATTACH_REUSEPORT_CBPF.
void attach_socket_filter(int socket, int option, std::span<const sock_filter> instructions);

/// Without CAP_NET_ADMIN, the kernel limits the sizes to net.core.rmem_max and net.core.wmem_max.
void set_server_buffer_sizes(int socket);

/// Returns whether the sockets have more than one local address or interface.
[[nodiscard]] bool needs_packet_info(const RuntimeConfig& config);

/// Returns SO_TIMESTAMPING flags.
[[nodiscard]] int compute_timestamping_flags(TimestampMode mode);
/// Returns `flags`, changed to return each stamped frame if `needs_frame`.
[[nodiscard]] int select_report_flags(int flags, bool needs_frame);
void set_timestamping_flags(int socket, int flags);
/// Makes the kernel number transmit timestamps from zero again. `flags` are those of `socket`.
void restart_timestamp_counter(int socket, int flags);

/// Appends an ancillary message for sendmsg. `header.msg_control` must have space for it.
template <typename Value>
void append_control_message(msghdr& header, int level, int type, const Value& value) {
  auto* const position = static_cast<unsigned char*>(header.msg_control) + header.msg_controllen;
  const cmsghdr control{CMSG_LEN(sizeof(Value)), level, type};
  std::memcpy(position, &control, sizeof(control));
  std::memcpy(position + CMSG_LEN(0), &value, sizeof(value));
  header.msg_controllen += CMSG_SPACE(sizeof(Value));
}

/// The kernel neither stamps nor numbers the packet of `header`, whose control buffer must have
/// space for a 32-bit value.
inline void suppress_transmit_timestamp(msghdr& header) {
  append_control_message(header, SOL_SOCKET, SO_TIMESTAMPING, std::uint32_t{0});
}

}  // namespace synctree
