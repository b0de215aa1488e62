// Sends a server's packets as whole Ethernet frames, past the kernel's UDP and IP output.
#pragma once

#include <boost/container/static_vector.hpp>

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
  /// Starts to load what `send_messages` needs for message `index` of a batch.
  void prefetch_message(Channel channel, std::size_t index, const Endpoint& destination,
                        std::size_t payload_size) const;
  /// Sends the messages of `batch` whose next hop is known. Returns those that were sent.
  [[nodiscard]] MessageSet send_messages(const SendBatch& batch, Channel channel,
                                         MonotonicTime now);

  [[nodiscard]] int get_event_descriptor() const { return event_socket_.descriptor.get(); }
  [[nodiscard]] TransmitTimestampTable& get_timestamp_table() { return timestamp_table_; }

 private:
  struct PacketSocket {
    PacketSocket(const RuntimeConfig& config, Channel channel);

    void bind_interface();
    /// Sends the first `count` frames of `ring`. Returns how many were sent, and may set
    /// `retry_time` if that is fewer.
    std::size_t send_frames(std::size_t count, bool is_stamped, MonotonicTime now);

    FileDescriptor descriptor;
    PacketRing ring;
    int interface_index;
    int port_offset;           ///< This channel's port minus the event port.
    FrameHeader header;        ///< Without the IP addresses and the destination.
    MonotonicTime retry_time;  ///< After a failure, the socket is unused until this time.
  };
  using IndexList = boost::container::static_vector<std::size_t, kBatchCapacity>;

  /// Writes a frame for each message that needs no UDP socket. Returns their indexes in `batch`.
  [[nodiscard]] IndexList write_frames(const PacketSocket& socket, const SendBatch& batch,
                                       MonotonicTime now) const;

  /// Makes each timestamp come with its frame, while the table needs that.
  void update_frame_reports();

  PacketSocket event_socket_;
  PacketSocket general_socket_;
  IpAddress bound_address_;
  int timestamping_flags_;
  TransmitTimestampTable timestamp_table_{TransmitTimestampTable::kServerCapacity};
  NextHopCache next_hops_{std::random_device{}()};
};

}  // namespace synctree
