#include "linux/udp/port_sockets.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <fstream>

#include "core/text_format.hpp"
#include "linux/udp/socket_address.hpp"
#include "linux/udp/socket_option.hpp"

namespace synctree {
namespace {

constexpr Duration kSysctlReadInterval = 1s;

/// With net.core.tstamp_allow_data = 0, an unprivileged socket that requests frames gets no
/// transmit timestamp at all.
bool read_frame_report_permission() {
  return std::ifstream("/proc/sys/net/core/tstamp_allow_data").get() != '0';
}

FileDescriptor create_socket(const RuntimeConfig& config, Role role, int dscp) {
  const int family = get_address_family(config.bind_endpoint.address);
  FileDescriptor socket(check_system_call(
      ::socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
      family == AF_INET ? "cannot create an IPv4 socket" : "cannot create an IPv6 socket"));
  const int traffic_class = dscp << 2;
  set_socket_option(socket.get(), SOL_IP, IP_TOS, traffic_class, "IP_TOS");
  if (family == AF_INET6) {
    set_socket_option(socket.get(), SOL_IPV6, IPV6_V6ONLY, 0, "IPV6_V6ONLY");
    set_socket_option(socket.get(), SOL_IPV6, IPV6_TCLASS, traffic_class, "IPV6_TCLASS");
  }
  if (role != Role::kRadio) set_server_buffer_sizes(socket.get());
  if (needs_packet_info(config)) {
    set_socket_option(socket.get(), family == AF_INET ? SOL_IP : SOL_IPV6,
                      family == AF_INET ? IP_PKTINFO : IPV6_RECVPKTINFO, 1, "PKTINFO");
  }
  // With several interfaces, `LocalAddressTable` restricts the traffic to them.
  if (const std::string& name = config.interface_name;
      !name.empty() && config.extra_interface_names.empty()) {
    const auto description = fmt::format("cannot bind to interface '{}'", name);
    check_system_call(
        ::setsockopt(socket.get(), SOL_SOCKET, SO_BINDTODEVICE, name.c_str(), name.size() + 1),
        description);
  }
  return socket;
}

void bind_socket(const FileDescriptor& socket, const RuntimeConfig& config, Channel channel,
                 std::uint32_t worker_index) {
  const IpAddress& ip_address = config.bind_endpoint.address;
  const auto address =
      SocketAddress::create(get_address_family(ip_address), config.bind_endpoint, channel);
  const auto description =
      fmt::format("cannot bind UDP port {} on {}", address.get_port(), format_address(ip_address));
  // Worker 0 binds before it allows sharing, so a second daemon fails instead of joining the group.
  if (worker_index > 0)
    set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, 1, "SO_REUSEPORT");
  check_system_call(::bind(socket.get(), &address.generic, address.get_size()), description);
  if (config.worker_count > 1)
    set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEPORT, 1, "SO_REUSEPORT");
}

}  // namespace

PortSockets::PortSockets(const RuntimeConfig& config, Role role, std::uint32_t worker_index)
    : event_socket_(create_socket(config, role, config.event_dscp)),
      general_socket_(create_socket(config, role, config.general_dscp)),
      timestamping_flags_(compute_timestamping_flags(config.timestamp_mode)) {
  set_timestamping_flags(event_socket_.get(), timestamping_flags_);
  // For packets that it may not fragment, the kernel skips its shared IP ID counters.
  set_socket_option(event_socket_.get(), SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE,
                    "IP_MTU_DISCOVER");
  set_general_fragmentation(false);
  bind_socket(event_socket_, config, Channel::kEvent, worker_index);
  bind_socket(general_socket_, config, Channel::kGeneral, worker_index);
}

void PortSockets::restart_timestamp_counter() {
  synctree::restart_timestamp_counter(event_socket_.get(),
                                      select_report_flags(timestamping_flags_, has_frame_reports_));
}

void PortSockets::set_frame_reports(bool is_needed, MonotonicTime now) {
  if (is_needed && now >= next_sysctl_read_time_) {
    allows_frame_reports_ = read_frame_report_permission();
    next_sysctl_read_time_ = now + kSysctlReadInterval;
  }
  const bool is_enabled = is_needed && allows_frame_reports_;
  if (std::exchange(has_frame_reports_, is_enabled) != is_enabled)
    set_timestamping_flags(event_socket_.get(),
                           select_report_flags(timestamping_flags_, is_enabled));
}

void PortSockets::set_general_fragmentation(bool is_allowed) {
  set_socket_option(general_socket_.get(), SOL_IP, IP_MTU_DISCOVER,
                    is_allowed ? IP_PMTUDISC_WANT : IP_PMTUDISC_DO, "IP_MTU_DISCOVER");
}

void PortSockets::attach_steering_program(const std::vector<sock_filter>& instructions) {
  for (const FileDescriptor* socket : {&event_socket_, &general_socket_}) {
    attach_socket_filter(socket->get(), SO_ATTACH_REUSEPORT_CBPF, instructions);
  }
}

}  // namespace synctree
