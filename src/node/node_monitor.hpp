// A node's side of NetSync Monitor: it probes third-party clients, and answers probes.
#pragma once

#include "node/node_config.hpp"
#include "node/node_status.hpp"
#include "ptp/monitor/probe_responder.hpp"
#include "ptp/monitor/prober.hpp"
#include "ptp/multicast/port_set.hpp"

namespace synctree {

/// It only reads the node.
class NodeMonitor {
 public:
  /// The arguments must outlive it.
  struct NodeView {
    const NodeConfig& config;
    MessagePort& port;
    /// Returns null until the node may send its time.
    std::function<const ClockRecord*()> find_clock;
    std::function<NodeStatus(Instant)> get_status;
  };

  explicit NodeMonitor(NodeView node) : node_(std::move(node)) {}

  /// Call after each change of the configuration, and of `ethernet`, which may be null.
  void reconfigure(EthernetPortSet* ethernet);
  /// `ethernet_port` is the serving port on which `packet` arrived, or null.
  void handle_message(Instant now, FramePort* ethernet_port, const IncomingPacket& packet,
                      const Message& message);
  void handle_timestamp(TimestampToken token, OscillatorTime transmit_time);
  void send_probes(MonotonicTime now);
  void discard_timestamps();
  [[nodiscard]] std::vector<MonitoredClient> list_clients(MonotonicTime now) const {
    return prober_.list_clients(now);
  }

 private:
  [[nodiscard]] MonitorResponse describe_node(Instant now, bool is_serving_port) const;

  NodeView node_;
  Prober prober_;
  ProbeResponder responder_;
  MonotonicTime last_event_time_;
};

}  // namespace synctree
