// The UDP socket that carries packets and statuses between hosts. See journal/multi-host-lab.md.
#pragma once

#include <functional>
#include <vector>

#include "lab/hosts/bundle_codec.hpp"
#include "lab/hosts/connection.hpp"
#include "lab/hosts/gap_tracker.hpp"
#include "lab/hosts/host_list.hpp"
#include "lab/hosts/send_history.hpp"
#include "lab/shared_state/bundle.hpp"

namespace synctree::lab {

/// Receives the datagrams of one socket in batches, without blocking.
class DatagramReader {
 public:
  using Handler = std::function<void(const sockaddr_storage&, std::span<const std::uint8_t>)>;

  /// Passes the source and the bytes of each datagram to `handle`. Under a flood, it leaves some.
  void read_datagrams(int descriptor, const Handler& handle);

 private:
  static constexpr std::size_t kBatchSize = 32;

  std::vector<std::array<std::uint8_t, kMaxBundleSize>> buffers_{kBatchSize};
};

/// No method blocks. A lost datagram is requested again a few times, and delays no other.
class PacketChannel {
 public:
  /// Binds to `hosts[own_index]`, or throws `InputError`. `connections` is by host index, and gives
  /// the path MTUs.
  PacketChannel(std::vector<HostAddress> hosts, HostIndex own_index,
                std::span<const Connection> connections);

  /// `packet` is a `PacketHeader` and its payload.
  void queue_packet(HostIndex host, std::span<const std::uint8_t> packet);
  /// Sends the packets that are queued for `host` first, because `status` counts them.
  void send_status(HostIndex host, std::span<const std::uint8_t> status);
  /// Sends the packets and the requests that are due. A datagram that the kernel refuses is lost.
  void send_datagrams();
  /// Ignores a duplicate, and a datagram that is not from the entry of a host.
  void receive_frames(const std::function<void(HostIndex, const Frame&)>& handle);
  [[nodiscard]] const ChannelCounters& get_counters() const { return counters_; }

 private:
  struct DatagramHeader {
    FrameType type;
    HostIndex sender;
    /// Counts the datagrams to one host. With `kResend`, it is the newest received from that host.
    std::uint64_t sequence = 0;
  };

  struct Peer {
    std::size_t max_block_size = 0;
    std::vector<std::uint8_t> bundle;  ///< The queued packets.
    SendHistory history;
    GapTracker gaps;
  };

  void send_packets(HostIndex host);
  void send_frame(HostIndex host, const Frame& frame);
  void send_datagram(HostIndex host, std::span<const std::uint8_t> bytes);
  void request_lost_datagrams(HostIndex host, MonotonicTime now);
  void resend_datagrams(const DatagramHeader& header, std::span<const std::uint8_t> request);

  std::vector<HostAddress> hosts_;
  HostIndex own_index_;
  FileDescriptor socket_;
  std::vector<Peer> peers_;  ///< By host index.
  MonotonicTime send_time_;  ///< Of the next packets.
  ChannelCounters counters_;
  BundleCodec codec_;
  DatagramReader reader_;
};

/// Returns a UDP socket of `family` with large buffers.
[[nodiscard]] FileDescriptor create_datagram_socket(int family);

}  // namespace synctree::lab
