// Sends a server's packets as whole Ethernet frames, past the kernel's UDP and IP output.
#pragma once

#include <boost/container/static_vector.hpp>
#include <functional>
#include <random>

#include "linux/udp/next_hop_cache.hpp"
#include "linux/udp/packet_buffers.hpp"
#include "linux/udp/packet_ring.hpp"
#include "linux/udp/transmit_timestamp_table.hpp"

namespace synctree {

/// Makes no routing decision of its own. It repeats the next hop of a recent packet that the UDP
/// socket sent to the same client, and leaves every other message to that socket.
class FrameSender {
 public:
  /// Throws std::system_error without CAP_NET_RAW. The sockets receive no packets.
  explicit FrameSender(const RuntimeConfig& config);

  /// Call periodically. The kernel unbinds a socket when its interface leaves the namespace, and
  /// the interface's MAC address can change.
  void restore_binding();
  /// Returns whether the UDP socket has recently sent a plain frame to `client` from
  /// `local_address`.
  [[nodiscard]] bool has_next_hop(const Endpoint& client, const IpAddress& local_address,
                                  MonotonicTime now) const {
    return next_hops_.find_next_hop(client, local_address, now) != nullptr;
  }
  /// `frame` is an event packet of the UDP socket, as its transmit timestamp returns it. A frame
  /// that was encrypted, encapsulated or sent from another port or interface is ignored.
  void learn_next_hop(std::span<const std::uint8_t> frame, MonotonicTime now);
  /// Starts to load what `append_packet` needs for a packet to `client`.
  void prefetch_next_hop(const Endpoint& client) const { next_hops_.prefetch_entry(client); }

  /// Writes `packet` and `padding_size` zero bytes into the ring of its channel, which must not be
  /// full. Returns false if it needs the UDP socket.
  [[nodiscard]] bool append_packet(const OutgoingPacket& packet, std::size_t padding_size,
                                   const IpAddress& local_address, MonotonicTime now);
  /// Like `SendBatch::append_segment`, for a general packet.
  [[nodiscard]] bool append_segment(const OutgoingPacket& packet);
  [[nodiscard]] bool is_full(Channel channel) { return get_socket(channel).is_full(); }
  /// Sends the appended frames in order, and removes them. Passes each datagram from the first
  /// failure on to `handle_unsent_packet`, which must not append.
  void send_frames(Channel channel, MonotonicTime now, RuntimeCounters& counters,
                   const std::function<void(const OutgoingPacket&)>& handle_unsent_packet);

  [[nodiscard]] int get_event_descriptor() const { return event_socket_.descriptor.get(); }
  [[nodiscard]] TransmitTimestampTable& get_timestamp_table() { return timestamp_table_; }

 private:
  struct QueuedFrame {
    OutgoingPacket packet;  ///< Its payload is in the ring.
    std::uint32_t header_size = 0;
    std::uint32_t padding_size = 0;
    std::span<const std::uint8_t> second_segment;

    [[nodiscard]] bool is_stamped() const { return packet.token != 0; }
    [[nodiscard]] std::span<const std::uint8_t> get_padded_payload() const {
      return {packet.payload.data(), packet.payload.size() + padding_size};
    }
  };

  struct PacketSocket {
    PacketSocket(const RuntimeConfig& config, Channel channel);

    void bind_interface();
    /// Sends the first `count` frames of `ring`. Returns how many were sent, and may set
    /// `retry_time` if that is fewer.
    std::size_t send_frames(std::size_t count, bool is_stamped, MonotonicTime now);
    [[nodiscard]] bool is_full() const { return frames.size() == kBatchCapacity; }

    FileDescriptor descriptor;
    PacketRing ring;
    int interface_index;
    FrameHeader header;        ///< Its IP addresses and destination are those of the last frame.
    MonotonicTime retry_time;  ///< After a failure, the socket is unused until this time.
    /// One for each of the first slots of `ring`.
    boost::container::static_vector<QueuedFrame, kBatchCapacity> frames;
  };

  [[nodiscard]] PacketSocket& get_socket(Channel channel) {
    return channel == Channel::kEvent ? event_socket_ : general_socket_;
  }
  /// Returns how many of the frames of `socket` were sent.
  [[nodiscard]] std::size_t send_runs(PacketSocket& socket, MonotonicTime now);
  /// Makes each timestamp come with its frame, while the table needs that.
  void update_frame_reports();

  PacketSocket event_socket_;
  PacketSocket general_socket_;
  /// Most segments arrive in the order of their messages, so a search starts after the last match.
  std::size_t segment_search_index_ = 0;
  int timestamping_flags_;
  TransmitTimestampTable timestamp_table_{TransmitTimestampTable::kServerCapacity};
  NextHopCache next_hops_{std::random_device{}()};
};

}  // namespace synctree
