#include "linux/frame_sender.hpp"

#include <netinet/udp.h>

#include "linux/packet_ring.hpp"

namespace synctree {
namespace {

constexpr std::uint8_t kChecksumOffloadFlag = 1;  // VIRTIO_NET_HDR_F_NEEDS_CSUM
constexpr std::uint8_t kUdpSegmentation = 5;      // VIRTIO_NET_HDR_GSO_UDP_L4, since Linux 6.2
// Fits any path MTU. A longer message may need the fragmentation of the UDP socket.
constexpr std::size_t kMaxSegmentSize = 512;
constexpr Duration kRetryInterval = 1s;

}  // namespace

FrameSender::FrameSender(const RuntimeConfig& config)
    : event_socket_(open_socket(config, Channel::kEvent)),
      general_socket_(open_socket(config, Channel::kGeneral)),
      timestamping_flags_(compute_timestamping_flags(config.timestamp_mode, false)) {
  set_timestamping_flags(get_event_descriptor(), timestamping_flags_);
}

FrameSender::PacketSocket FrameSender::open_socket(const RuntimeConfig& config, Channel channel) {
  FileDescriptor descriptor = create_packet_socket();
  set_socket_option(descriptor.get(), SOL_PACKET, PACKET_VNET_HDR, 1, "PACKET_VNET_HDR");
  set_server_buffer_sizes(descriptor.get());
  const sockaddr_ll link = bind_packet_socket(descriptor.get(), config.interface_name, 0);

  const bool is_event = channel == Channel::kEvent;
  FrameHeader header{.dscp = is_event ? config.event_dscp : config.general_dscp,
                     .source_address = config.bind_endpoint.address,
                     .source_port = get_port(config.bind_endpoint, channel)};
  std::memcpy(header.source_mac.data(), &link.sll_addr, header.source_mac.size());
  return {std::move(descriptor), header};
}

void FrameSender::learn_next_hop(std::span<const std::uint8_t> frame, MonotonicTime now) {
  const FrameHeader& expected = event_socket_.header;
  const auto header = parse_frame_header(frame);
  if (header && header->source_mac == expected.source_mac &&
      header->source_address == expected.source_address &&
      header->source_port == expected.source_port) {
    next_hops_.store_next_hop(header->destination_address, header->destination_mac, now);
  }
}

MessageSet FrameSender::send_messages(const SendBatch& batch, Channel channel, MonotonicTime now) {
  const bool is_event = channel == Channel::kEvent;
  PacketSocket& socket = is_event ? event_socket_ : general_socket_;
  if (now < socket.retry_time) return {};
  const std::size_t frame_count = build_frames(socket.header, batch, now);
  if (frame_count == 0) return {};
  for (std::size_t index = 0; is_event && index < frame_count; ++index) {
    if (batch.get_token(frames_[index].message_index) != 0) continue;
    headers_[index].msg_hdr.msg_control = frames_[index].control.data();
    suppress_transmit_timestamp(headers_[index].msg_hdr);
  }

  const auto sent_count = static_cast<std::size_t>(
      std::max(::sendmmsg(socket.descriptor.get(), headers_.data(), frame_count, 0), 0));
  MessageSet sent_messages;
  for (const Frame& frame : std::span(frames_).first(sent_count)) {
    sent_messages.set(frame.message_index);
    if (const TimestampToken token = batch.get_token(frame.message_index); is_event && token != 0) {
      timestamp_table_.record_send(token, now);
    }
  }
  if (sent_count < frame_count) {
    socket.retry_time = now + kRetryInterval;
    if (is_event) {  // The failed frame may have consumed a timestamp identifier.
      restart_timestamp_counter(get_event_descriptor(), timestamping_flags_);
      timestamp_table_.restart_counter();
    }
  }
  return sent_messages;
}

std::size_t FrameSender::build_frames(FrameHeader header, const SendBatch& batch,
                                      MonotonicTime now) {
  for (std::size_t index = 0; index < batch.size(); ++index) {
    next_hops_.prefetch_entry(batch.get_destination(index).get_ip_address());
  }
  std::size_t frame_count = 0;
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const std::span<const iovec> segments = batch.get_segments(index);
    header.destination_address = batch.get_destination(index).get_ip_address();
    header.destination_port = batch.get_destination(index).get_port();
    const MacAddress* const next_hop = next_hops_.find_next_hop(header.destination_address, now);
    if (next_hop == nullptr || segments[0].iov_len > kMaxSegmentSize) continue;
    header.destination_mac = *next_hop;
    frames_[frame_count].message_index = index;
    build_frame(frame_count++, header, segments);
  }
  return frame_count;
}

void FrameSender::build_frame(std::size_t frame_index, const FrameHeader& header,
                              std::span<const iovec> segments) {
  std::size_t payload_size = 0;
  for (const iovec& segment : segments) payload_size += segment.iov_len;
  Frame& frame = frames_[frame_index];
  ByteWriter writer(frame.prefix.header);
  write_frame_header(writer, header, payload_size);
  const auto header_size = static_cast<std::uint16_t>(writer.get_written_bytes().size());
  OffloadHeader& offload = frame.prefix.offload;
  offload = {.flags = kChecksumOffloadFlag,
             .header_size = header_size,
             .checksum_start = static_cast<std::uint16_t>(header_size - sizeof(udphdr)),
             .checksum_offset = offsetof(udphdr, check)};
  if (segments.size() > 1) {
    offload.segmentation_type = kUdpSegmentation;
    offload.segment_size = static_cast<std::uint16_t>(segments[0].iov_len);
  }
  frame.parts[0] = {&frame.prefix, sizeof(offload) + header_size};
  std::ranges::copy(segments, &frame.parts[1]);
  headers_[frame_index].msg_hdr = {.msg_iov = frame.parts.data(),
                                   .msg_iovlen = 1 + segments.size()};
}

}  // namespace synctree
