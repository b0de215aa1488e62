// The links of a simulated host that carry G.8275.1 frames in place of unicast datagrams.
#pragma once

#include <vector>

#include "lab/model/scenario.hpp"
#include "node/node.hpp"

namespace synctree::lab {

/// Each link to a grandmaster with `ethernet = true` has a server port at that end, and a client
/// port at the other. The frames cross the same paths as datagrams, so all events apply to them.
class EthernetLinks {
 public:
  EthernetLinks(const Scenario& scenario, NodeIndex node) : scenario_(scenario), node_(node) {}

  /// Appends the ports to `config`, and binds its parents to them.
  void add_ports(NodeConfig& config);
  /// Empty unless `frame` is for one of these ports.
  [[nodiscard]] std::optional<OutgoingPacket> convert_frame(const OutgoingFrame& frame) const;

  // These two return false unless the link to `peer` carries frames.
  bool deliver_packet(Instant now, NodeIndex peer, const IncomingPacket& packet, Node& node) const;
  bool deliver_timestamp(NodeIndex peer, TimestampToken token, OscillatorTime transmit_time,
                         Node& node) const;

 private:
  [[nodiscard]] bool carries_frames(NodeIndex peer) const {
    return has_links_ && (scenario_.nodes[node_].ethernet || scenario_.nodes[peer].ethernet);
  }
  /// Empty if an edit has removed the port.
  [[nodiscard]] std::optional<std::size_t> find_port_index(NodeIndex peer) const;

  const Scenario& scenario_;
  NodeIndex node_;
  bool has_links_ = false;
  std::size_t first_port_index_ = 0;
  std::vector<NodeIndex> peers_;  ///< By port, from `first_port_index_` on.
};

}  // namespace synctree::lab
