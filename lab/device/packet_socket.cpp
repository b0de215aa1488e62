// The parts of `SimulatedSocket` that only a packet socket has. Its frames always travel in
// bundles.
#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <net/if_arp.h>

#include <cstring>

#include "lab/device/address_translation.hpp"
#include "lab/device/host_calls.hpp"
#include "lab/device/simulated_socket.hpp"
#include "lab/device/socket_filter.hpp"

namespace synctree::lab {
namespace {

std::optional<sockaddr_ll> read_link_address(const void* address, socklen_t size) {
  sockaddr_ll result{};
  if (address != nullptr && size >= sizeof result) std::memcpy(&result, address, sizeof result);
  if (result.sll_family != AF_PACKET) return std::nullopt;
  return result;
}

sockaddr_ll describe_source(NodeIndex peer, std::span<const std::uint8_t> frame) {
  ether_header header{};
  std::memcpy(&header, frame.data(), sizeof header);
  sockaddr_ll address{.sll_family = AF_PACKET,
                      .sll_protocol = header.ether_type,
                      .sll_ifindex = to_link_interface_index(peer),
                      .sll_hatype = ARPHRD_ETHER,
                      .sll_pkttype = PACKET_HOST,
                      .sll_halen = ETH_ALEN};
  if ((header.ether_dhost[0] & 1U) != 0) address.sll_pkttype = PACKET_MULTICAST;
  std::ranges::copy(header.ether_shost, address.sll_addr);
  return address;
}

}  // namespace

SimulatedSocket::SimulatedSocket(int descriptor, int type, std::uint16_t protocol)
    : descriptor_(descriptor),
      ethernet_(std::make_unique<EthernetOptions>(
          EthernetOptions{type == SOCK_DGRAM ? ETH_HLEN : 0U, protocol})) {}

int SimulatedSocket::attach_filter(const sock_fprog& program) {
  const std::span<const sock_filter> instructions(program.filter, program.len);
  if (!is_supported_filter(instructions)) return fail_with_errno(EINVAL);
  const std::scoped_lock lock(mutex_);
  ethernet_->filter.assign(instructions.begin(), instructions.end());
  return 0;
}

int SimulatedSocket::bind_to_interface(const void* address, socklen_t size, bool sets_protocol) {
  const std::optional<sockaddr_ll> link_address = read_link_address(address, size);
  if (!link_address || is_bound()) return fail_with_errno(EINVAL);
  SimulatedNode* node = get_device().get_primary_node();
  const auto peer = static_cast<NodeIndex>(link_address->sll_ifindex - to_link_interface_index(0));
  if (node == nullptr || !node->port.find_link(peer)) return fail_with_errno(ENODEV);
  if (sets_protocol && link_address->sll_protocol != 0)
    ethernet_->protocol = link_address->sll_protocol;
  link_peer_ = peer;
  local_address_ = make_node_address(node->index, htons(kFramePort));
  bind_time_ = get_device().read_true_time();
  if (join_bundle_socket(node->index) < 0) return -1;
  node_ = node;
  return 0;
}

int SimulatedSocket::send_frames(std::span<mmsghdr> messages) {
  int sent_count = 0;
  for (mmsghdr& message : messages) {
    if (send_frame(message) < 0) break;
    ++sent_count;
  }
  if (sent_count == 0) return -1;
  bundle_socket_.load()->send_packets();
  return sent_count;
}

int SimulatedSocket::send_frame(mmsghdr& message) {
  Datagram& frame = get_datagram_buffers().front();
  frame.size = ethernet_->hidden_header_size;
  const auto destination = read_link_address(message.msg_hdr.msg_name, message.msg_hdr.msg_namelen);
  if (destination && destination->sll_ifindex != to_link_interface_index(link_peer_.value())) {
    return fail_with_errno(ENXIO);
  }
  if (frame.size > 0) {
    if (!destination) return fail_with_errno(EINVAL);
    ether_header header{.ether_type = destination->sll_protocol};
    std::copy_n(destination->sll_addr, ETH_ALEN, header.ether_dhost);
    std::ranges::copy(to_mac_address(node_->index), header.ether_shost);
    std::memcpy(frame.bytes.data(), &header, sizeof header);
  }
  if (!append_payload(message.msg_hdr, frame)) return fail_with_errno(EMSGSIZE);
  if (frame.size < ETH_HLEN) return fail_with_errno(EINVAL);
  message.msg_len = frame.size - ethernet_->hidden_header_size;
  while (frame.size < ETH_ZLEN) frame.bytes[frame.size++] = 0;
  frame.address = make_node_address(link_peer_.value(), htons(kFramePort));
  frame.timestamping_flags = select_timestamping_flags(message.msg_hdr);
  bundle_packet(frame, frame.address);
  return 0;
}

bool SimulatedSocket::accepts_frame(std::span<const std::uint8_t> frame) const {
  if (frame.size() < ETH_ZLEN) return false;
  const sockaddr_ll source = describe_source(link_peer_.value(), frame);
  return (ethernet_->protocol == htons(ETH_P_ALL) || ethernet_->protocol == source.sll_protocol) &&
         passes_filter(ethernet_->filter, frame.subspan(ethernet_->hidden_header_size), source);
}

void SimulatedSocket::write_link_address(MessageWriter& writer,
                                         std::span<const std::uint8_t> frame) const {
  writer.write_address(describe_source(link_peer_.value(), frame));
}

}  // namespace synctree::lab
