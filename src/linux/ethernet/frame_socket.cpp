#include "linux/ethernet/frame_socket.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/net_tstamp.h>
#include <net/if.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "linux/network_interface.hpp"
#include "linux/udp/socket_option.hpp"
#include "ptp/wire/codec.hpp"

namespace synctree {
namespace {

MacAddress get_ethernet_address(const std::string& interface_name) {
  const auto address = find_ethernet_address(interface_name);
  if (!address) {
    throw std::runtime_error(
        fmt::format("ethernet_port needs an Ethernet interface, but '{}' is not", interface_name));
  }
  return *address;
}

/// The socket receives nothing until it is bound to a protocol.
FileDescriptor create_socket(const std::string& interface_name, int timestamping_flags) {
  const int descriptor = ::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (const int error_number = errno; descriptor < 0) {
    throw fmt::system_error(error_number, "cannot open ethernet_port '{}'{}", interface_name,
                            error_number == EPERM ? " (needs CAP_NET_RAW)" : "");
  }
  FileDescriptor socket(descriptor);
  set_timestamping_flags(descriptor, timestamping_flags);
  return socket;
}

sockaddr_ll make_link_address(std::uint32_t interface_index) {
  return {.sll_family = AF_PACKET,
          .sll_protocol = htons(kPtpEtherType),
          .sll_ifindex = static_cast<int>(interface_index)};
}

/// The profile discards tagged frames. The kernel has removed the tag, and has marked the frame as
/// that of another host or moved it to a VLAN interface.
void reject_foreign_frames(int socket, std::uint32_t interface_index) {
  constexpr auto kAncillaryOffset = static_cast<std::uint32_t>(SKF_AD_OFF);
  const std::array<sock_filter, 6> program{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kAncillaryOffset + SKF_AD_PKTTYPE),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_OTHERHOST, 3, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kAncillaryOffset + SKF_AD_IFINDEX),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, interface_index, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, ETH_FRAME_LEN),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  attach_socket_filter(socket, SO_ATTACH_FILTER, program);
}

}  // namespace

FrameSocket::FrameSocket(const std::string& interface_name, TimestampMode timestamp_mode)
    : interface_index_(find_interface_index(interface_name)),
      address_(get_ethernet_address(interface_name)) {
  const int flags =
      timestamp_mode == TimestampMode::kHardware
          ? SOF_TIMESTAMPING_TX_HARDWARE | SOF_TIMESTAMPING_RX_HARDWARE |
                SOF_TIMESTAMPING_RAW_HARDWARE
          : SOF_TIMESTAMPING_TX_SOFTWARE | SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE;
  transmit_socket_ = create_socket(interface_name, flags);
  receive_socket_ = create_socket(interface_name, flags);
  reject_foreign_frames(receive_socket_.get(), interface_index_);
  const sockaddr_ll local = make_link_address(interface_index_);
  const auto description = fmt::format("cannot bind ethernet_port '{}'", interface_name);
  check_system_call(
      ::bind(receive_socket_.get(), reinterpret_cast<const sockaddr*>(&local), sizeof(local)),
      description);
  for (const MacAddress& group : {kNonForwardableAddress, kForwardableAddress}) {
    packet_mreq membership{local.sll_ifindex, PACKET_MR_MULTICAST, ETH_ALEN};
    std::ranges::copy(group, std::begin(membership.mr_address));
    set_socket_option(receive_socket_.get(), SOL_PACKET, PACKET_ADD_MEMBERSHIP, membership,
                      description);
  }
}

bool FrameSocket::send_frame(const MacAddress& destination, std::span<const std::uint8_t> payload,
                             bool requests_timestamp) {
  std::array<std::uint8_t, kEthernetHeaderSize + kMaxMessageSize> frame;
  auto* const type =
      std::ranges::copy(address_, std::ranges::copy(destination, frame.begin()).out).out;
  boost::endian::store_big_u16(type, kPtpEtherType);
  std::ranges::copy(payload, &frame[kEthernetHeaderSize]);

  iovec vector{frame.data(), kEthernetHeaderSize + payload.size()};
  sockaddr_ll link_address = make_link_address(interface_index_);
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(std::uint32_t))> control{};
  msghdr header{.msg_name = &link_address,
                .msg_namelen = sizeof(link_address),
                .msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data()};
  if (!requests_timestamp) suppress_transmit_timestamp(header);
  return ::sendmsg(transmit_socket_.get(), &header, MSG_DONTWAIT) >= 0;
}

bool FrameSocket::is_current(const std::string& interface_name) const {
  return ::if_nametoindex(interface_name.c_str()) == interface_index_ &&
         find_ethernet_address(interface_name) == address_;
}

}  // namespace synctree
