#include "linux/udp/frame_sender.hpp"

#include <linux/net_tstamp.h>
#include <netinet/udp.h>

#include "core/prefetch.hpp"
#include "linux/network_interface.hpp"

namespace synctree {
namespace {

constexpr std::uint8_t kChecksumOffloadFlag = 1;  // VIRTIO_NET_HDR_F_NEEDS_CSUM
constexpr std::uint8_t kUdpSegmentation = 5;      // VIRTIO_NET_HDR_GSO_UDP_L4, since Linux 6.2
constexpr Duration kRetryInterval = 1s;
// Holds an event message, and fits any path MTU. A longer message takes the UDP socket.
constexpr unsigned kSlotSize = 512;
// A slot is in use until the NIC has sent its frame. While none is free, messages go by UDP.
constexpr unsigned kSlotCount = 256;

/// The kernel's virtio_net_hdr, whose header file is not valid C++.
struct OffloadHeader {
  std::uint8_t flags;
  std::uint8_t segmentation_type;
  std::uint16_t copied_size;  ///< The kernel sends the rest of the frame from the ring's pages.
  std::uint16_t segment_size;
  std::uint16_t checksum_start;
  std::uint16_t checksum_offset;
};

constexpr std::size_t kDataOffset = TPACKET2_HDRLEN - sizeof(sockaddr_ll);
constexpr std::size_t kSlotOverhead = kDataOffset + sizeof(OffloadHeader) + FrameHeader::kMaxSize;

/// Returns the size of the data in `slot`, or 0 if `segments` are too long.
std::size_t write_frame(std::span<std::uint8_t> slot, const FrameHeader& header,
                        std::span<const iovec> segments) {
  std::size_t payload_size = 0;
  for (const iovec& segment : segments) payload_size += segment.iov_len;
  if (kSlotOverhead + payload_size > slot.size()) return 0;
  ByteWriter writer(slot.subspan(kDataOffset + sizeof(OffloadHeader)));
  write_frame_header(writer, header, payload_size);
  const std::size_t header_size = writer.get_written_bytes().size();
  for (const iovec& segment : segments) {
    writer.write_bytes({static_cast<const std::uint8_t*>(segment.iov_base), segment.iov_len});
  }
  OffloadHeader offload{.flags = kChecksumOffloadFlag,
                        .copied_size = static_cast<std::uint16_t>(header_size + payload_size),
                        .checksum_start = static_cast<std::uint16_t>(header_size - sizeof(udphdr)),
                        .checksum_offset = offsetof(udphdr, check)};
  if (segments.size() > 1) {
    offload.segmentation_type = kUdpSegmentation;
    offload.segment_size = static_cast<std::uint16_t>(segments[0].iov_len);
  }
  std::memcpy(&slot[kDataOffset], &offload, sizeof(offload));
  return sizeof(offload) + offload.copied_size;
}

FileDescriptor create_transmit_socket() {
  FileDescriptor descriptor = create_packet_socket();
  set_socket_option(descriptor.get(), SOL_PACKET, PACKET_VNET_HDR, 1, "PACKET_VNET_HDR");
  set_server_buffer_sizes(descriptor.get());
  return descriptor;
}

}  // namespace

FrameSender::PacketSocket::PacketSocket(const RuntimeConfig& config, Channel channel)
    : descriptor(create_transmit_socket()),
      ring(descriptor.get(), kSlotSize, kSlotCount),
      interface_index(static_cast<int>(find_interface_index(config.interface_name))),
      port_offset(get_port({.event_port = 0}, channel)),
      header{.dscp = channel == Channel::kEvent ? config.event_dscp : config.general_dscp,
             .source_port = get_port(config.bind_endpoint, channel)} {
  bind_interface();
}

void FrameSender::PacketSocket::bind_interface() {
  sockaddr_ll link{.sll_family = AF_PACKET, .sll_ifindex = interface_index};
  auto* const address = reinterpret_cast<sockaddr*>(&link);
  socklen_t address_size = sizeof(link);
  // This has no effect while the socket is bound, and fails while the interface is absent.
  if (::bind(descriptor.get(), address, address_size) == 0 &&
      ::getsockname(descriptor.get(), address, &address_size) == 0) {
    std::memcpy(header.source_mac.data(), &link.sll_addr, header.source_mac.size());
  }
}

std::size_t FrameSender::PacketSocket::send_frames(std::size_t count, bool is_stamped,
                                                   MonotonicTime now) {
  for (std::size_t index = 0; index < count; ++index)
    ring.store_status(index, TP_STATUS_SEND_REQUEST);
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(std::uint32_t))> control{};
  msghdr message{.msg_control = control.data()};
  if (!is_stamped) suppress_transmit_timestamp(message);
  const bool is_queue_full =
      ::sendmsg(descriptor.get(), &message, MSG_DONTWAIT) < 0 && errno == ENOBUFS;
  // The kernel stops at the first failure, and resumes at that slot.
  std::size_t sent_count = 0;
  while (sent_count < count &&
         (ring.load_status(sent_count) & (TP_STATUS_SEND_REQUEST | TP_STATUS_WRONG_FORMAT)) == 0) {
    ++sent_count;
  }
  for (std::size_t index = sent_count; index < count; ++index)
    ring.store_status(index, TP_STATUS_AVAILABLE);
  ring.advance(sent_count);
  // A full queue would drop UDP packets too, and a loaded server cannot afford their cost.
  if (sent_count < count && !is_queue_full) retry_time = now + kRetryInterval;
  return sent_count;
}

FrameSender::FrameSender(const RuntimeConfig& config)
    : event_socket_(config, Channel::kEvent),
      general_socket_(config, Channel::kGeneral),
      bound_address_(config.bind_endpoint.address),
      timestamping_flags_(compute_timestamping_flags(config.timestamp_mode)) {
  set_timestamping_flags(get_event_descriptor(), timestamping_flags_);
}

void FrameSender::restore_binding() {
  event_socket_.bind_interface();
  general_socket_.bind_interface();
}

void FrameSender::learn_next_hop(std::span<const std::uint8_t> frame, MonotonicTime now) {
  const FrameHeader& expected = event_socket_.header;
  const auto header = parse_frame_header(frame);
  if (header && header->source_mac == expected.source_mac &&
      header->source_port == expected.source_port) {
    next_hops_.store_next_hop({header->destination_address, header->destination_port},
                              header->source_address, header->destination_mac, now);
  }
}

void FrameSender::prefetch_message(Channel channel, std::size_t index, const Endpoint& destination,
                                   std::size_t payload_size) const {
  next_hops_.prefetch_entry(destination);
  const auto slot =
      (channel == Channel::kEvent ? event_socket_ : general_socket_).ring.get_slot(index);
  prefetch_bytes(std::as_bytes(slot.first(std::min(kSlotOverhead + payload_size, slot.size()))));
}

MessageSet FrameSender::send_messages(const SendBatch& batch, Channel channel, MonotonicTime now) {
  const bool is_event = channel == Channel::kEvent;
  PacketSocket& socket = is_event ? event_socket_ : general_socket_;
  if (now < socket.retry_time) return {};
  const auto is_stamped = [&](std::size_t index) {
    return is_event && batch.get_token(index) != 0;
  };
  const IndexList indexes = write_frames(socket, batch, now);
  if (is_event) update_frame_reports();
  MessageSet sent_messages;
  // One call stamps all of its frames or none.
  for (auto first = indexes.begin(); first != indexes.end();) {
    const bool is_run_stamped = is_stamped(*first);
    const auto last = std::ranges::find(first, indexes.end(), !is_run_stamped, is_stamped);
    for (std::size_t count = socket.send_frames(last - first, is_run_stamped, now); count > 0;
         --count, ++first) {
      sent_messages.set(*first);
      if (is_run_stamped)
        timestamp_table_.record_send(batch.get_token(*first), now, batch.get_payload(*first));
    }
    if (first == last) continue;
    if (is_run_stamped) {
      // The failed frame may have consumed a timestamp identifier, and may even be stamped.
      timestamp_table_.record_send(0, now, batch.get_payload(*first));
      restart_timestamp_counter(get_event_descriptor(), timestamping_flags_);
      timestamp_table_.restart_counter();
    }
    break;
  }
  return sent_messages;
}

void FrameSender::update_frame_reports() {
  const int flags = select_report_flags(timestamping_flags_ | SOF_TIMESTAMPING_OPT_TSONLY,
                                        timestamp_table_.needs_frames());
  if (std::exchange(timestamping_flags_, flags) != flags)
    set_timestamping_flags(get_event_descriptor(), flags);
}

FrameSender::IndexList FrameSender::write_frames(const PacketSocket& socket, const SendBatch& batch,
                                                 MonotonicTime now) const {
  FrameHeader header = socket.header;
  IndexList indexes;
  for (std::size_t index = 0; index < batch.size(); ++index) {
    if ((socket.ring.load_status(indexes.size()) & TP_STATUS_SENDING) != 0) break;
    header.destination_address = batch.get_destination(index).get_ip_address();
    header.destination_port = batch.get_destination(index).get_port();
    const auto& origin = batch.find_origin(index);
    header.source_address = origin ? origin->address : bound_address_;
    const Endpoint client{header.destination_address,
                          static_cast<std::uint16_t>(header.destination_port - socket.port_offset)};
    const MacAddress* const next_hop = next_hops_.find_next_hop(client, header.source_address, now);
    if (next_hop == nullptr) continue;
    header.destination_mac = *next_hop;
    const std::size_t size =
        write_frame(socket.ring.get_slot(indexes.size()), header, batch.get_segments(index));
    if (size == 0) continue;
    socket.ring.get_header(indexes.size()).tp_len = size;
    indexes.push_back(index);
  }
  return indexes;
}

}  // namespace synctree
