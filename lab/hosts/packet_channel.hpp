// The UDP socket that carries packets and statuses between hosts. See journal/multi-host-lab.md.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "lab/hosts/connection.hpp"
#include "lab/hosts/gap_tracker.hpp"
#include "lab/hosts/host_list.hpp"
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

  /// `bytes` joins the last queued datagram for `host` if `type` is `kPackets` and both fit the
  /// MTU.
  void queue_bytes(HostIndex host, FrameType type, std::span<const std::uint8_t> bytes);
  /// Returns the number of hosts that had queued datagrams. One that the kernel refuses is lost.
  int send_datagrams();
  /// Ignores a duplicate, and a datagram that is not from the entry of a host.
  void receive_frames(const std::function<void(HostIndex, const Frame&)>& handle);
  [[nodiscard]] std::uint64_t get_retransmission_count() const { return retransmission_count_; }

 private:
  struct DatagramHeader {
    FrameType type;
    HostIndex sender;
    std::uint64_t sequence = 0;  ///< Counts the datagrams to one host, except those of `kResend`.
  };

  struct Datagram {
    FrameType type;
    MonotonicTime queue_time;
    std::vector<std::uint8_t> bytes;
  };

  struct Peer {
    std::size_t max_datagram_size = 0;
    std::deque<Datagram> datagrams;  ///< Those that were sent recently, and then the queued ones.
    std::size_t sent_count = 0;      ///< Of `datagrams`.
    std::uint64_t first_sequence = 0;
    GapTracker gaps;
  };

  void send_datagram(HostIndex host, std::span<const std::uint8_t> bytes);
  void request_lost_datagrams(HostIndex host, MonotonicTime now);
  void resend_datagrams(HostIndex host, std::span<const std::uint8_t> request);

  std::vector<HostAddress> hosts_;
  HostIndex own_index_;
  FileDescriptor socket_;
  std::vector<Peer> peers_;  ///< By host index.
  std::uint64_t retransmission_count_ = 0;
  DatagramReader reader_;
};

/// Returns a UDP socket of `family` with large buffers.
[[nodiscard]] FileDescriptor create_datagram_socket(int family);

}  // namespace synctree::lab
