// Carries the packets between this host's nodes and the other hosts, and keeps their true times
// together. See journal/multi-host-lab.md.
#pragma once

#include <memory>
#include <mutex>

#include "lab/checker/checker.hpp"
#include "lab/hosts/crossing_statistics.hpp"
#include "lab/hosts/packet_channel.hpp"
#include "lab/shared_state/true_time.hpp"

namespace synctree::lab {

/// Only `get_progress` is thread-safe. Use it only after the scenario has started.
class Gateway {
 public:
  /// `node_hosts` is by node index. True time on this host is `clock_skew` ahead on purpose.
  Gateway(SharedState& state, const Checker& checker, std::span<const HostIndex> node_hosts,
          std::size_t host_count, HostIndex own_index, Duration clock_skew);

  /// Queues what the nodes have sent, and sends a periodic status.
  void collect_frames(PacketChannel& channel);
  /// Takes a frame of the channel. Frames may be lost or reordered.
  void handle_frame(HostIndex host, const Frame& frame);
  /// Passes the packets of those frames to their nodes.
  void deliver_packets() { writer_->send_bundles(socket_.get()); }

  /// Covers all hosts.
  [[nodiscard]] CheckProgress get_progress() const;
  /// A status that has not arrived by `end_time`, the end of the scenario, counts as delayed.
  [[nodiscard]] CrossingStatistics get_statistics(ScenarioTime end_time) const;

 private:
  struct Status {
    ScenarioTime time{};
    Duration clock_skew{};
    Duration min_delay = kNever;     ///< `Peer::min_delay` of the receiver.
    std::uint64_t packet_count = 0;  ///< `Peer::sent_count` of the receiver.
    CheckProgress progress;
  };

  struct Peer {
    /// The least difference between this host's time at the arrival of a status, and its own time.
    Duration min_delay = kNever;       ///< In the last complete window.
    Duration next_min_delay = kNever;  ///< In the current window.
    ScenarioTime status_time{};        ///< `Status::time` of the newest status.
    CheckProgress progress;
    std::uint64_t sent_count = 0;  ///< Packets for that host, sent after the boot.
    LossTracker losses;            ///< Of such packets from it.
    std::uint64_t late_count = 0;  ///< Received after over `kMaxTailLatency`.
  };

  void send_statuses(ScenarioTime now, PacketChannel& channel);
  void handle_status(Peer& peer, const Status& status, ScenarioTime now);
  void forward_packets(Peer& peer, std::span<const std::uint8_t> bundle, ScenarioTime now);

  SharedState& state_;
  const Checker& checker_;
  std::span<const HostIndex> node_hosts_;
  HostIndex own_index_;
  Duration clock_skew_;
  FileDescriptor socket_;
  std::unique_ptr<BundleWriter> writer_;
  DatagramReader reader_;
  std::vector<Peer> peers_;
  mutable std::mutex progress_mutex_;
  std::uint64_t status_count_ = 0;  ///< Turns of the hosts so far.
  ScenarioTime skew_window_end_ = kBootDuration;
  ScenarioTime latency_window_end_ = kBootDuration + kLatencyWindow;
  LatencyHistogram window_latencies_;
  CrossingStatistics statistics_;
};

}  // namespace synctree::lab
