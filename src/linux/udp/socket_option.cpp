#include "linux/udp/socket_option.hpp"

#include <linux/net_tstamp.h>

#include "linux/udp/socket_address.hpp"

namespace synctree {
namespace {

// The kernel doubles these sizes and charges about 1 KiB a packet. Transmit timestamps share the
// receive buffer, and packets that wait for address resolution occupy the send buffer.
constexpr int kServerReceiveBufferSize = 8 << 20;
constexpr int kServerSendBufferSize = 32 << 20;

void set_buffer_size(int socket, int privileged_option, int option, int size) {
  if (::setsockopt(socket, SOL_SOCKET, privileged_option, &size, sizeof(size)) == 0) return;
  set_socket_option(socket, SOL_SOCKET, option, size, "cannot set the socket buffer size");
}

}  // namespace

void attach_socket_filter(int socket, int option, std::span<const sock_filter> instructions) {
  const sock_fprog program{static_cast<std::uint16_t>(instructions.size()),
                           const_cast<sock_filter*>(instructions.data())};
  set_socket_option(socket, SOL_SOCKET, option, program, "cannot attach a classic BPF program");
}

void set_server_buffer_sizes(int socket) {
  set_buffer_size(socket, SO_RCVBUFFORCE, SO_RCVBUF, kServerReceiveBufferSize);
  set_buffer_size(socket, SO_SNDBUFFORCE, SO_SNDBUF, kServerSendBufferSize);
}

bool needs_packet_info(const RuntimeConfig& config) {
  const IpAddress& address = config.bind_endpoint.address;
  return address == IpAddress{} || address == kIpv4AnyAddress ||
         !config.extra_interface_names.empty();
}

int compute_timestamping_flags(TimestampMode mode) {
  // Before Linux 6.1.72, only a packet with TX_SOFTWARE gets an OPT_ID. The flag also reports each
  // packet for which the driver has no timestamp slot.
  constexpr int kHardwareFlags = SOF_TIMESTAMPING_TX_SOFTWARE | SOF_TIMESTAMPING_TX_HARDWARE |
                                 SOF_TIMESTAMPING_RX_HARDWARE | SOF_TIMESTAMPING_RAW_HARDWARE;
  constexpr int kSoftwareFlags =
      SOF_TIMESTAMPING_TX_SOFTWARE | SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE;
  return (mode == TimestampMode::kHardware ? kHardwareFlags : kSoftwareFlags) |
         SOF_TIMESTAMPING_OPT_ID | SOF_TIMESTAMPING_OPT_TSONLY;
}

int select_report_flags(int flags, bool needs_frame) {
  return needs_frame ? flags & ~SOF_TIMESTAMPING_OPT_TSONLY : flags;
}

void set_timestamping_flags(int socket, int flags) {
  set_socket_option(socket, SOL_SOCKET, SO_TIMESTAMPING, flags, "SO_TIMESTAMPING");
}

void restart_timestamp_counter(int socket, int flags) {
  set_timestamping_flags(socket, flags & ~SOF_TIMESTAMPING_OPT_ID);
  set_timestamping_flags(socket, flags);
}

}  // namespace synctree
