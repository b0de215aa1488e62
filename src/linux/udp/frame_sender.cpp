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
// In slots. One is written in about the time of a cache miss.
constexpr std::size_t kPrefetchDistance = 2;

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
constexpr std::size_t kFrameOffset = kDataOffset + sizeof(OffloadHeader);
constexpr std::size_t kMaxPayloadSize = kSlotSize - kFrameOffset - FrameHeader::kMaxSize;

/// Writes all that precedes a payload in slot `index`, and returns the size of the frame's headers.
/// `segment_size` is that of the first of two datagrams, or 0.
std::size_t write_headers(const PacketRing& ring, std::size_t index, const FrameHeader& header,
                          std::size_t payload_size, std::size_t segment_size = 0) {
  const auto slot = ring.get_slot(index);
  ByteWriter writer(slot.subspan(kFrameOffset));
  write_frame_header(writer, header, payload_size);
  const std::size_t header_size = writer.get_written_bytes().size();
  const OffloadHeader offload{
      .flags = kChecksumOffloadFlag,
      .segmentation_type = segment_size > 0 ? kUdpSegmentation : std::uint8_t{0},
      .copied_size = static_cast<std::uint16_t>(header_size + payload_size),
      .segment_size = static_cast<std::uint16_t>(segment_size),
      .checksum_start = static_cast<std::uint16_t>(header_size - sizeof(udphdr)),
      .checksum_offset = offsetof(udphdr, check)};
  std::memcpy(&slot[kDataOffset], &offload, sizeof(offload));
  ring.get_header(index).tp_len = sizeof(offload) + offload.copied_size;
  return header_size;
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

bool FrameSender::append_packet(const OutgoingPacket& packet, std::size_t padding_size,
                                const IpAddress& local_address, MonotonicTime now) {
  PacketSocket& socket = get_socket(packet.channel);
  const std::size_t index = socket.frames.size();
  const std::size_t payload_size = packet.payload.size() + padding_size;
  const MacAddress* const next_hop =
      next_hops_.find_next_hop(packet.destination, local_address, now);
  if (next_hop == nullptr || now < socket.retry_time || payload_size > kMaxPayloadSize ||
      (socket.ring.load_status(index) & TP_STATUS_SENDING) != 0) {
    return false;
  }
  prefetch_bytes(std::as_bytes(socket.ring.get_slot(index + kPrefetchDistance)
                                   .first(kSlotSize - kMaxPayloadSize + payload_size)));
  FrameHeader& header = socket.header;
  header.destination_mac = *next_hop;
  header.source_address = local_address;
  header.destination_address = packet.destination.address;
  header.destination_port = get_port(packet.destination, packet.channel);
  const std::size_t header_size = write_headers(socket.ring, index, header, payload_size);
  const auto payload =
      socket.ring.get_slot(index).subspan(kFrameOffset + header_size, payload_size);
  std::fill_n(std::ranges::copy(packet.payload, payload.begin()).out, padding_size, 0);
  QueuedFrame& frame = socket.frames.emplace_back();
  frame.packet = packet;
  if (packet.channel == Channel::kGeneral) frame.packet.token = 0;
  frame.packet.payload = payload.first(packet.payload.size());
  frame.header_size = header_size;
  frame.padding_size = padding_size;
  return true;
}

bool FrameSender::append_segment(const OutgoingPacket& packet) {
  auto& frames = general_socket_.frames;
  for (std::size_t offset = 0; offset < frames.size(); ++offset) {
    const std::size_t index = (segment_search_index_ + offset) % frames.size();
    QueuedFrame& frame = frames[index];
    const std::size_t first_size = frame.packet.payload.size();
    const std::size_t payload_size = first_size + packet.payload.size();
    if (!frame.second_segment.empty() || first_size < packet.payload.size() ||
        payload_size > kMaxPayloadSize ||
        std::is_neq(frame.packet.destination <=> packet.destination)) {
      continue;
    }
    const auto bytes = general_socket_.ring.get_slot(index).subspan(kFrameOffset);
    const FrameHeader header = parse_frame_header(bytes).value();
    write_headers(general_socket_.ring, index, header, payload_size, first_size);
    const auto segment = bytes.subspan(frame.header_size + first_size, packet.payload.size());
    std::ranges::copy(packet.payload, segment.begin());
    frame.second_segment = segment;
    segment_search_index_ = index + 1;
    return true;
  }
  return false;
}

void FrameSender::send_frames(
    Channel channel, MonotonicTime now, RuntimeCounters& counters,
    const std::function<void(const OutgoingPacket&)>& handle_unsent_packet) {
  PacketSocket& socket = get_socket(channel);
  if (socket.frames.empty()) return;
  if (channel == Channel::kEvent) update_frame_reports();
  const std::span frames(socket.frames.data(), socket.frames.size());
  const std::size_t sent_count = send_runs(socket, now);
  counters.raw_frame_count += sent_count;
  counters.requested_transmit_timestamp_count +=
      std::ranges::count_if(frames.first(sent_count), &QueuedFrame::is_stamped);
  for (const QueuedFrame& frame : frames.subspan(sent_count)) {
    handle_unsent_packet(frame.packet);
    if (!frame.second_segment.empty())
      handle_unsent_packet({frame.packet.destination, channel, frame.second_segment});
  }
  socket.frames.clear();
  if (channel == Channel::kGeneral) segment_search_index_ = 0;
}

// One call stamps all of its frames or none.
std::size_t FrameSender::send_runs(PacketSocket& socket, MonotonicTime now) {
  auto first = socket.frames.begin();
  while (first != socket.frames.end()) {
    const bool is_stamped = first->is_stamped();
    const auto last =
        std::ranges::find(first, socket.frames.end(), !is_stamped, &QueuedFrame::is_stamped);
    for (std::size_t count = socket.send_frames(last - first, is_stamped, now); count > 0;
         --count, ++first) {
      if (is_stamped)
        timestamp_table_.record_send(first->packet.token, now, first->get_padded_payload());
    }
    if (first == last) continue;
    if (is_stamped) {
      // The failed frame may have consumed a timestamp identifier, and may even be stamped.
      timestamp_table_.record_send(0, now, first->get_padded_payload());
      restart_timestamp_counter(get_event_descriptor(), timestamping_flags_);
      timestamp_table_.restart_counter();
    }
    break;
  }
  return first - socket.frames.begin();
}

void FrameSender::update_frame_reports() {
  const int flags = select_report_flags(timestamping_flags_ | SOF_TIMESTAMPING_OPT_TSONLY,
                                        timestamp_table_.needs_frames());
  if (std::exchange(timestamping_flags_, flags) != flags)
    set_timestamping_flags(get_event_descriptor(), flags);
}

}  // namespace synctree
