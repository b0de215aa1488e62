// Carries the packets between this host's nodes and the other hosts, and keeps their true times
// together. See journal/multi-host-lab.md.
#pragma once

#include <memory>
#include <mutex>

#include "lab/checker/checker.hpp"
#include "lab/hosts/connection.hpp"
#include "lab/hosts/crossing_statistics.hpp"
#include "lab/hosts/host_list.hpp"
#include "lab/shared_state/bundle.hpp"

namespace synctree::lab {

/// Only `get_progress` is thread-safe. Use it only after the scenario has started.
class Gateway {
 public:
  /// `node_hosts` is by node index. True time on this host is `clock_skew` ahead on purpose.
  Gateway(SharedState& state, const Checker& checker, std::span<const HostIndex> node_hosts,
          std::size_t host_count, HostIndex own_index, Duration clock_skew);

  /// Queues what the nodes have sent, and a periodic status. `connections` is by host index.
  void collect_frames(std::span<Connection> connections);
  /// Takes a frame of `kPackets` or `kStatus`.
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
    Duration min_delay = kNever;  ///< `Peer::min_delay` of the receiver.
    CheckProgress progress;
  };

  struct Peer {
    /// The least difference between this host's time at the arrival of a status, and its own time.
    Duration min_delay = kNever;       ///< In the last complete window.
    Duration next_min_delay = kNever;  ///< In the current window.
    ScenarioTime status_time{};        ///< `Status::time` of the last status.
    CheckProgress progress;
    std::vector<std::uint8_t> bundle;  ///< For that host.
  };

  void receive_bundles();
  void queue_statuses(ScenarioTime now, std::span<Connection> connections);
  void handle_status(Peer& peer, const Status& status, ScenarioTime now);
  void forward_packets(std::span<const std::uint8_t> bundle, ScenarioTime now);

  static constexpr std::size_t kBatchSize = 32;

  SharedState& state_;
  const Checker& checker_;
  std::span<const HostIndex> node_hosts_;
  HostIndex own_index_;
  Duration clock_skew_;
  FileDescriptor socket_;
  std::unique_ptr<BundleWriter> writer_;
  std::vector<std::array<std::uint8_t, kMaxBundleSize>> buffers_{kBatchSize};
  std::vector<Peer> peers_;
  mutable std::mutex progress_mutex_;
  ScenarioTime status_time_{};
  ScenarioTime window_end_{};
  LatencyHistogram window_latencies_;
  CrossingStatistics statistics_;
};

}  // namespace synctree::lab
