// The G.8275.1 ports of one node.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "ptp/multicast/announced_quality.hpp"
#include "ptp/multicast/server.hpp"

namespace synctree {

class EthernetPortSet {
 public:
  /// `snapshot` and `sink` must outlive the set.
  EthernetPortSet(const ServiceSnapshot& snapshot, FrameSink& sink, std::uint64_t random_seed);

  /// A port that keeps its interface and role keeps its number, its state and its `FramePort`.
  void reconfigure(MonotonicTime now, std::span<const EthernetPortConfig> configs,
                   const PortConfig& node_port);

  /// Decodes `frame` and applies the ingress latency to it. A serving port then handles the
  /// message, unless it is a probe. Returns whether `message` is valid.
  [[nodiscard]] bool handle_frame(Instant now, IncomingFrame& frame, Message& message);
  /// Takes the timestamps of serving ports, whose tokens lack `kClientTokenFlag`.
  void handle_timestamp(std::size_t port_index, TimestampToken token, OscillatorTime transmit_time);
  /// `grandmaster` is the node's data set at `now`.
  void handle_timeout(Instant now, const GrandmasterData& grandmaster);
  /// Returns the next timeout of any serving port.
  [[nodiscard]] MonotonicTime get_next_timeout() const { return next_timeout_; }
  /// See `MessagePort::expire_peers`.
  void expire_peers(MonotonicTime now);

  [[nodiscard]] bool has_server() const { return next_timeout_ != MonotonicTime::max(); }
  [[nodiscard]] FramePort& get_port(std::size_t port_index) {
    return *entries_.at(port_index).port;
  }
  /// `interface_name` must be that of a port.
  [[nodiscard]] FramePort& find_port(const std::string& interface_name);
  [[nodiscard]] std::vector<EthernetPortStatus> list_statuses() const;

 private:
  struct Entry {
    std::unique_ptr<FramePort> port;
    std::unique_ptr<MulticastServer> server;  ///< Null on a client port.
  };

  [[nodiscard]] std::uint16_t find_free_port_number() const;
  void update_next_timeout();

  const ServiceSnapshot& snapshot_;
  FrameSink& sink_;
  std::uint64_t random_seed_;
  ClockIdentity identity_ = 0;
  std::vector<Entry> entries_;
  AnnouncedQuality announced_quality_;
  bool is_announcing_ = false;
  MonotonicTime next_timeout_ = MonotonicTime::max();
};

}  // namespace synctree
