// The program that runs on a simulated host.
#pragma once

#include <functional>
#include <memory>

#include "lab/model/scenario.hpp"
#include "node/node.hpp"

namespace synctree::lab {

/// Forwards to a `Node`. Tests override methods to observe a node or to break it on purpose.
class NodeProcess {
 public:
  NodeProcess(const NodeConfig& config, const NodeStartup& startup, NodeOutput& output)
      : node_(config, startup, output) {}
  virtual ~NodeProcess() = default;

  virtual void handle_packet(Instant now, const IncomingPacket& packet) {
    node_.handle_packet(now, packet);
  }
  virtual void handle_timestamp(TimestampToken token, OscillatorTime transmit_time) {
    node_.handle_timestamp(token, transmit_time);
  }
  virtual void handle_timeout(Instant now) { node_.handle_timeout(now); }
  [[nodiscard]] virtual MonotonicTime get_next_timeout() const { return node_.get_next_timeout(); }
  virtual void set_reference_lease(Instant now, const ReferenceLease& lease) {
    node_.set_reference_lease(now, lease);
  }
  [[nodiscard]] Node& get_node() { return node_; }

 private:
  Node node_;
};

/// Called at each start of a node, from any thread. `output` outlives the process.
using ProcessFactory = std::function<std::unique_ptr<NodeProcess>(
    NodeIndex node, const NodeConfig& config, const NodeStartup& startup, NodeOutput& output)>;

}  // namespace synctree::lab
