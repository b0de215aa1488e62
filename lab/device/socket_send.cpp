// The transmit path of `SimulatedSocket`.
#include <linux/net_tstamp.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

#include <cstring>
#include <utility>

#include "lab/device/address_translation.hpp"
#include "lab/device/host_calls.hpp"
#include "lab/device/simulated_socket.hpp"

namespace synctree::lab {
namespace {

/// The time that the kernel may take for each datagram of a batch. All egress times are read before
/// the system call, so a batch ends before the time in the kernel could exceed a link's floor.
constexpr Duration kKernelTimePerDatagram = 8us;

template <typename Value>
std::optional<Value> find_control_value(msghdr& message, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    Value value{};
    std::memcpy(&value, CMSG_DATA(control), sizeof value);
    return value;
  }
  return std::nullopt;
}

/// Returns the Ethernet frame that the error queue returns with a transmit timestamp.
std::vector<std::uint8_t> build_frame(const sockaddr_in& source, const sockaddr_in& destination,
                                      std::span<const std::uint8_t> payload) {
  const ether_header ethernet{.ether_type = htons(ETHERTYPE_IP)};
  iphdr ip_header{.tot_len = htons(sizeof(iphdr) + sizeof(udphdr) + payload.size()),
                  .ttl = IPDEFTTL,
                  .protocol = IPPROTO_UDP,
                  .saddr = source.sin_addr.s_addr,
                  .daddr = destination.sin_addr.s_addr};
  ip_header.version = IPVERSION;
  ip_header.ihl = sizeof(iphdr) / sizeof(std::uint32_t);
  udphdr udp_header{};
  udp_header.source = source.sin_port;
  udp_header.dest = destination.sin_port;
  udp_header.len = htons(sizeof(udphdr) + payload.size());

  std::vector<std::uint8_t> frame(sizeof ethernet + ntohs(ip_header.tot_len));
  void* position = ::mempcpy(frame.data(), &ethernet, sizeof ethernet);
  position = ::mempcpy(position, &ip_header, sizeof ip_header);
  position = ::mempcpy(position, &udp_header, sizeof udp_header);
  std::ranges::copy(payload, static_cast<std::uint8_t*>(position));
  return frame;
}

}  // namespace

bool SimulatedSocket::append_payload(const msghdr& message, Datagram& datagram) {
  for (const iovec& buffer : std::span(message.msg_iov, message.msg_iovlen)) {
    if (buffer.iov_len > kMaxPayloadSize - datagram.size) return false;
    std::copy_n(static_cast<const std::uint8_t*>(buffer.iov_base), buffer.iov_len,
                &datagram.bytes[datagram.size]);
    datagram.size += buffer.iov_len;
  }
  return true;
}

unsigned SimulatedSocket::select_timestamping_flags(msghdr& message) const {
  return find_control_value<unsigned>(message, SOL_SOCKET, SO_TIMESTAMPING)
      .value_or(timestamping_flags_);
}

int SimulatedSocket::send_messages(std::span<mmsghdr> messages) {
  const std::scoped_lock lock(mutex_);
  if (ethernet_) return send_frames(messages);
  // The process has one writer, and this socket must not send the bundles of another.
  if (!uses_bundle_socket_ && bundle_socket_ != nullptr) bundle_socket_.load()->send_packets();
  const std::span<Datagram> buffers = get_datagram_buffers();
  std::size_t batch_size = 0;
  const auto flush_batch = [&] { send_batch(buffers.first(std::exchange(batch_size, 0))); };
  const auto get_floor = [&](std::optional<std::uint32_t> link_index) {
    return link_index ? node_->port.get_floor(*link_index) : Duration{};
  };
  int sent_count = 0;
  int error_number = 0;
  for (mmsghdr& message : messages) {
    const std::optional<sockaddr_in> destination = find_destination(message.msg_hdr);
    if (!destination) {
      error_number = EDESTADDRREQ;
      break;
    }
    if (find_control_value<std::uint16_t>(message.msg_hdr, SOL_UDP, UDP_SEGMENT)) {
      error_number = EIO;  // As on a device that cannot segment.
      break;
    }
    const NodeIndex peer = to_node_index(*destination);
    const std::optional<std::uint32_t> link_index = node_->port.find_link(peer);
    const bool is_bundled =
        link_index && (uses_bundle_socket_ ||
                       requires_bundles(get_device().get_state(), peer, destination->sin_port));
    // Transmit timestamps are numbered in the order of the messages.
    if (batch_size > 0 &&
        (is_bundled || batch_size == kMaxBatchSize ||
         std::cmp_greater_equal(batch_size, get_floor(link_index) / kKernelTimePerDatagram))) {
      flush_batch();
    }

    Datagram& datagram = buffers[batch_size];
    datagram.size = 0;
    if (!append_payload(message.msg_hdr, datagram)) {
      error_number = EMSGSIZE;
      break;
    }
    datagram.address = to_host_address(*destination);
    datagram.timestamping_flags = select_timestamping_flags(message.msg_hdr);
    message.msg_len = datagram.size;
    ++sent_count;
    if (is_bundled) {
      bundle_packet(datagram, *destination);
    } else if (link_index) {
      ++batch_size;
    } else {
      datagram.egress_time = get_device().read_true_time();
      queue_transmit_timestamp(datagram);
    }
  }
  flush_batch();
  if (!uses_bundle_socket_) get_bundle_writer().send_bundles(descriptor_);
  return sent_count == 0 && error_number != 0 ? fail_with_errno(error_number) : sent_count;
}

std::optional<sockaddr_in> SimulatedSocket::find_destination(const msghdr& message) const {
  if (message.msg_name == nullptr) return connected_peer_;
  return read_ipv4_address(message.msg_name, message.msg_namelen);
}

void SimulatedSocket::send_batch(std::span<Datagram> datagrams) {
  if (datagrams.empty()) return;
  // Recorded first, because a crash may end the process at any instruction.
  for (const Datagram& datagram : datagrams) {
    node_->port.record_sent_packet(to_node_index(datagram.address), datagram.get_payload());
  }
  send_datagrams(descriptor_, datagrams);
  for (const Datagram& datagram : datagrams) queue_transmit_timestamp(datagram);
}

void SimulatedSocket::bundle_packet(Datagram& datagram, const sockaddr_in& destination) {
  const std::span message = get_message(datagram.get_payload());
  node_->port.record_sent_packet(to_node_index(destination), message);
  datagram.egress_time = get_device().read_true_time();
  if (ethernet_) node_->port.record_sent_frame(link_peer_.value(), datagram.egress_time, message);
  const PacketHeader header{datagram.egress_time,       node_->index,
                            to_node_index(destination), local_address_.sin_port,
                            destination.sin_port,       static_cast<std::uint32_t>(datagram.size)};
  if (uses_bundle_socket_) {
    bundle_socket_.load()->queue_packet(header, datagram.get_payload());
  } else {
    get_bundle_writer().add_packet(descriptor_, header, datagram.get_payload());
  }
  queue_transmit_timestamp(datagram);
}

void SimulatedSocket::queue_transmit_timestamp(const Datagram& datagram) {
  constexpr unsigned kTransmitFlags = SOF_TIMESTAMPING_TX_HARDWARE | SOF_TIMESTAMPING_TX_SOFTWARE;
  if ((datagram.timestamping_flags & kTransmitFlags) == 0) return;
  const NicProfile& nic = get_device().get_nic();
  const unsigned flags = datagram.timestamping_flags & kTransmitFlags;
  const bool has_id =
      has_timestamping(SOF_TIMESTAMPING_OPT_ID) &&
      (nic.numbers_hardware_timestamps || (flags & SOF_TIMESTAMPING_TX_SOFTWARE) != 0);
  const std::uint32_t packet_id = has_id ? next_packet_id_++ : 0;
  if (datagram.egress_time == kNever || !node_->clocks.has_carrier(datagram.egress_time)) return;
  const auto queue_report = [&](ScenarioTime ready_time, unsigned report_flags) {
    if (timestamps_.is_full()) return;
    HeldTimestamp timestamp{ready_time, datagram.egress_time, packet_id, report_flags};
    if (!has_timestamping(SOF_TIMESTAMPING_OPT_TSONLY)) {
      timestamp.frame =
          ethernet_ ? std::vector(datagram.bytes.data(), datagram.bytes.data() + datagram.size)
                    : build_frame(local_address_, to_program_address(datagram.address),
                                  datagram.get_payload());
    }
    timestamps_.push_item(std::move(timestamp));
  };
  const TimestampOutcome outcome = node_->port.request_transmit_timestamp(
      datagram.egress_time, get_message(datagram.get_payload()));
  const bool requests_both =
      flags == kTransmitFlags && !has_timestamping(SOF_TIMESTAMPING_OPT_TX_SWHW);
  // The kernel omits the software timestamp of a packet that the driver has claimed.
  if (requests_both && (!outcome.has_slot || nic.reports_both_timestamps)) {
    queue_report(datagram.egress_time, SOF_TIMESTAMPING_TX_SOFTWARE);
  }
  if (outcome.ready_time) queue_report(*outcome.ready_time, flags);
}

}  // namespace synctree::lab
