// Sends a server's packets as whole Ethernet frames, past the kernel's UDP and IP output.
#pragma once

#include "linux/next_hop_cache.hpp"
#include "linux/packet_buffers.hpp"
#include "linux/transmit_timestamp_table.hpp"

namespace synctree {

/// Makes no routing decision of its own. It repeats the next hop of a recent packet that the UDP
/// socket sent to the same client, and leaves every other message to that socket.
class FrameSender {
 public:
  /// Throws std::system_error without CAP_NET_RAW. The sockets receive no packets.
  explicit FrameSender(const RuntimeConfig& config);

  /// `frame` is an event packet of the UDP socket, as its transmit timestamp returns it. A frame
  /// that was encrypted, encapsulated or sent from another address is ignored.
  void learn_next_hop(std::span<const std::uint8_t> frame, MonotonicTime now);
  /// Sends the messages of `batch` whose next hop is known. Returns those that were sent.
  [[nodiscard]] MessageSet send_messages(const SendBatch& batch, Channel channel,
                                         MonotonicTime now);

  [[nodiscard]] int get_event_descriptor() const { return event_socket_.descriptor.get(); }
  [[nodiscard]] TransmitTimestampTable& get_timestamp_table() { return timestamp_table_; }

 private:
  struct PacketSocket {
    FileDescriptor descriptor;
    FrameHeader header;        ///< Without the destination.
    MonotonicTime retry_time;  ///< After a failure, the socket is unused until this time.
  };

  /// The kernel's virtio_net_hdr, whose header file is not valid C++.
  struct OffloadHeader {
    std::uint8_t flags;
    std::uint8_t segmentation_type;
    std::uint16_t header_size;
    std::uint16_t segment_size;
    std::uint16_t checksum_start;
    std::uint16_t checksum_offset;
  };

  struct Frame {
    struct {
      OffloadHeader offload;
      std::array<std::uint8_t, FrameHeader::kMaxSize> header;
    } prefix;
    std::array<iovec, 1 + kMaxSegmentCount> parts;
    std::size_t message_index;
    alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(std::uint32_t))> control;
  };

  [[nodiscard]] static PacketSocket open_socket(const RuntimeConfig& config, Channel channel);
  /// Fills `frames_` and `headers_` for the messages that need no UDP socket. Returns their number.
  [[nodiscard]] std::size_t build_frames(FrameHeader header, const SendBatch& batch,
                                         MonotonicTime now);
  void build_frame(std::size_t frame_index, const FrameHeader& header,
                   std::span<const iovec> segments);

  PacketSocket event_socket_;
  PacketSocket general_socket_;
  int timestamping_flags_;
  TransmitTimestampTable timestamp_table_{TransmitTimestampTable::kServerCapacity};
  NextHopCache next_hops_{std::random_device{}()};
  std::array<Frame, kBatchCapacity> frames_{};
  std::array<mmsghdr, kBatchCapacity> headers_{};
};

}  // namespace synctree
